#pragma once

#include <set>
#include <string>

#include "formats/domain_xml/writable_disks.h"
#include "libvirt/libvirt_call.h"

namespace qfence {

// Runs an AliasChecker on each image that a hot-plug, snapshot or block job adds to a domain.
class AliasMonitor {
 public:
  // The start has checked the images of stored_xml.
  AliasMonitor(const LibvirtDriverOptions& options, const std::string& stored_xml);

  // `devices` is a result of extract_devices().
  void set_devices(const std::string& devices);
  // Repeats a failed check. Returns the latest time for the next call.
  MonotonicTime continue_check(MonotonicTime now);
  bool has_passed() const { return images_ == passed_images_; }
  // Empty unless the latest check has failed.
  const std::string& get_problem() const { return problem_; }

 private:
  const LibvirtDriverOptions& options_;
  std::set<WritableDisk> images_;
  std::set<WritableDisk> passed_images_;   // A subset of images_.
  std::set<WritableDisk> checked_images_;  // The value of images_ when check_ began.
  std::string problem_;
  MonotonicTime retry_time_;
  LibvirtCall check_;
};

}  // namespace qfence
