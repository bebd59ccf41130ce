#pragma once

#include <csignal>
#include <cstdint>

#include "simvm/nbd_client.h"
#include "simvm/options.h"

namespace qfence::simvm {

// The stand-in VM: opens its disk, boots, and writes until the process is killed.
class Guest {
 public:
  // Blocks SIGUSR1, SIGUSR2 and SIGPIPE in the calling thread.
  explicit Guest(Options options);

  [[noreturn]] void run_until_killed();

 private:
  void open_disk();
  // Returns false if the disk could not be reached, which the caller retries early.
  bool write_next_record();
  bool verify_disk();
  // Returns once `wakeup_time` has passed and the guest is not paused.
  void wait_until(MonotonicTime wakeup_time);
  void send_notification(char event) const;

  Options options_;
  std::string export_name_;
  sigset_t control_signals_{};
  NbdClient client_;
  bool is_paused_ = false;
  bool is_verified_ = false;  // The current connection has read the ring.
  std::uint64_t last_sequence_ = 0;
};

}  // namespace qfence::simvm
