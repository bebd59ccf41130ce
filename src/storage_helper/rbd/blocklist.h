#pragma once

#include <chrono>
#include <ctime>
#include <future>
#include <map>
#include <mutex>
#include <set>

#include "storage_helper/rbd/ceph_client.h"

namespace qfence {

// Adds clients to Ceph's blocklist. The monitors propose a map about once a second, so a command
// that misses a proposal waits for the next. Concurrent calls therefore send their commands
// together, and share one listing. Thread-safe.
class Blocklist {
 public:
  explicit Blocklist(std::chrono::seconds duration) : duration_(duration) {}

  // Succeeds once the monitors list each of `addresses` for at least half of the duration.
  Status add_clients(const CephClient& client, const std::vector<std::string>& addresses);

 private:
  struct Outcome {
    std::map<std::string, std::time_t> expiry_times;  // As read back.
    std::map<std::string, Error> errors;              // Of the commands.
  };
  struct Batch {
    std::set<std::string> addresses;
    std::promise<Result<Outcome>> promise;
    std::shared_future<Result<Outcome>> outcome = promise.get_future();
  };

  std::shared_ptr<Batch> join_batch(const CephClient& client,
                                    const std::vector<std::string>& addresses);
  Result<Outcome> send_commands(const CephClient& client,
                                const std::set<std::string>& addresses) const;

  const std::chrono::seconds duration_;
  std::mutex mutex_;
  std::shared_ptr<Batch> open_batch_;
};

}  // namespace qfence
