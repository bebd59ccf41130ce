#pragma once

#include "libvirt/devices/qemu_disks.h"
#include "libvirt/supervisor/cached_value.h"
#include "libvirt/supervisor/supervised_domain.h"

namespace qfence {

// Compares libvirt's view of the disks with QEMU's after each event that can separate the two: a
// restart of libvirtd, and a lost status write. Sets SupervisedDomain::get_disk_view().
class DiskVerifier {
 public:
  explicit DiskVerifier(SupervisedDomain& domain);

  // Call it after each change of the domain's status. Returns the latest time for the next call.
  MonotonicTime update(MonotonicTime now);
  // The status's live_xml, with the top images that QEMU has reported.
  std::string get_corrected_xml() const;
  // Whether a disk may have a top image that get_corrected_xml() does not name.
  bool may_have_unknown_image() const;
  // False if the status can lack a change, such as that a block job has become ready.
  bool is_status_trusted() const { return is_status_trusted_; }

  // Sets the VM's problem after a comparison. Its remedy is a restart, so call this only once the
  // cluster has stored the disks of get_corrected_xml().
  void report_problem();

 private:
  static constexpr const char* kRemedy =
      "; run `qfence vm restart` before any other change of its disks";

  // A reply of QEMU describes the status only if none of this has changed during the query.
  struct Observation {
    std::optional<pid_t> libvirtd;
    std::uint64_t lost_status_count = 0;
    std::string disk_signature;
    bool has_snapshot_job = false;

    bool operator==(const Observation&) const = default;
    bool has_switch() const;
  };

  Observation observe_domain();
  void watch_libvirtd();
  void handle_reply(const Status& result, MonotonicTime now);

  SupervisedDomain& domain_;
  CachedValue<std::string> disk_signature_;
  Observation observation_;
  bool is_status_trusted_ = true;  // Otherwise QEMU must confirm each change.
  bool is_confirmed_ = true;
  bool may_have_switched_ = false;  // Since QEMU's last confirmation.
  bool is_report_due_ = false;
  bool is_query_outdated_ = false;
  QemuDisks forgotten_disks_;
  QemuDisks reply_;  // Belongs to query_ while that is pending.
  MonotonicTime query_time_;
  LibvirtCall query_;
  LibvirtCall exit_watch_;
};

}  // namespace qfence
