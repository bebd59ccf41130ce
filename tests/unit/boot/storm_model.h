#pragma once

// A deterministic queueing model of a boot storm. Guests replay a real boot's requests against one
// storage, and the product's BootMeter and BootScheduler control them through delayed messages.

#include <cstddef>
#include <cstdint>
#include <vector>

namespace qfence::testing {

enum class BootKind { kAfterCrash, kClean, kLight, kHung, kEndless };

struct GuestGroup {
  std::size_t count = 0;
  std::uint32_t priority = 500;
  BootKind kind = BootKind::kAfterCrash;
  double think_time_s = 0;  // The guest's CPU time, which is spread evenly over its requests.
  double menu_time_s = 0;   // An idle period after the first 50 requests.
};

struct StorageModel {
  double byte_rate = 1e15;
  double request_rate = 1e15;
  double latency_s = 0.0003;  // The mean. Each request varies by half of it.
  bool is_fair = false;       // Round-robin between guests instead of FIFO.
  double burst_time_s = 0;    // For this long, the storage is twice as fast.
  double cache_time_s = 0;    // For this long, its latency is a twentieth.
  double serial_time_s = 0;   // The least time between two completions of one guest.
  // FIFO servers that share the rates equally. A guest uses one of them, unless is_striped.
  std::size_t server_count = 1;
  bool is_striped = false;
  std::size_t replica_count = 1;  // A write occupies this many servers, and waits for all of them.
  double write_latency_s = 0;     // In addition to latency_s.
  double loss_fraction = 0;       // Of the requests that are queued. TCP repeats each after 0.2 s.
};

// Every slow_guest_interval-th guest is on a host that is short of CPU time.
struct HostModel {
  std::size_t slow_guest_interval = 0;
  double launch_delay_s = 0;
  double request_time_s = 0;  // The CPU time of each request of such a guest.
};

struct Storm {
  std::vector<GuestGroup> groups;  // The first one has the top priority.
  StorageModel storage;
  bool has_admission = true;
  double launch_time_s = 1;  // The guests begin within this time, the highest priority first.
  std::size_t hard_limit = 0;
  std::vector<double> leader_change_times_s;  // Ascending.
  HostModel hosts;
  std::size_t stride = 1;  // A guest replays every stride-th request.
  // Each request counts as that many, also under a throttle, as with the lab's stand-in.
  int request_weight = 1;
  std::uint32_t seed = 1;
};

// Times are seconds after the first start. A limit is the least time that the storage permits.
struct StormResult {
  double top_time_s = 0;
  double top_p90_time_s = 0;
  double top_limit_s = 0;
  double last_time_s = 0;
  double last_limit_s = 0;
  double last_first_write_s = 0;
  double bystander_p99_s = 0;  // Of a running VM's reads, until last_time_s.
  std::size_t throttled_guest_count = 0;
  std::size_t max_free_count = 0;  // Of guests that boot without a throttle, after the first 3 s.
};

// The time from the first start until every guest must have written.
inline constexpr double kStormDeadlineS = 110 - 12.6;

StormResult simulate_storm(const Storm& storm);

}  // namespace qfence::testing
