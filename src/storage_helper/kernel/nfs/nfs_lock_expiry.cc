#include "storage_helper/kernel/nfs/nfs_lock_expiry.h"

#include <fcntl.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "base/os/threads.h"
#include "storage_helper/kernel/nfs/nfs_client_record.h"

namespace qfence {
namespace {

// A server that keeps a silent client's lock for longer makes every recovery exceed two minutes.
constexpr Duration kLockReleaseTimeout = 180s;
constexpr Duration kLockPollInterval = 250ms;

// The second client's only way to the server.
struct NfsRelay {
  std::promise<FileDescriptor> listener;
  std::atomic<bool> is_cut = false;
};

// Returns when either connection has ended.
void relay_connection(const NfsRelay& relay, const FileDescriptor& client,
                      const FileDescriptor& server) {
  std::array<pollfd, 2> ends{
      {{.fd = client.get(), .events = POLLIN}, {.fd = server.get(), .events = POLLIN}}};
  std::array<char, 8192> buffer{};
  while (server.is_open() && ::poll(ends.data(), ends.size(), -1) > 0) {
    relay.is_cut.wait(true);
    const std::size_t source = ends[0].revents != 0 ? 0 : 1;
    const ssize_t size = ::read(ends.at(source).fd, buffer.data(), buffer.size());
    if (size <= 0 || ::send(ends.at(1 - source).fd, buffer.data(), size, MSG_NOSIGNAL) != size) {
      return;
    }
  }
}

// The server identifies a client by its host name. With this host's name, the second client would
// count as its reboot, and every guest would lose its locks.
Result<FileDescriptor> listen_in_new_namespaces() {
  std::random_device random;
  const std::string host_name = fmt::format("qfence-test-{:x}{:x}", random(), random());
  if (::unshare(CLONE_NEWNET | CLONE_NEWUTS) != 0 ||
      ::sethostname(host_name.data(), host_name.size()) != 0) {
    return make_errno_error("create the namespaces of a second NFS client, which needs root");
  }
  FileDescriptor listener(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kNfsPort)};
  if (::ioctl(listener.get(), SIOCSIFFLAGS, &loopback) != 0 ||
      ::bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return make_errno_error("listen for the second NFS client");
  }
  return listener;
}

// Returns a detached mount, which ends with its last descriptor.
Result<FileDescriptor> mount_second_client(const NfsMount& mount,
                                           const std::shared_ptr<NfsRelay>& relay) {
  // This thread stays in the host's network namespace.
  start_thread("nfs-relay", [mount, relay] {
    const FileDescriptor listener = relay->listener.get_future().get();
    for (int client = 0;
         (client = ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) {
      relay_connection(*relay, FileDescriptor(client),
                       connect_to_nfs_server(get_nfs_server(mount)).value_or(FileDescriptor()));
    }
  }).detach();
  Result<FileDescriptor> listener = listen_in_new_namespaces();
  QFENCE_RETURN_IF_ERROR(listener);
  relay->listener.set_value(std::move(*listener));
  const FileDescriptor context(::fsopen("nfs4", FSOPEN_CLOEXEC));
  const auto set_option = [&](const char* name, const std::string& value) {
    return ::fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), 0) == 0;
  };
  // With softerr, an interrupted test leaves no hung request, and a timeout is not EIO.
  const bool is_created =
      set_option("source", mount.source) && set_option("vers", get_mount_option(mount, "vers")) &&
      set_option("addr", "127.0.0.1") && set_option("clientaddr", "0.0.0.0") &&
      ::fsconfig(context.get(), FSCONFIG_SET_FLAG, "softerr", nullptr, 0) == 0 &&
      ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0;
  FileDescriptor root(is_created ? ::fsmount(context.get(), FSMOUNT_CLOEXEC, 0) : -1);
  if (!root.is_open()) {
    return make_errno_error(fmt::format("mount {} over TCP as a second client", mount.source));
  }
  return root;
}

