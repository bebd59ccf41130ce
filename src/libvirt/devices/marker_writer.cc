#include "libvirt/devices/marker_writer.h"

#include "formats/domain_xml/device_comparison.h"
#include "formats/domain_xml/disk_elements.h"
#include "libvirt/disks/top_image.h"

namespace qfence {
namespace {

bool has_mirror(const std::string& devices) { return devices.find("<mirror") != std::string::npos; }

// Whether `devices` has a writable image that no disk or <mirror> of committed_xml accounts for.
bool has_unannounced_image(const std::string& committed_xml, const std::string& devices) {
  const pugi::xml_document committed = parse_xml(committed_xml);
  const pugi::xml_document live = parse_xml(devices);
  const std::string vm_name = live.child("domain").child_value("name");
  return std::ranges::any_of(
      compare_devices(committed, live, DeviceRules::kCurrent), [&](const DeviceChange& change) {
        const bool is_announced =
            change.stored && is_writable(change.stored) &&
            (change.stored.child("mirror") || has_same_source(change.stored, change.live, vm_name));
        return change.key.starts_with("disk") && change.live && is_writable(change.live) &&
               !is_announced;
      });
}

}  // namespace

void MarkerWriter::handle_change(const std::string& committed_xml, const std::string& devices,
                                 MonotonicTime now) {
  // A commit normally takes a tenth of this, so markers are rarely written.
  constexpr Duration kMarkerDelay = 200ms;
  constexpr Duration kReplacementTimeout = 2s;
  images_.merge(list_exclusive_images(committed_xml));
  // A disk that was merely attached may belong to another VM, whose start a marker would block.
  if (has_mirror(devices) || has_mirror(devices_)) {
    images_.merge(list_exclusive_images(devices));
  }
  // A paused guest's snapshot can switch and end within one stop of QEMU, and a successor would
  // still trust the previous devices.
  has_unrecorded_switch_ |= devices_.find(kUnreadyEpochAttribute) != std::string::npos;
  devices_ = devices;
  is_cleanup_due_ = false;
  has_unrecorded_switch_ |= has_mirror(devices);
  needs_markers_ |= has_unrecorded_switch_ || has_unannounced_image(committed_xml, devices);
  if (needs_markers_) {
    write_time_ = now + kMarkerDelay;
  }
  if (std::ranges::any_of(list_exclusive_images(devices), [&](const std::string& image) {
        return marked_images_.contains(image);
      })) {
    write_time_ = now;
    replacement_deadline_ = now + kReplacementTimeout;
  }
}

void MarkerWriter::handle_commit() {
  is_cleanup_due_ = !images_.empty() || needs_markers_;
  has_unrecorded_switch_ = false;
  has_marked_switch_ = false;
  write_time_ = MonotonicTime::max();
}

MonotonicTime MarkerWriter::update(MonotonicTime now) {
  if (cleanup_.take_result()) {
    marked_images_.clear();
  }
  if (const std::optional<Status> result = writing_.take_result();
      result && write_time_ == MonotonicTime::max()) {
    has_unrecorded_switch_ &= !*result;
    replacement_deadline_ = {};
    return now;  // The caller may have withheld its report.
  }
  if (writing_.is_pending() || cleanup_.is_pending()) {
    return has_obsolete_marker(now) ? replacement_deadline_ : MonotonicTime::max();
  }
  if (now >= write_time_) {
    write_time_ = MonotonicTime::max();
    has_marked_switch_ |= has_unrecorded_switch_;
    marked_images_.insert(images_.begin(), images_.end());
    writing_.start(std::bind_front(write_switch_markers, images_, devices_));
  } else if (std::exchange(is_cleanup_due_, false)) {
    needs_markers_ = false;
    cleanup_.start([images = std::exchange(images_, {}), devices = devices_] {
      remove_switch_markers(images);
      if (!has_mirror(devices)) {
        touch_top_images(list_exclusive_images(devices));
      }
      return Status();
    });
  }
  return write_time_;
}

}  // namespace qfence
