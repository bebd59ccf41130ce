#include "libvirt/alias_monitor.h"

#include <algorithm>

#include "libvirt/alias_checker.h"

namespace qfence {
namespace {

constexpr Duration kAliasRetryInterval = 2s;

Status check_new_images(const LibvirtDriverOptions& options,
                        const std::vector<WritableDisk>& images) {
  std::filesystem::path path = options.lock_directory.parent_path() / kCurrentDisksFileName;
  // A daemon of version 0.5.0 writes only the list for a start.
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    path = options.active_disks_path;
  }
  return read_foreign_disks(path, options.name).and_then([&](std::vector<ActiveDisk> disks) {
    return AliasChecker(std::move(disks), make_image_resolver(options.uri)).check_images(images);
  });
}

}  // namespace

AliasMonitor::AliasMonitor(const LibvirtDriverOptions& options, const std::string& stored_xml)
    : options_(options) {
  set_devices(stored_xml);
  passed_images_ = images_;
  // The start has removed each <mirror>.
  std::erase_if(passed_images_,
                [](const WritableDisk& image) { return image.role != ImageRole::kSource; });
  images_ = passed_images_;
}

void AliasMonitor::set_devices(const std::string& devices) {
  images_.clear();
  for (WritableDisk& image : list_disk_images(devices, options_.name, false)) {
    if (image.is_written() && (image.is_path() || image.is_volume())) {
      images_.insert(std::move(image));
    }
  }
  std::erase_if(passed_images_,
                [&](const WritableDisk& image) { return !images_.contains(image); });
  retry_time_ = {};
  if (has_passed()) {
    problem_.clear();
  }
}

MonotonicTime AliasMonitor::continue_check(MonotonicTime now) {
  if (const std::optional<Status> result = check_.take_result();
      result && checked_images_ == images_) {
    problem_ = *result ? "" : result->error().message;
    retry_time_ = now + kAliasRetryInterval;
    if (*result) {
      passed_images_ = images_;
    }
  }
  if (has_passed() || check_.is_pending()) {
    return MonotonicTime::max();
  }
  if (now < retry_time_) {
    return retry_time_;
  }
  checked_images_ = images_;
  std::vector<WritableDisk> new_images;
  std::ranges::set_difference(images_, passed_images_, std::back_inserter(new_images));
  check_.start([this, new_images] { return check_new_images(options_, new_images); });
  return MonotonicTime::max();
}

}  // namespace qfence
