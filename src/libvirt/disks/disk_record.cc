#include "libvirt/disks/disk_record.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>

#include "base/integer_parser.h"
#include "base/os/files.h"
#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/writable_disks.h"
#include "formats/nbd/epoch_generation.h"
#include "images/image_owner.h"
#include "libvirt/devices/switch_markers.h"

namespace qfence {
namespace {

constexpr std::string_view kPendingPrefix = "pending definition ";

std::vector<pugi::xml_node> list_recorded_disks(const pugi::xml_document& document) {
  std::vector<pugi::xml_node> disks = list_disks(document);
  std::erase_if(disks,
                [](pugi::xml_node disk) { return !is_writable(disk) || disk.child("transient"); });
  return disks;
}

// The top image of each disk, and each image to which a block job may switch it.
std::set<std::string> collect_top_images(const pugi::xml_document& document,
                                         const std::string& vm_name) {
  std::set<std::string> images;
  for (const pugi::xml_node disk : list_recorded_disks(document)) {
    // A start adds the owner and the server to an export of the block service.
    images.insert(is_nbd_disk(disk) ? "nbd:" + get_nbd_disk_name(disk, vm_name)
                                    : identify_source(disk.child("source")));
    images.insert(identify_source(disk.child("mirror").child("source")));
  }
  images.erase("");
  return images;
}

// Returns an empty path unless the disk is a regular file.
std::filesystem::path get_record_path(pugi::xml_node disk, const std::string& vm_name) {
  const std::filesystem::path image = identify_source(disk.child("source"));
  std::error_code error;
  return image.is_absolute() && std::filesystem::is_regular_file(image, error)
             ? image.parent_path() / ".qfence-disks" / vm_name
             : std::filesystem::path();
}

// A commit leaves the overlay's file, and the guest then writes the backing file.
Status check_backing_times(pugi::xml_node disk) {
  const std::string source = identify_source(disk.child("source"));
  std::error_code error;
  for (pugi::xml_node layer = disk.child("backingStore"); layer;
       layer = layer.child("backingStore")) {
    if (const std::string backing = identify_source(layer.child("source"));
        std::filesystem::is_regular_file(backing, error) &&
        std::filesystem::last_write_time(backing, error) >
            std::filesystem::last_write_time(source, error)) {
      return make_disk_error(
          disk, fmt::format("its top image is uncertain: the backing file {0} is newer than {1}; "
                            "make it the disk's source after a commit, or else run `touch {1}`",
                            backing, source));
    }
  }
  return {};
}

// Its file has the epoch on the first line, and an image on each further one. A record without
// images is obsolete: the disks have changed, and its replacement failed. A last line with
// kPendingPrefix has pending_digest.
struct DiskRecord {
  std::uint64_t epoch = 0;
  std::set<std::string> images;
  std::string pending_digest;  // The value of guest_attribute::kPendingImages.

