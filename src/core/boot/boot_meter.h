#pragma once

#include "base/boot_io.h"
#include "core/boot/boot_load.h"

namespace qfence {

// On a host: derives the load of one boot from its driver's samples, and decides when its I/O has
// subsided.
class BootMeter {
 public:
  // Ignores a sample that is not newer than the previous one.
  void handle_sample(const BootIoSample& sample);

  // Without the id of the VM and remaining_time.
  const BootLoad& get_load() const { return load_; }
  // Whether it has read enough to count as a boot, and has not ended.
  bool is_booting() const;
  // Once true, it stays true.
  bool has_ended() const { return has_ended_; }
  Duration get_sample_interval(bool is_throttled) const;

 private:
  BootIoSample sample_;
  BootLoad load_;
  Duration idle_time_{};       // Since the latest busy sample.
  Duration busy_time_{};       // Without a throttle.
  Duration free_time_{};       // Without a throttle, busy or not.
  Duration throttled_time_{};  // Since the first write.
  bool was_throttled_ = false;
  bool has_ended_ = false;
};

}  // namespace qfence
