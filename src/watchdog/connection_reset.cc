#include "watchdog/connection_reset.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <functional>
#include <map>
#include <set>
#include <sstream>
#include <tuple>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/sockets.h"
#include "base/os/threads.h"
#include "watchdog/route_lookup.h"
#include "watchdog/socket_table.h"
#include "watchdog/tunnels.h"

namespace qfence {
namespace {

constexpr std::uint32_t kClosedStates =
    1U << TCP_FIN_WAIT1 | 1U << TCP_CLOSING | 1U << TCP_LAST_ACK;
constexpr const char* kDaemonCgroupPath = "/sys/fs/cgroup/system.slice/qfenced.service";
constexpr int kNfsPort = 2049;
constexpr int kFirstConsolePort = 5900;  // libvirt assigns the ports of VNC and SPICE upwards.
constexpr int kLastConsolePort = 6999;
constexpr int kRetransmissionTimer = 1;  // A value of idiag_timer.
constexpr int kMinTimeoutCount = 3;
// An earlier retransmission is faster than a reset, and NFS delays a second reconnection.
constexpr Duration kMinRetransmissionDelay = 1s;
constexpr Duration kBackOffPollInterval = 500ms;
constexpr Duration kServerProbeTimeout = 500ms;

bool is_ceph_monitor_port(int port) { return port == 3300 || port == 6789; }

// Other services use these ports too, among them qfence's API.
bool is_ceph_daemon_port(int port) { return port >= 6800 && port <= 7568; }

bool is_ceph_port(int port) { return is_ceph_monitor_port(port) || is_ceph_daemon_port(port); }

bool is_storage_port(int port) {
  constexpr std::array kPorts{445, kNfsPort, 3260, 4420, 10809};  // SMB, NFS, iSCSI, NVMe, NBD.
  return std::ranges::count(kPorts, port) != 0 || is_ceph_port(port);
}

SocketAddress get_peer_address(const TcpSocketInfo& socket) {
  SocketAddress address;
  address.generic.sa_family = socket.idiag_family;
  address.set_port(ntohs(socket.id.idiag_dport));
  if (address.is_ipv4()) {
    address.ipv4.sin_addr.s_addr = socket.id.idiag_dst[0];
  } else {
    std::memcpy(&address.ipv6.sin6_addr, socket.id.idiag_dst, sizeof(in6_addr));
    address.ipv6.sin6_scope_id = socket.id.idiag_if;
  }
  return address;
}

// The file's first line has the names of the counters, and its second line their values.
std::string read_tcp_timeout_count() {
  std::istringstream names(read_file("/proc/net/netstat", 1 << 20).value_or(""));
  std::istringstream values(names.str());
  std::string value;
  std::getline(values, value);
  for (std::string name; name != "TCPTimeouts" && names >> name;) {
    values >> value;
  }
  return value;
}

// Returns an id that no socket has if the cgroup does not exist.
std::uint64_t read_cgroup_id(const std::filesystem::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : UINT64_MAX;
}

// The cgroups of the guests, and the one at extra_path.
std::set<std::uint64_t> list_client_cgroups(const char* extra_path) {
  std::set<std::uint64_t> ids{read_cgroup_id(extra_path)};
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry("/sys/fs/cgroup/machine.slice", error);
       entry != end(entry); entry.increment(error)) {
    if (entry->is_directory(error)) {
      ids.insert(read_cgroup_id(*entry));
    }
  }
  return ids;
}

// One unit of a closed socket's send queue is its FIN.
bool has_unsent_data(const TcpSocketInfo& closed_socket) { return closed_socket.idiag_wqueue > 1; }

// Destroys the closed sockets that have unsent data and belong to no process.
Status destroy_orphaned_sockets(const std::function<bool(int)>& is_peer_port) {
  // A listing can miss a socket while others change.
  for (int listing_index = 0; listing_index < 2; ++listing_index) {
    const auto sockets = list_tcp_sockets(kClosedStates);
    QFENCE_RETURN_IF_ERROR(sockets);
    for (const TcpSocketInfo& socket : *sockets) {
      // A socket with an inode is half-closed, and belongs to a live process.
      if (socket.idiag_inode == 0 && has_unsent_data(socket) &&
          is_peer_port(get_peer_address(socket).get_port())) {
        QFENCE_RETURN_IF_ERROR(destroy_tcp_socket(socket));
      }
    }
  }
  return {};
}

// Returns the peer ports of the same sockets, without sock_diag. See proc_net(5).
std::set<int> read_unsent_data_ports() {
  std::set<int> ports;
  // Each table is read twice, for the reason above.
  for (const char* path : {"/proc/net/tcp", "/proc/net/tcp6", "/proc/net/tcp", "/proc/net/tcp6"}) {
    std::ifstream table(path);
    for (std::string row; std::getline(table, row);) {
      unsigned int port = 0;
      unsigned int state = 0;
      TcpSocketInfo socket{};
      if (std::sscanf(row.c_str(), "%*s %*s %*[^:]:%x %x %x:%*x %*s %*s %*s %*s %u", &port, &state,
                      &socket.idiag_wqueue, &socket.idiag_inode) == 4 &&
          (kClosedStates >> state & 1U) != 0 && socket.idiag_inode == 0 &&
          has_unsent_data(socket)) {
        ports.insert(static_cast<int>(port));
      }
    }
  }
  return ports;
}

// The Ceph and NFS connections whose last transmission timed out.
std::vector<TcpSocketInfo> list_timed_out_connections() {
  std::vector<TcpSocketInfo> sockets = list_tcp_sockets(1U << TCP_ESTABLISHED | 1U << TCP_SYN_SENT)
                                           .value_or(std::vector<TcpSocketInfo>());
  std::erase_if(sockets, [](const TcpSocketInfo& socket) {
    const int port = get_peer_address(socket).get_port();
    return socket.idiag_timer != kRetransmissionTimer || socket.idiag_retrans == 0 ||
           (port != kNfsPort && !is_ceph_port(port));
  });
  return sockets;
}

bool wait_for_connection(const FileDescriptor& socket, MonotonicTime deadline) {
  pollfd entry{.fd = socket.get(), .events = POLLOUT};
  const Duration timeout = std::max<Duration>(deadline - read_monotonic_time(), 0s);
  return ::poll(&entry, 1, static_cast<int>(to_milliseconds(timeout))) == 1 &&
         entry.revents == POLLOUT;
}

void reset_backed_off_connections(std::vector<TcpSocketInfo> sockets) {
  std::erase_if(sockets, [](const TcpSocketInfo& socket) {
    return socket.idiag_retrans < kMinTimeoutCount ||
           from_milliseconds(socket.idiag_expires) < kMinRetransmissionDelay;
  });
  if (sockets.empty()) {
    return;
  }
  // Another program may use a port of Ceph's range.
  std::erase_if(sockets,
                [cgroup_ids = list_client_cgroups(kDaemonCgroupPath)](const TcpSocketInfo& socket) {
                  return get_peer_address(socket).get_port() != kNfsPort &&
                         !cgroup_ids.contains(socket.cgroup_id);
                });
  std::map<std::string, FileDescriptor> probes;  // By server address.
  for (const TcpSocketInfo& socket : sockets) {
    const SocketAddress server = get_peer_address(socket);
    if (FileDescriptor& probe = probes[format_socket_address(server)]; !probe.is_open()) {
      probe = start_tcp_connection({.ipv6 = {.sin6_family = socket.idiag_family}}, server);
    }
  }
  const MonotonicTime deadline = read_monotonic_time() + kServerProbeTimeout;
  for (const TcpSocketInfo& socket : sockets) {
    if (wait_for_connection(probes[format_socket_address(get_peer_address(socket))], deadline)) {
      std::ignore = destroy_tcp_socket(socket);
    }
  }
}

}  // namespace

