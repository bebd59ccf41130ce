#include "storage_helper/kernel/file_driver.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "storage_helper/claim.h"
#include "storage_helper/kernel/image_queries.h"
#include "storage_helper/kernel/nfs/nfs_fence.h"
#include "storage_helper/kernel/nfs/nfs_lock_expiry.h"
#include "storage_helper/kernel/nfs/nfs_mount.h"
#include "storage_helper/kernel/nfs/nfs_slot_store.h"
#include "storage_helper/kernel/scsi/block_device.h"

namespace qfence {
namespace {

using storage_pb::Reply;
using storage_pb::Request;

// Hosts write at once, so each has its own temporary file.
Status write_claim_file(const std::filesystem::path& path, std::uint64_t host,
                        const std::string& content, bool may_replace) {
  const std::string temporary_path = fmt::format("{}.host-{}", path.string(), host);
  // The daemon's umask would hide the claim from a host whose root user is mapped differently.
  if (::mkdir(path.parent_path().c_str(), 0755) == 0) {
    ::chmod(path.parent_path().c_str(), 0755);
  }
  QFENCE_RETURN_IF_ERROR(write_file_atomically(temporary_path, content, 0644));
  const int result = may_replace ? ::rename(temporary_path.c_str(), path.c_str())
                                 : ::link(temporary_path.c_str(), path.c_str());
  const Status status =
      result == 0 || errno == EEXIST ? Status() : make_errno_error("write " + path.string());
  ::unlink(temporary_path.c_str());
  return status.and_then([&] { return synchronize_path(path.parent_path()); });
}

bool has_sample_disk(const Request& request) {
  return std::ranges::any_of(request.probe().sample_disks(), [](const std::string& disk) {
    return ::access(disk.c_str(), F_OK) == 0;
  });
}

class FileDriver : public StorageDriver {
 public:
  explicit FileDriver(cluster_pb::DatastoreSpec spec) : spec_(std::move(spec)) {}

  Status probe(const Request& request, Reply& reply) override {
    const std::filesystem::path root = request.spec().path();
    struct stat status{};
    if (::stat(root.c_str(), &status) != 0) {
      return make_errno_error("access " + root.string());
    }
    if (request.spec().type() == cluster_pb::DatastoreSpec::NFS) {
      const Result<NfsMount> mount = find_nfs_mount(root);
      QFENCE_RETURN_IF_ERROR(mount);
      QFENCE_RETURN_IF_ERROR(request.spec().fencing() ? check_lock_options(*mount) : Status());
      reply.set_lock_timeout_ms(read_server_lease_ms(*mount));
      if (request.probe().identifies_nfs_client()) {
        identifier_.report_client(*mount, reply);
      }
    }
    if (!S_ISDIR(status.st_mode)) {
      // A device has no room for a claim.
      return read_first_block(root).map([](const auto& /*block*/) {});
    }
    const std::filesystem::path path = root / ".qfence" / "claim";
    return check_claim({path, [&] { return read_first_block(path); },
                        std::bind_front(write_claim_file, path, request.host()),
                        std::bind_front(has_sample_disk, request)},
                       request, reply);
  }

  Status inspect(const Request& request, Reply& /*reply*/) override {
    const Result<NfsMount> mount = find_nfs_mount(request.spec().path());
    QFENCE_RETURN_IF_ERROR(mount);
    const auto& disks = request.inspect().disks();
    QFENCE_RETURN_IF_ERROR(
        check_image_locks(*mount, {disks.begin(), disks.end()}, request.inspect().nvram()));
    return check_lock_options(*mount);
  }

  Status fence(const Request& request, Reply& reply) override {
    return run_nfs_fence_step(request.fence(), reply);
  }

  Status test(const Request& request, Reply& reply) override {
    const Result<NfsMount> mount = find_nfs_mount(request.spec().path());
    QFENCE_RETURN_IF_ERROR(mount);
    QFENCE_RETURN_IF_ERROR(check_lock_options(*mount));
    reply.add_findings(
        "the mount is NFSv4, sends locks to the server, and never regains a lost one");
    return test_nfs_fence(
        *mount, fmt::format("{}/.qfence/test-{}", request.spec().path(), ::getpid()), reply);
  }

  Result<storage_pb::ImageFacts> query_image(const storage_pb::ImageQuery& query) override {
    return run_image_query(query);
  }

  std::unique_ptr<SlotStore> open_slot_store(const std::string& cluster_id) override {
    return spec_.type() == cluster_pb::DatastoreSpec::NFS
               ? make_nfs_slot_store(spec_.path(), cluster_id, SlotWinner::kMarked)
               : nullptr;
  }

 private:
  cluster_pb::DatastoreSpec spec_;
  NfsClientIdentifier identifier_;
};

}  // namespace

Result<std::optional<std::string>> read_first_block(const std::filesystem::path& path) {
  alignas(kBlockBytes) std::array<char, kBlockBytes> block{};
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT) {
    return std::nullopt;
  }
  const ssize_t size = file.is_open() ? ::read(file.get(), block.data(), block.size()) : -1;
  if (size < 0) {
    return make_errno_error(fmt::format("read {} with O_DIRECT", path.string()));
  }
  return std::string(block.data(), size);
}

std::unique_ptr<StorageDriver> make_file_driver(const cluster_pb::DatastoreSpec& spec) {
  return std::make_unique<FileDriver>(spec);
}

}  // namespace qfence
