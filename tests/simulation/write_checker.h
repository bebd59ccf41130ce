#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "simulation/scheduler.h"

namespace qfence {

// One period in which an instance could write its disk at any instant.
struct WriterRecord {
  HostId host;
  Incarnation incarnation;
  Epoch epoch;
  TrueTime first_write_time{};
  TrueTime last_write_time = TrueTime::max();  // Includes writes that land after its death.
};

// Checks P1 and P2 in true time, for storage that accepts every write unless it was fenced.
class WriteChecker {
 public:
  explicit WriteChecker(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void record_launch(const std::string& disk, Epoch epoch);
  void record_first_write(const std::string& disk, HostId host, Incarnation incarnation,
                          Epoch epoch, bool storage_enforces_epochs);
  void record_last_write(const std::string& disk, Epoch epoch, Duration landing_delay);
  // The instance's watchdog has seen it end, so a successor need not wait for the deadline.
  void record_exit(const std::string& disk, Epoch epoch) { exits_.emplace(disk, epoch); }
  // The storage rejects the instance from now on, also its writes in flight.
  void record_exclusion(const std::string& disk, Epoch epoch) { exclusions_.emplace(disk, epoch); }
  // The same on one of the instance's two datastores. It is excluded once both reject it.
  void record_partial_exclusion(const std::string& disk, Epoch epoch, const std::string& datastore);
  // The instance has locked its disk on a file server, which rejects its writes in flight once a
  // successor has the lock. That does not stop it while it runs.
  void record_lock(const std::string& disk, Epoch epoch) { locks_.emplace(disk, epoch); }
  void record_deadline(HostId host, Incarnation incarnation, TrueTime deadline);
  void record_fence(HostId host, Incarnation incarnation);
  // A store has lost the incarnation's `alive`, so its deadline may follow its fence. For its
  // instances, the checker then requires a storage fence instead: an exclusion, or enforced epochs.
  void record_lost_win(HostId host, Incarnation incarnation) {
    lost_wins_.emplace(host, incarnation);
  }
  bool has_lost_win(HostId host, Incarnation incarnation) const {
    return lost_wins_.contains({host, incarnation});
  }

  std::vector<WriterRecord> get_writers(const std::string& disk) const;
  // Null unless an instance can write now.
  const WriterRecord* find_active_writer(const std::string& disk) const;
  TrueTime get_launch_time(const std::string& disk, Epoch epoch) const {
    return launch_times_.at({disk, epoch});
  }
  TrueTime get_deadline(HostId host, Incarnation incarnation) const;
  const std::set<std::pair<HostId, Incarnation>>& get_fences() const { return fences_; }

 private:
  void check_succession(const std::string& disk, WriterRecord& previous, const WriterRecord& next,
                        bool storage_enforces_epochs);

  const Scheduler& scheduler_;
  std::map<std::pair<std::string, Epoch>, TrueTime> launch_times_;
  std::set<std::pair<std::string, Epoch>> exclusions_;
  std::map<std::pair<std::string, Epoch>, std::string> first_excluding_datastores_;
  std::set<std::pair<std::string, Epoch>> exits_;
  std::set<std::pair<std::string, Epoch>> locks_;
  std::map<std::string, std::vector<WriterRecord>> writers_;
  std::map<std::pair<HostId, Incarnation>, TrueTime> deadlines_;
  std::set<std::pair<HostId, Incarnation>> fences_;
  std::set<std::pair<HostId, Incarnation>> lost_wins_;
};

}  // namespace qfence