Status reset_storage_connections() {
  // A listing can miss a socket while others change, so there are two. The established connections
  // come last, because the filter drops their clients' first SYN until this function has returned.
  for (const std::uint32_t states : {kClosedStates, kClosedStates | 1U << TCP_ESTABLISHED}) {
    const auto sockets = list_tcp_sockets(states);
    QFENCE_RETURN_IF_ERROR(sockets);
    for (const TcpSocketInfo& socket : *sockets) {
      const bool is_closed = socket.idiag_state != TCP_ESTABLISHED;
      if (is_closed && has_unsent_data(socket)) {
        QFENCE_RETURN_IF_ERROR(destroy_tcp_socket(socket));
      } else if (is_closed || is_storage_port(get_peer_address(socket).get_port())) {
        std::ignore = destroy_tcp_socket(socket);
      }
    }
  }
  return {};
}

Status discard_unsent_data(const std::set<std::string>& peers) {
  std::set<int> storage_ports;
  for (const std::string& peer : peers) {
    storage_ports.insert(parse_socket_address(peer).value_or(SocketAddress()).get_port());
  }
  const bool uses_ceph = std::ranges::any_of(storage_ports, is_ceph_port);
  const auto is_peer_port = [&](int port) {
    return storage_ports.contains(port) || (uses_ceph && is_ceph_port(port));
  };
  if (destroy_orphaned_sockets(is_peer_port)) {
    return {};
  }
  for (const int port : read_unsent_data_ports()) {
    if (is_peer_port(port)) {
      return make_error(ErrorCode::kSystem,
                        "cannot destroy a closed connection that has unsent data for port {}",
                        port);
    }
  }
  return {};
}

