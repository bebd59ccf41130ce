#pragma once

#include "base/ids.h"
#include "core/guest/disk_operation_machine.h"

namespace qfence {

// What a DiskOperationMachine's operation needs next.
enum class CommitVerdict {
  kWait,
  kCommitted,  // Call handle_commit().
  kReveal,     // Call reveal_switch().
  // Nobody can describe the new disk. The guest has not executed since the switch, so it can
  // restart on the committed disks.
  kForgotten,
};

// Derives SupervisorStatus.devices from libvirt's XML and QEMU's chains, and tells when the VM's
// committed definition has those devices. Performs no I/O.
class DeviceReporter {
 public:
  // stored_xml is the VM's libvirt_xml when the instance with `epoch` was admitted.
  DeviceReporter(std::string stored_xml, Epoch epoch)
      : committed_xml_(std::move(stored_xml)), epoch_(epoch) {}

  // Returns the running domain's actual XML, if that may have changed. `proxy` must be at least as
  // recent as live_xml.
  std::optional<std::string> observe_domain(const std::string& live_xml,
                                            const DiskOperationStatus& proxy);
  // Takes SupervisorDirectives.stored_device_sequence. Returns whether that completes a commit.
  bool handle_acknowledgement(std::uint64_t stored_sequence);

  // For the operation that observe_domain() saw last.
  CommitVerdict get_verdict() const;
  // 0 until the devices have differed from the definition, before which they need no report.
  std::uint64_t get_sequence() const { return sequence_; }
  const std::string& get_devices() const { return devices_; }
  bool is_committed() const { return is_committed_; }
  // Whether libvirt names other images than QEMU uses.
  bool is_libvirt_outdated() const { return is_libvirt_outdated_; }
  // The VM's libvirt_xml, as far as its devices are concerned.
  const std::string& get_committed_xml() const { return committed_xml_; }

 private:
  void set_devices(std::string devices);

  std::string committed_xml_;
  Epoch epoch_;
  std::size_t live_xml_hash_ = 0;
  DiskOperationStatus proxy_;
  bool is_described_ = false;  // devices_ has the chains that QEMU reported last.
  bool is_libvirt_outdated_ = false;
  std::string devices_;
  std::uint64_t sequence_ = 0;
  bool is_committed_ = true;
};

}  // namespace qfence