bool lock_whole_file(const FileDescriptor& file) {
  const struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

// Precondition: the calling thread is in the second client's namespaces, so the owner is not this
// host's.
Status fence_second_client(const NfsMount& mount, NfsConnection& connection) {
  const std::string owner = make_client_owner(mount, /*identifier=*/"");
  QFENCE_RETURN_IF_ERROR(verify_client_owner(connection, owner));
  const Result<cluster_pb::NfsRecord> replacement = add_client_record(connection, owner);
  QFENCE_RETURN_IF_ERROR(replacement);
  const ReplacementOutcome outcome = replace_client_record(connection, *replacement);
  QFENCE_RETURN_IF_ERROR(outcome.status);
  if (replace_client_record(connection, *replacement).status) {
    return make_error(ErrorCode::kConflict, "the server accepted a destroyed client id");
  }
  return {};
}

Status take_over_lock(const NfsMount& mount, const std::filesystem::path& scratch_file,
                      const FileDescriptor& successor, storage_pb::Reply& reply) {
  // The server is unreachable from the second client's network namespace.
  Result<NfsConnection> connection = check_connection_options(mount).and_then(
      [&] { return NfsConnection::open(get_nfs_server(mount)); });
  const auto relay = std::make_shared<NfsRelay>();
  const Result<FileDescriptor> root = mount_second_client(mount, relay);
  QFENCE_RETURN_IF_ERROR(root);
  std::error_code error;
  const std::string path = std::filesystem::relative(scratch_file, mount.mount_point, error);
  const FileDescriptor owner(::openat(root->get(), path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  if (!owner.is_open() || !lock_whole_file(owner) || ::pwrite(owner.get(), "1", 1, 0) != 1) {
    return make_errno_error("lock and write " + path + " as a second client");
  }
  if (lock_whole_file(successor)) {
    return make_error(ErrorCode::kConflict, "two clients locked {}", path);
  }
  reply.add_findings("a second client locked and wrote a scratch file, which excluded this host");
  relay->is_cut = true;
  const MonotonicTime cut_time = read_monotonic_time();
  const Status fence = connection.and_then(std::bind_front(fence_second_client, mount));
  if (!fence) {
    reply.add_findings("the fence failed, so a recovery waits for the server's lease: " +
                       fence.error().message);
  } else if (lock_whole_file(successor)) {
    reply.add_findings(
        "that client was cut off, and the announcement of its restart freed its lock");
  } else {
    reply.add_findings("the fence freed no lock, so a recovery waits for the server's lease");
  }
  while (!lock_whole_file(successor) && read_monotonic_time() < cut_time + kLockReleaseTimeout) {
    std::this_thread::sleep_for(kLockPollInterval);
  }
  const std::int64_t release_s = to_milliseconds(read_monotonic_time() - cut_time) / 1000;
  relay->is_cut = false;
  relay->is_cut.notify_all();
  if (!lock_whole_file(successor) || ::pwrite(successor.get(), "2", 1, 0) != 1) {
    return make_errno_error(fmt::format("take over a cut-off client's lock after {} s", release_s));
  }
  reply.add_findings(
      fmt::format("this host got the lock {} s after that client was cut off", release_s));
  if (::pwrite(owner.get(), "3", 1, 0) >= 0) {
    return make_error(ErrorCode::kConflict, "the server accepted a write under an expired lock");
  }
  if (char content = 0;
      errno != EIO || ::pread(successor.get(), &content, 1, 0) != 1 || content != '2') {
    return make_errno_error("verify the rejection of a write under an expired lock");
  }
  reply.add_findings(
      "that client returned, its write was rejected, and this host's data is intact");
  return {};
}

}  // namespace

Status test_nfs_fence(const NfsMount& mount, const std::filesystem::path& scratch_file,
                      storage_pb::Reply& reply) {
  const FileDescriptor successor(
      ::open(scratch_file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_DIRECT | O_CLOEXEC, 0600));
  if (!successor.is_open()) {
    return make_errno_error("create " + scratch_file.string());
  }
  Status status = take_over_lock(mount, scratch_file, successor, reply);
  ::unlink(scratch_file.c_str());
  return status;
}

}  // namespace qfence