  bool has_generation_of(Epoch other) const {
    return nbd::get_generation(epoch) == nbd::get_generation(other.get_value());
  }
};

Result<DiskRecord> read_disk_record(const std::filesystem::path& path) {
  constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 20U;
  return read_file(path, kMaxRecordBytes).map([](const std::string& text) {
    std::istringstream lines(text);
    std::string line;
    std::getline(lines, line);
    DiskRecord record{.epoch = parse_unsigned(line).value_or(0)};
    while (std::getline(lines, line)) {
      if (line.starts_with(kPendingPrefix)) {
        record.pending_digest = line.substr(kPendingPrefix.size());
      } else {
        record.images.insert(line);
      }
    }
    return record;
  });
}

Status write_disk_record(const std::filesystem::path& path, const std::set<std::string>& images,
                         Epoch epoch, const std::string& pending_digest) {
  const Result<DiskRecord> record = read_disk_record(path);
  const bool is_own_record = record && record->has_generation_of(epoch);
  if (is_own_record && record->images == images && record->pending_digest == pending_digest) {
    return {};
  }
  QFENCE_RETURN_IF_ERROR(create_durable_directory(path.parent_path()));
  std::vector<std::string> lines(images.begin(), images.end());
  if (!pending_digest.empty()) {
    lines.push_back(std::string(kPendingPrefix) + pending_digest);
  }
  Status status =
      write_file_atomically(path, fmt::format("{}\n{}", epoch, fmt::join(lines, "\n")), 0644);
  if (!status && is_own_record) {
    std::error_code error;  // A truncation also works on a full file system.
    std::filesystem::resize_file(path, fmt::formatted_size("{}\n", record->epoch), error);
  }
  return status;
}

// An adoption replaces its own record too, because the hook takes an old epoch for a removed VM's.
Status update_image_owners(const std::string& xml, const std::string& previous_xml,
                           const ImageOwner& owner, bool is_adoption) {
  const std::vector<WritableDisk> images = list_disk_images(xml, owner.vm_name, false);
  const std::vector<WritableDisk> previous_images =
      list_disk_images(previous_xml, owner.vm_name, false);
  std::error_code error;
  for (const std::string& image : list_exclusive_images(previous_xml)) {
    if (std::ranges::count(images, image, &WritableDisk::identity) == 0 &&
        read_image_owner(image).value_or(ImageOwner()).vm_name == owner.vm_name) {
      std::filesystem::remove(get_owner_record_path(image), error);
    }
  }
  Status result;
  for (const WritableDisk& image : images) {
    const bool is_backing = image.role == ImageRole::kBacking;
    if (!(is_backing || image.is_top_image()) || image.is_shareable || !image.is_path() ||
        !std::filesystem::is_regular_file(image.identity, error)) {
      continue;
    }
    const std::optional<ImageOwner> record = read_image_owner(image.identity);
    if (is_backing && !record) {
      // A template's directory can be read-only.
      std::ignore = write_image_owner(image.identity, {owner.vm_name, owner.epoch, true});
      continue;
    }
    // The check of a hot-plug needs that record (template_check.h). The next start replaces it.
    if (record && record->is_backing &&
        std::ranges::count(previous_images, image.identity, &WritableDisk::identity) == 0) {
      continue;
    }
    const ImageOwner recorded = record.value_or(ImageOwner{.is_backing = true});
    const bool is_own_record =
        recorded.vm_name == owner.vm_name &&
        (is_adoption ? recorded.epoch == owner.epoch
                     : DiskRecord{recorded.epoch.get_value()}.has_generation_of(owner.epoch));
    // Of a template's clones, only the first one replaces its writer's record.
    if (recorded.is_backing != is_backing || !(is_backing || is_own_record)) {
      const Status status =
          write_image_owner(image.identity, {owner.vm_name, owner.epoch, is_backing});
      result = status ? result : status;
    }
  }
  return result;
}

Status check_image_owner(pugi::xml_node disk, const std::string& vm_name, Epoch epoch) {
  const std::string image = identify_source(disk.child("source"));
  if (const std::optional<ImageOwner> owner = read_image_owner(image);
      owner && owner->vm_name != vm_name && !disk.child("shareable") &&
      !DiskRecord{owner->epoch.get_value()}.has_generation_of(epoch)) {
    return make_disk_error(
        disk, fmt::format("its owner is uncertain: before the restore, VM {} {} {}; "
                          "remove the disk from this VM, or delete {}",
                          owner->vm_name, owner->is_backing ? "had an overlay on" : "last wrote",
                          image, get_owner_record_path(image).string()));
  }
  return {};
}

Status check_record(pugi::xml_node disk, const std::filesystem::path& path,
                    const std::set<std::string>& stored_images, const std::string& stored_digest,
                    Epoch epoch) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    // The VM has never run, or only under a release up to 0.5.0.
    QFENCE_RETURN_IF_ERROR(check_image_owner(disk, path.filename(), epoch));
    return check_backing_times(disk);
  }
  const Result<DiskRecord> record = read_disk_record(path);
  QFENCE_RETURN_IF_ERROR(record);
  if (record->has_generation_of(epoch)) {
    return {};  // This cluster wrote it, so its definition is at least as new.
  }
  if (record->images.empty()) {
    return make_disk_error(
        disk,
        fmt::format(
            "its top image is uncertain: before the restore, the VM's disks were all detached, or "
            "their change could not be recorded; correct its disks, and delete {}",
            path.string()));
  }
  QFENCE_RETURN_IF_ERROR(check_image_owner(disk, path.filename(), epoch));
  for (const std::string& image : record->images) {
    // The replaced cluster would have started its pending definition too.
    if (!stored_images.contains(image) && stored_digest != record->pending_digest) {
      return make_disk_error(
          disk, fmt::format("its top image is uncertain: before the restore, the VM last wrote {}, "
                            "which the backup lacks; give it the disks that {} lists, or delete "
                            "that file",
                            image, path.string()));
    }
  }
  if (record->epoch > epoch.get_value()) {
    return make_disk_error(
        disk, fmt::format("an earlier restore had a later clock, and ran the VM at epoch {}; write "
                          "that number to the file {} beside the backup, and restore again",
                          record->epoch, nbd::kEpochFloorFileName));
  }
  return {};
}

