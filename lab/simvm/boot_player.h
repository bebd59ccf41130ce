#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "base/boot_io.h"
#include "base/os/file_descriptor.h"
#include "simvm/nbd_client.h"
#include "simvm/options.h"

namespace qfence::simvm {

// A record of the lab's boot_load.py, on a little-endian machine.
struct BootRequest {
  std::uint32_t sector = 0;
  std::uint16_t sector_count = 0;
  std::uint8_t max_pending = 0;
  std::uint8_t type = 0;
};

struct BootTrace {
  std::vector<BootRequest> requests;
  // Each request stands for this many, in samples and under a throttle. Its latency is their sum.
  int stride = 1;
};

// Returns the content of the file `disk` in QFENCE_BOOT_LOAD_DIRECTORY; no request without it.
BootTrace read_boot_load(const std::string& disk);

// Replays the requests of a boot on a thread and a read-only connection of its own, so that it
// delays no freeze and overwrites no record: a write or a flush is sent as a read of its size. Like
// the supervisor of a QEMU guest, it reports samples, and obeys the daemon's BootOrder.
class BootPlayer {
 public:
  enum class Progress { kLoading, kWriting, kFinished };

  // The thread runs until the boot and its measurement have ended, so never destroy the player.
  BootPlayer(const Options& options, BootTrace trace, const BootOrder& order);

  void set_order(const BootOrder& order);
  // It is readable after each change of the progress, until the next take_progress().
  int get_descriptor() const { return progress_event_.get(); }
  Progress take_progress();

 private:
  void run_to_end();
  // Returns the time of the next sample, or of the end of the throttle.
  MonotonicTime report_sample_if_due(MonotonicTime now);
  // Returns the time at which the throttle permits another request.
  MonotonicTime send_due_requests(MonotonicTime now);
  void receive_reply();
  void set_progress(Progress progress);

  SocketAddress server_;
  std::string export_name_;
  std::vector<BootRequest> requests_;
  int stride_;
  std::mutex order_mutex_;
  BootOrder order_;
  FileDescriptor order_event_;
  std::atomic<Progress> progress_ = Progress::kLoading;
  FileDescriptor progress_event_;
  // Only the thread uses the further members.
  NbdClient client_;
  MonotonicTime start_time_;
  std::deque<MonotonicTime> send_times_;  // Of the pending requests, which complete in order.
  std::size_t completed_count_ = 0;
  MonotonicTime throttle_tick_time_;
  int throttle_tick_count_ = 0;  // The part of the next request that the throttle has permitted.
  BootIoSample sample_;
};

}  // namespace qfence::simvm
