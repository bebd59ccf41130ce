#include "blockd/server.h"

#include <netinet/tcp.h>
#include <zlib.h>

#include <algorithm>
#include <climits>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/sockets.h"

namespace qfence::blockd {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kNegotiationTimeout = 30s;
constexpr int kKeepaliveIdleSeconds = 60;
// The whole backlog: a connection that overflows it waits 1 s for the retransmission of its SYN.
constexpr int kAcceptBatchSize = SOMAXCONN;

}  // namespace

Server::Server(ServerOptions options)
    : options_(std::move(options)), store_(options_.directory, options_.default_disk_size) {}

Result<SocketAddress> Server::start_listening() {
  if (!options_.tls_directory.empty()) {
    const Result<TlsContext> context = load_tls_context(options_.tls_directory, TlsRole::kServer);
    QFENCE_RETURN_IF_ERROR(context);
    tls_context_ = *context;
  } else if (options_.allowed_networks.empty() && !is_loopback_address(options_.listen_address)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen {} would let any client take over any disk; add --tls-directory or "
                      "--allow, or listen on a loopback address",
                      format_socket_address(options_.listen_address));
  }
  Result<FileDescriptor> listener = open_tcp_listener(options_.listen_address);
  QFENCE_RETURN_IF_ERROR(listener);
  listener_ = std::move(*listener);
  // Inherited by accepted sockets. It ends the connections of hosts that lost power.
  set_socket_option(listener_.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(listener_.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  QFENCE_RETURN_IF_ERROR(open_store());
  open_slots();
  QFENCE_RETURN_IF_ERROR(log_.open_file(options_.log_path, options_.log_max_bytes));
  poller_.add_descriptor(listener_.get(), EPOLLIN);
  for (const int descriptor : store_.get_descriptors()) {
    poller_.add_descriptor(descriptor, EPOLLIN);
  }
  return get_local_address(listener_.get());
}

// A mount point without its file system looks like a new directory, so a record outside it tells
// them apart. Otherwise guests would get blank disks, whose writes the mount then hides.
Status Server::open_store() {
  if (options_.state_directory.empty()) {
    return store_.open_directory();
  }
  const std::string epoch_path = absolute(options_.directory / "epochs").lexically_normal();
  // Each directory has its own record, because the shards of one host can share state_directory.
  const std::filesystem::path record_path =
      options_.state_directory /
      fmt::format("store-{:08x}", ::crc32_z(0, reinterpret_cast<const Bytef*>(epoch_path.data()),
                                            epoch_path.size()));
  const bool is_recorded = read_file(record_path, PATH_MAX) == epoch_path;
  if (is_recorded && ::access(epoch_path.c_str(), F_OK) != 0) {
    return make_error(ErrorCode::kNotFound,
                      "{} existed at an earlier start, and is missing; mount its file system, or "
                      "stop every VM that uses this service and delete {}",
                      epoch_path, record_path.string());
  }
  QFENCE_RETURN_IF_ERROR(store_.open_directory());
  return is_recorded ? Status() : write_file_atomically(record_path, epoch_path);
}

// A marked slot lets a VM start early, which needs a storage that rejects its previous writer.
void Server::open_slots() {
  SlotTable& slots = store_.get_slots();
  if (options_.mode == Mode::kAudit && !options_.has_slots_in_audit_mode) {
    slots.refuse_operations({ErrorCode::kConflict,
                             "--mode audit rejects no stale writer, so it has no slots; use --mode "
                             "enforce"});
  } else if (const Status status = slots.open_file(options_.directory / "slots"); !status) {
    fmt::print(stderr, "slots are refused: {}\n", status.error().message);
  }
}

Status Server::serve_clients(int stop_descriptor) {
  poller_.add_descriptor(stop_descriptor, EPOLLIN);
  while (true) {
    const MonotonicTime wait_time = read_monotonic_time();
    const MonotonicTime wakeup_time =
        std::min(store_.get_slots().start_due_commit(wait_time), limiter_.get_next_wakeup());
    const std::span<const epoll_event> events =
        poller_.wait_for_events(std::min(kMaintenanceInterval, wakeup_time - wait_time));
    const MonotonicTime now = read_monotonic_time();
    for (const epoll_event& event : events) {
      if (event.data.fd == stop_descriptor) {
        connections_.clear();
        return log_.flush_rows();
      }
      QFENCE_RETURN_IF_ERROR(handle_event(event, now));
    }
    QFENCE_RETURN_IF_ERROR(run_maintenance(now));
    limiter_.grant_due_requests(now);
    QFENCE_RETURN_IF_ERROR(serve_ready_connections());
  }
}

Status Server::handle_event(const epoll_event& event, MonotonicTime now) {
  const int descriptor = event.data.fd;
  if (descriptor == listener_.get()) {
    accept_clients();
    return {};
  }
  const auto entry = connections_.find(descriptor);
  if (entry == connections_.end()) {
    return store_.run_completions();
  }
  // After a reset, the requests that are still queued belong to a dead client and are dropped.
  const bool is_reset = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
  if (is_reset || ((event.events & EPOLLIN) != 0 && !entry->second.receive_input(now))) {
    connections_.erase(entry);
  } else {
    ready_descriptors_.push_back(descriptor);
  }
  return {};
}

void Server::accept_clients() {
  for (int count = 0; count < kAcceptBatchSize; ++count) {
    SocketAddress address;
    socklen_t length = sizeof(address);
    FileDescriptor socket(
        ::accept4(listener_.get(), &address.generic, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      if (errno == EMFILE || errno == ENFILE) {
        fmt::print(stderr, "{}; raise the limit or add a shard\n",
                   make_errno_error("accept a client").value().message);
        poller_.set_events(listener_.get(), 0);  // Until the next maintenance.
      }
      return;
    }
    if (is_client_allowed(address)) {
      const int descriptor = socket.get();
      const auto mark_ready = [this, descriptor] { ready_descriptors_.push_back(descriptor); };
      connections_.try_emplace(descriptor, std::move(socket), poller_,
                               std::make_unique<DiskHandle>(store_, log_, options_.mode),
                               tls_context_, options_.rate_limit.is_set() ? &limiter_ : nullptr,
                               mark_ready);
      mark_ready();
    }
  }
}

bool Server::is_client_allowed(const SocketAddress& address) const {
  return options_.allowed_networks.empty() ||
         std::ranges::any_of(options_.allowed_networks, [&](const IpNetwork& network) {
           return network.contains_address(address);
         });
}

Status Server::serve_ready_connections() {
  for (const int descriptor : ready_descriptors_) {
    if (const auto entry = connections_.find(descriptor); entry != connections_.end()) {
      entry->second.process_input();
    }
  }
  QFENCE_RETURN_IF_ERROR(log_.flush_rows());
  for (const int descriptor : ready_descriptors_) {
    const auto entry = connections_.find(descriptor);
    if (entry != connections_.end() && !entry->second.send_output()) {
      connections_.erase(entry);
    }
  }
  ready_descriptors_.clear();
  return log_.flush_rows();
}

Status Server::run_maintenance(MonotonicTime now) {
  if (now < next_maintenance_time_) {
    return {};
  }
  next_maintenance_time_ = now + kMaintenanceInterval;
  std::erase_if(connections_, [&](const auto& entry) {
    return entry.second.is_idle_in_negotiation(now - kNegotiationTimeout);
  });
  poller_.set_events(listener_.get(), EPOLLIN);
  return store_.check_directory();
}

}  // namespace qfence::blockd
