#pragma once

#include <filesystem>
#include <unordered_map>
#include <vector>

#include "blockd/connection.h"
#include "blockd/disk_handle.h"
#include "blockd/ip_network.h"

namespace qfence::blockd {

struct ServerOptions {
  SocketAddress listen_address;
  std::filesystem::path directory;
  std::filesystem::path log_path;
  std::uint64_t log_max_bytes = 0;  // 0 disables rotation.
  Mode mode = Mode::kEnforce;
  bool has_slots_in_audit_mode = false;
  std::uint64_t default_disk_size = 0;
  RateLimit rate_limit;
  std::vector<IpNetwork> allowed_networks;  // Empty admits every client address.
  std::filesystem::path tls_directory;      // Empty disables TLS.
  std::filesystem::path state_directory;    // systemd's StateDirectory; empty without systemd.
};

// The block service's event loop. One thread decides, applies and logs every operation, which gives
// the writer log its total order.
class Server {
 public:
  explicit Server(ServerOptions options);

  // Opens the store and the listener. Returns the address that it listens on.
  Result<SocketAddress> start_listening();
  // Serves clients until stop_descriptor is readable, or an epoch or a log row cannot be stored.
  Status serve_clients(int stop_descriptor);

 private:
  Status open_store();
  void open_slots();
  Status handle_event(const epoll_event& event, MonotonicTime now);
  void accept_clients();
  bool is_client_allowed(const SocketAddress& address) const;
  Status serve_ready_connections();
  Status run_maintenance(MonotonicTime now);

  ServerOptions options_;
  TlsContext tls_context_;
  DiskStore store_;
  WriterLog log_;
  RateLimiter limiter_{options_.rate_limit};
  EventPoller poller_;
  FileDescriptor listener_;
  std::unordered_map<int, Connection> connections_;
  std::vector<int> ready_descriptors_;
  MonotonicTime next_maintenance_time_;
};

}  // namespace qfence::blockd
