#pragma once

#include <chrono>
#include <ctime>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.h"
#include "storage_helper/rbd/ceph_client.h"

namespace qfence {

// Adds clients to Ceph's blocklist. The first command starts the monitors' timer, and one that
// misses a proposal waits a second for the next. So every command is sent at once, without waiting
// for other calls (journal/slot-stores.md). Concurrent calls share a listing. Thread-safe.
class Blocklist {
 public:
  explicit Blocklist(std::chrono::seconds duration) : duration_(duration) {}

  // Succeeds once the monitors list each of `addresses` for at least half of the duration.
  Status add_clients(const CephClient& client, const std::vector<std::string>& addresses);

 private:
  Status send_commands(const CephClient& client, const std::vector<std::string>& addresses) const;
  // Precondition: mutex_ is held.
  Status check_listing(const std::vector<std::string>& addresses) const;

  const std::chrono::seconds duration_;
  std::mutex mutex_;
  Result<std::map<std::string, std::time_t>> expiry_times_;  // The latest listing.
  MonotonicTime listing_time_;                               // When it was requested.
};

}  // namespace qfence
