#pragma once

// libvirtd saves a domain's status before a snapshot or a block job can switch a disk, and right
// after a hot-plug. It writes NAME.xml.new and renames it. A file lease on that name blocks it
// until QEMU is stopped, so the caller reads each status before QEMU executes again
// (journal/following-the-domain.md).

#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

class StatusGate {
 public:
  explicit StatusGate(SupervisedDomain& domain);

  // Stops QEMU and lets libvirtd write, if it waits. Reloads the domain's status after the write.
  // Call it after each kWakeupSignal, and after each change that StatusWatch reports.
  void admit_write(MonotonicTime now);
  // Continues QEMU, unless must_stop or libvirtd still writes. Returns the time of the next call.
  MonotonicTime continue_qemu(bool must_stop, MonotonicTime now);
  // Several writes count as one if QEMU stays stopped between them.
  std::uint64_t get_write_count() const { return write_count_; }
  // False while libvirtd can write the status under an executing QEMU.
  bool is_effective() const { return lease_.is_open() || write_; }

 private:
  struct Write {
    MonotonicTime start_time;
    std::optional<pid_t> writer;
    std::string status_version;  // Of the status that it replaces.
  };

  void begin_write(MonotonicTime now);
  std::string read_status_version() const;
  bool is_writer_alive(MonotonicTime now) const;
  bool acquire_lease_unless_written(MonotonicTime now);
  void stop_qemu(MonotonicTime now);

  SupervisedDomain& domain_;
  std::filesystem::path path_;
  FileDescriptor& lease_ = domain_.get_status_lease();
  // No lease blocks the write that follows this one, so QEMU stays stopped for as long as it hangs.
  std::optional<Write> write_;
  std::uint64_t write_count_ = 0;
  MonotonicTime cleanup_deadline_;  // Until then, one unlink() belongs to the completed write.
  MonotonicTime stop_time_;
  bool has_stopped_qemu_ = false;  // False also if the watchdog's SIGSTOP came first.
};

}  // namespace qfence
