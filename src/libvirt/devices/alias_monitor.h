#pragma once

#include <set>
#include <string>

#include "formats/domain_xml/writable_disks.h"
#include "libvirt/supervisor/libvirt_call.h"

namespace qfence {

// Runs an AliasChecker on each image that a hot-plug, snapshot or block job adds to a domain.
class AliasMonitor {
 public:
  // The start has checked the images of stored_xml.
  AliasMonitor(const LibvirtDriverOptions& options, const std::string& stored_xml);

  // `devices` is a result of extract_devices().
  void set_devices(const std::string& devices, MonotonicTime now);
  // The cluster has stored those devices. Checks each hot-plugged image again: of two VMs that get
  // one disk at the same time, only a check after the commit is certain to see the other.
  void handle_commit();
  bool has_unchecked_hot_plug() const { return !hot_plugged_images_.empty(); }
  // Repeats a failed check. Returns the latest time for the next call.
  MonotonicTime continue_check(MonotonicTime now);
  // A hot-plugged disk must have passed. The check of a snapshot's or block job's image continues
  // in the background after a short delay, so that another VM's hung path stalls no backup.
  bool can_continue_guest(MonotonicTime now) const;
  bool has_conflict() const { return has_conflict_; }
  // Empty unless the latest check has failed.
  const std::string& get_problem() const { return problem_; }

 private:
  bool has_passed() const { return images_ == passed_images_; }

  const LibvirtDriverOptions& options_;
  std::set<WritableDisk> images_;
  std::set<WritableDisk> passed_images_;      // A subset of images_.
  std::set<WritableDisk> checked_images_;     // The value of images_ when check_ began.
  std::set<std::string> hot_plugged_images_;  // The identities of those that have not passed.
  std::set<std::string> unstored_hot_plugs_;  // Those that handle_commit() will check again.
  bool has_conflict_ = false;
  MonotonicTime report_time_;
  std::string problem_;
  MonotonicTime retry_time_;
  LibvirtCall check_;
};

}  // namespace qfence
