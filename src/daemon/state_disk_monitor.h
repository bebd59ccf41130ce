#pragma once

#include <future>
#include <string>

#include "base/time.h"
#include "daemon/disk_thread.h"
#include "daemon/raft_store/state_store.h"

namespace qfence {

// Tests the state disk periodically, since an idle cluster would first write in its next recovery.
// For the node thread only. It must outlive the DiskThread.
class StateDiskMonitor {
 public:
  // Returns why the disk is unusable, or an empty string. Call it at least once a second.
  std::string check_disk(DiskThread& disk, StateStore& store, MonotonicTime now);

 private:
  void start_check(DiskThread& disk, StateStore& store);

  ThreadPool test_thread_{kDiskThreadName, 1};
  std::future<Status> result_;  // Valid while a check is in progress.
  MonotonicTime check_start_time_;
  MonotonicTime next_check_time_;
  std::string last_error_;
};

}  // namespace qfence
