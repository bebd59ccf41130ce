#pragma once

// libvirtd connects to the monitor of a running QEMU only when it starts, which stops no guest. So
// an adoption restarts it to insert the proxy, and a release to remove it.

#include <optional>

#include "libvirt/supervisor/libvirt_call.h"

namespace qfence {

// No supervisor of this host restarts libvirtd while the result is open. Waits for a restart.
Result<FileDescriptor> prevent_libvirtd_restart(const std::filesystem::path& lock_directory);

// Replaces the libvirtd that runs at its construction, once that interrupts no start and no job.
class LibvirtdRestart {
 public:
  explicit LibvirtdRestart(const LibvirtDriverOptions& options);

  // Returns the latest time for the next call.
  MonotonicTime update(MonotonicTime now);
  // Whether a restart is waiting for the next libvirtd.
  bool is_in_progress() const { return call_.is_pending(); }
  // Why the latest attempt has failed, or an empty string.
  const std::string& get_blocker() const { return blocker_; }

 private:
  const LibvirtDriverOptions& options_;
  std::optional<pid_t> old_pid_;
  std::string blocker_;
  MonotonicTime attempt_time_;
  LibvirtCall call_;
};

}  // namespace qfence