Status check_storage_routes() {
  const Result<std::set<int>> tunnels = list_tunnel_interfaces();
  QFENCE_RETURN_IF_ERROR(tunnels);
  if (tunnels->empty()) {
    return {};
  }
  auto sockets = list_tcp_sockets(kClosedStates | 1U << TCP_ESTABLISHED | 1U << TCP_SYN_SENT |
                                  1U << TCP_CLOSE_WAIT);
  QFENCE_RETURN_IF_ERROR(sockets);
  std::set<std::uint64_t> ceph_client_cgroup_ids;
  for (const TcpSocketInfo& socket : *sockets) {
    if (is_ceph_monitor_port(get_peer_address(socket).get_port())) {
      ceph_client_cgroup_ids.insert(socket.cgroup_id);
    }
  }
  std::erase_if(*sockets,
                [&, daemon_id = read_cgroup_id(kDaemonCgroupPath)](const TcpSocketInfo& socket) {
                  return socket.cgroup_id == daemon_id ||
                         !tunnels->contains(find_egress_interface(make_route_query(socket)));
                });
  if (sockets->empty()) {
    return {};
  }
  // The kernel's file system clients have their sockets in the root cgroup.
  const std::set<std::uint64_t> cgroup_ids = list_client_cgroups("/sys/fs/cgroup");
  for (const TcpSocketInfo& socket : *sockets) {
    const SocketAddress peer = get_peer_address(socket);
    // A console's viewer has connected to QEMU, and carries no write.
    const int local_port = ntohs(socket.id.idiag_sport);
    const bool is_console = local_port >= kFirstConsolePort && local_port <= kLastConsolePort;
    const bool is_storage = is_ceph_daemon_port(peer.get_port())
                                ? ceph_client_cgroup_ids.contains(socket.cgroup_id)
                                : is_storage_port(peer.get_port());
    if (is_storage || (cgroup_ids.contains(socket.cgroup_id) && !is_console)) {
      return make_error(ErrorCode::kConflict, "the connection to {} is routed into a tunnel",
                        format_socket_address(peer));
    }
  }
  return {};
}

void monitor_back_off(const std::stop_token& stop_token) {
  std::string timeout_count;
  std::vector<TcpSocketInfo> sockets;
  while (sleep_unless_stopped(stop_token, kBackOffPollInterval)) {
    // A listing walks the kernel's whole hash table, so it follows only a timeout.
    const std::string previous_count = std::exchange(timeout_count, read_tcp_timeout_count());
    if (timeout_count != previous_count || !sockets.empty()) {
      sockets = list_timed_out_connections();
      reset_backed_off_connections(sockets);
    }
  }
}

}  // namespace qfence
