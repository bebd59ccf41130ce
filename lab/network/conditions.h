#pragma once

// The fault model: what happens to a packet on a path. It performs no I/O.

#include <array>
#include <atomic>
#include <bitset>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"
#include "network/topology.h"

namespace qfence::labnet {

using HostSet = std::vector<bool>;  // By host index.
using RandomEngine = std::mt19937_64;

struct Partition {
  HostSet peers;
  bool is_one_way = false;
  bool cuts_storage = false;
};

struct Blackout {};

struct Degradation {
  Duration delay{};
  Duration jitter{};
  double loss_probability = 0;
  MonotonicTime release_time = MonotonicTime::max();  // No packet is delayed beyond it.
};

struct Saturation {
  // The time at which a queue has sent the cluster's own traffic, by PacketKind.
  using Queue = std::array<std::atomic<MonotonicTime>, 2>;
  // By host_index * kMaxLinkCount + link_index; null if that direction is not saturated.
  using Queues = std::shared_ptr<std::vector<Queue>>;

  double link_mbit_s = 0;
  Duration buffer{};
  Queues egress_queues;
  Queues ingress_queues;
};

struct WriteHold {};

struct Fault {
  using Effect = std::variant<Partition, Blackout, Degradation, Saturation, WriteHold>;

  HostSet hosts;
  std::bitset<kMaxLinkCount> links;
  Effect effect;
  bool covers_storage = false;  // A Degradation also applies to the hosts' storage connections.

  bool covers_link(Link link) const { return hosts[link.host_index] && links[link.link_index]; }
};

enum class PacketKind { kDatagram, kStreamSegment };

struct Packet {
  Path path;
  PacketKind kind = PacketKind::kDatagram;
  std::size_t byte_count = 0;
  MonotonicTime send_time;
  // A retransmission is drawn this long after send_time. Packets sent meanwhile do not delay it.
  Duration draw_delay{};
};

struct Transit {
  Duration delay{};
  bool is_lost = false;
};

// A snapshot that all threads share. Only the saturated queues change, atomically.
struct Conditions {
  std::map<std::int64_t, Fault> faults;
  HostSet powered_off_hosts;
  // Of the latest command only: the client's and the proxy's IP:PORT for each exited client.
  std::set<std::pair<std::string, std::string>> exited_connections;

  bool is_cut(Path path) const;
  bool is_storage_cut(std::size_t host_index) const;
  bool holds_writes(std::size_t host_index) const;
  // Ignores cuts.
  Transit draw_transit(const Packet& packet, RandomEngine& random) const;
  // An upper bound, which ignores the cluster's own traffic.
  Duration estimate_round_trip(Path path) const;
};

// What a worker lends to its streams and its datagram forwarder for one call.
struct Environment {
  const Conditions& conditions;
  RandomEngine& random;
  MonotonicTime now;
};

}  // namespace qfence::labnet
