#pragma once

#include <future>
#include <mutex>

#include "base/os/task_queue.h"
#include "core/guest/disk_operation_machine.h"
#include "libvirt/options.h"
#include "libvirt/proxy/cpu_property_files.h"
#include "libvirt/proxy/monitor_socket.h"
#include "libvirt/proxy/qmp_socket.h"

namespace qfence {

// Runs a DiskOperationMachine between libvirtd and QEMU, on a thread that never blocks and lasts as
// long as the process. Each change of its status raises kWakeupSignal. Thread-safe.
//
// libvirtd kills a QEMU whose monitor connection ends, so the process must not exit while
// is_in_use(), unless its guest is to end too.
class QmpProxy {
 public:
  // Blocks a signal, so construct it before starting a thread. `options` must outlive it.
  explicit QmpProxy(const LibvirtDriverOptions& options);

  // Takes over the monitor of the QEMU that libvirtd starts next for this VM, before it connects.
  // After a failure, libvirtd connects to QEMU itself.
  void intercept_next_start();
  // Takes over the monitor of a running QEMU, unless it has. libvirtd must then restart.
  Status intercept_process(pid_t pid);
  // Gives the monitor back, which takes effect once libvirtd restarts.
  Status restore_monitor();
  bool is_in_use() const { return is_in_use_; }

  std::shared_ptr<const DiskOperationStatus> get_status() const;
  void post_input(std::function<void(DiskOperationMachine&)> input);
  // See DiskOperationMachine::lock_disks().
  bool lock_disks(std::uint64_t sequence);
  // Returns the value of QEMU's reply, and blocks until then. The command neither waits for one
  // that the machine holds, nor needs libvirtd. Precondition: get_status()->has_connected.
  Result<QmpValue> execute_command(const std::string& name, const QmpValue& arguments);

 private:
  template <typename Value>
  Value call_on_thread(const std::function<Value()>& function);
  [[noreturn]] void run_loop();
  Status replace_socket(pid_t pid);
  void handle_lease_break();
  void accept_client();
  void receive_from_client();
  void receive_from_qemu();
  void publish_status();

  const LibvirtDriverOptions& options_;
  FileDescriptor lease_signals_;
  TaskQueue tasks_;
  mutable std::mutex mutex_;
  std::shared_ptr<const DiskOperationStatus> status_;  // Guarded by mutex_.
  std::atomic<bool> is_in_use_ = false;
  // The rest belongs to the thread.
  CpuPropertyFiles cpu_properties_{options_.lock_directory};
  DiskOperationMachine machine_{cpu_properties_};
  FileDescriptor lease_;
  std::optional<MonitorSocket> monitor_;
  bool is_restored_ = false;
  QmpSocket client_;
  QmpSocket qemu_;
};

}  // namespace qfence
