#include "libvirt/devices/alias_monitor.h"

#include <algorithm>

#include "formats/domain_xml/disk_elements.h"
#include "libvirt/disks/alias_checker.h"
#include "libvirt/disks/template_check.h"

namespace qfence {
namespace {

constexpr Duration kAliasRetryInterval = 2s;
constexpr Duration kMaxJobReportDelay = 300ms;

Status check_new_images(const LibvirtDriverOptions& options,
                        const std::vector<WritableDisk>& images,
                        const std::set<std::string>& hot_plugged_identities) {
  QFENCE_RETURN_IF_ERROR(refresh_disk_list(options));
  Result<std::vector<ActiveDisk>> disks = read_listed_disks(options);
  QFENCE_RETURN_IF_ERROR(disks);
  std::erase_if(*disks, std::not_fn(&ActiveDisk::is_active));
  QFENCE_RETURN_IF_ERROR(AliasChecker(*disks, make_image_resolver(options)).check_images(images));
  // The base of each commit has an overlay, so each backup would open every VM's files.
  std::vector<WritableDisk> hot_plugs = images;
  std::erase_if(hot_plugs, [&](const WritableDisk& image) {
    return !hot_plugged_identities.contains(image.identity);
  });
  return check_template_writes(hot_plugs, *disks, options.pid_directory);
}

}  // namespace

AliasMonitor::AliasMonitor(const LibvirtDriverOptions& options, const std::string& stored_xml)
    : options_(options) {
  // The start has removed each <mirror>.
  for (WritableDisk& image : list_disk_images(stored_xml, options_.name, false)) {
    if (image.role == ImageRole::kSource || (image.is_secondary && image.is_written())) {
      images_.insert({std::move(image.identity), image.is_shareable});
    }
  }
  passed_images_ = images_;
}

bool AliasMonitor::can_continue_guest(MonotonicTime now) const {
  return has_passed() || (hot_plugged_images_.empty() && !has_conflict_ && now >= report_time_);
}

void AliasMonitor::set_devices(const std::string& devices, MonotonicTime now) {
  const std::set<WritableDisk> previous_images = std::exchange(images_, {});
  const std::set<std::string> previous_hot_plugs = std::exchange(hot_plugged_images_, {});
  const auto was_admitted = [&](const WritableDisk& image) {
    return previous_images.contains({image.identity, image.is_shareable}) &&
           !previous_hot_plugs.contains(image.identity);
  };
  const pugi::xml_document document = parse_xml(devices);
  for (const pugi::xml_node disk : list_disks(document)) {
    const std::vector<WritableDisk> chain = list_disk_images(
        "<domain><devices>" + format_node(disk) + "</devices></domain>", options_.name, false);
    for (const WritableDisk& image : chain) {
      if (!image.is_written()) {
        continue;
      }
      // A job's target needs no second check when it becomes the source.
      const WritableDisk source{image.identity, image.is_shareable};
      images_.insert(source);
      if (!source.is_resolvable()) {
        passed_images_.insert(source);
      } else if (!passed_images_.contains(source) && std::ranges::none_of(chain, was_admitted)) {
        hot_plugged_images_.insert(source.identity);
        unstored_hot_plugs_.insert(source.identity);
      }
    }
  }
  if (images_ != previous_images) {
    report_time_ = now + kMaxJobReportDelay;
  }
  std::erase_if(passed_images_,
                [&](const WritableDisk& image) { return !images_.contains(image); });
  retry_time_ = {};
  if (has_passed()) {
    problem_.clear();
    has_conflict_ = false;
  }
}

void AliasMonitor::handle_commit() {
  for (const WritableDisk& image : images_) {
    if (unstored_hot_plugs_.contains(image.identity)) {
      passed_images_.erase(image);
      hot_plugged_images_.insert(image.identity);
      checked_images_.clear();  // A pending check has begun too early.
      retry_time_ = {};
    }
  }
  unstored_hot_plugs_.clear();
}

MonotonicTime AliasMonitor::continue_check(MonotonicTime now) {
  if (const std::optional<Status> result = check_.take_result();
      result && checked_images_ == images_) {
    problem_ = *result ? "" : result->error().message;
    retry_time_ = now + kAliasRetryInterval;
    if (*result) {
      passed_images_ = images_;
      hot_plugged_images_.clear();
    }
    has_conflict_ = !*result && (has_conflict_ || result->error().code == ErrorCode::kConflict);
  }
  const MonotonicTime wakeup_time = now < report_time_ ? report_time_ : MonotonicTime::max();
  if (has_passed() || check_.is_pending()) {
    return wakeup_time;
  }
  if (now < retry_time_) {
    return std::min(retry_time_, wakeup_time);
  }
  checked_images_ = images_;
  std::vector<WritableDisk> new_images;
  std::ranges::set_difference(images_, passed_images_, std::back_inserter(new_images));
  check_.start([this, new_images, hot_plugs = hot_plugged_images_] {
    return check_new_images(options_, new_images, hot_plugs);
  });
  return wakeup_time;
}

}  // namespace qfence
