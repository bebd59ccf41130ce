#pragma once

#include "libvirt/devices/switch_markers.h"
#include "libvirt/supervisor/libvirt_call.h"

namespace qfence {

// Keeps markers beside a running domain's images for as long as the cluster has not stored a switch
// or a new disk.
class MarkerWriter {
 public:
  // The cluster may have stored committed_xml or any devices since, but not yet `devices`.
  void handle_change(const std::string& committed_xml, const std::string& devices,
                     MonotonicTime now);
  // The cluster has stored the latest devices.
  void handle_commit();
  // Returns the latest time for the next call.
  MonotonicTime update(MonotonicTime now);

  // Whether a disk is about to switch, and a successor could not tell.
  bool has_unrecorded_switch() const { return has_unrecorded_switch_; }
  // Whether markers have stood in for the commit of a switch since the latest commit.
  bool has_marked_switch() const { return has_marked_switch_; }
  // Whether a marker beside a current image lists earlier devices, and is about to be replaced. It
  // would refuse the start of a definition that has the latest ones.
  bool has_obsolete_marker(MonotonicTime now) const { return now < replacement_deadline_; }

 private:
  std::string devices_;
  ImagePaths images_;  // Each one that a stored definition may name, or that may have a marker.
  ImagePaths marked_images_;  // Those that may have a marker.
  bool needs_markers_ = false;
  bool has_unrecorded_switch_ = false;
  bool has_marked_switch_ = false;
  bool is_cleanup_due_ = false;
  MonotonicTime write_time_ = MonotonicTime::max();
  MonotonicTime replacement_deadline_;  // The storage may hang.
  LibvirtCall writing_;
  LibvirtCall cleanup_;
};

}  // namespace qfence