class DiskRecorder : public SupervisorModule {
 public:
  explicit DiskRecorder(SupervisedDomain& domain)
      : domain_(domain), recorded_xml_(domain.get_stored_xml()) {}

  MonotonicTime update(MonotonicTime now) override {
    constexpr Duration kWriteRetryInterval = 10s;
    constexpr int kMaxAttemptCount = 6;  // The directory may be closed to root.
    if (const std::optional<Status> result = writing_.take_result(); result && *result) {
      recorded_xml_ = observed_xml_;
    } else if (result && ++failure_count_ < kMaxAttemptCount) {
      retry_time_ = now + kWriteRetryInterval;
    }
    // A migration's target is paused until it owns the disks.
    const DomainStatus& status = domain_.get_status();
    if (writing_.is_pending() || status.state != "running" || status.live_xml.empty()) {
      return MonotonicTime::max();
    }
    if (const std::string digest = domain_.get_control().get_directives().pending_images();
        std::exchange(pending_digest_, digest) != digest) {
      retry_time_ = now;
    }
    if (status.live_xml != observed_xml_ || now >= retry_time_) {
      observed_xml_ = status.live_xml;
      const LibvirtDriverOptions& options = domain_.get_options();
      std::set<std::string> images = collect_top_images(parse_xml(observed_xml_), options.name);
      if (images != images_ || now >= retry_time_) {
        failure_count_ = images == images_ ? failure_count_ : 0;
        images_ = std::move(images);
        retry_time_ = MonotonicTime::max();
        writing_.start(std::bind_front(write_disk_records, observed_xml_, recorded_xml_,
                                       options.name, options.owner.epoch,
                                       DiskRecordOptions{pending_digest_, options.is_adoption}));
      }
    }
    return retry_time_;
  }

 private:
  SupervisedDomain& domain_;
  std::string recorded_xml_;  // Of the latest successful write.
  std::string observed_xml_;
  std::set<std::string> images_;  // Of observed_xml_.
  std::string pending_digest_;
  MonotonicTime retry_time_ = MonotonicTime::max();
  int failure_count_ = 0;
  LibvirtCall writing_;
};

}  // namespace

Status write_disk_records(const std::string& xml, const std::string& previous_xml,
                          const std::string& vm_name, Epoch epoch,
                          const DiskRecordOptions& options) {
  const pugi::xml_document current = parse_xml(xml);
  const pugi::xml_document previous = parse_xml(previous_xml);
  const std::set<std::string> images = collect_top_images(current, vm_name);
  std::set<std::filesystem::path> current_paths;
  for (const pugi::xml_node disk : list_recorded_disks(current)) {
    current_paths.insert(get_record_path(disk, vm_name));
  }
  std::set<std::filesystem::path> written_paths;
  Status result;
  // The previous directories come first, because an obsolete backup leads to them.
  for (const pugi::xml_document* document : {&previous, &current}) {
    for (const pugi::xml_node disk : list_recorded_disks(*document)) {
      if (const auto path = get_record_path(disk, vm_name);
          !path.empty() && written_paths.insert(path).second) {
        // pending_digest can predate the switch, and no later write reaches a previous directory.
        const Status status = write_disk_record(
            path, images, epoch, current_paths.contains(path) ? options.pending_digest : "");
        result = status ? result : status;
      }
    }
  }
  const Status status =
      update_image_owners(xml, previous_xml, {vm_name, epoch}, options.is_adoption);
  return status ? result : status;
}

Status check_disk_records(const std::string& stored_xml, const std::string& vm_name, Epoch epoch) {
  if (nbd::get_generation(epoch.get_value()) == 0) {
    return {};
  }
  const pugi::xml_document document = parse_xml(stored_xml);
  const std::set<std::string> images = collect_top_images(document, vm_name);
  for (const pugi::xml_node disk : list_recorded_disks(document)) {
    if (const auto path = get_record_path(disk, vm_name); !path.empty()) {
      QFENCE_RETURN_IF_ERROR(
          check_record(disk, path, images, compute_image_digest(stored_xml, vm_name), epoch));
    }
  }
  return {};
}

std::unique_ptr<SupervisorModule> make_disk_recorder(SupervisedDomain& domain) {
  return std::make_unique<DiskRecorder>(domain);
}

}  // namespace qfence
