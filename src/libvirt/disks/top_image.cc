#include "libvirt/disks/top_image.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <thread>
#include <unordered_set>

#include "base/time.h"
#include "formats/domain_xml/device_comparison.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "images/image_access.h"
#include "libvirt/disks/backing_chain.h"
#include "libvirt/disks/image_locks.h"

namespace qfence {
namespace {

// libvirt creates a job's image before it reports the job, so this host merely cannot see one that
// is missing. Only an image that an operator has announced may never have been created.
Status check_mirror(pugi::xml_node disk) {
  const pugi::xml_node mirror = disk.child("mirror");
  const std::string identity = identify_source(mirror.child("source"));
  if (identity.empty()) {
    return {};
  }
  if (is_expected_mirror(disk)) {
    const auto status = find_file_status(identity);
    QFENCE_RETURN_IF_ERROR(status);
    if (!*status) {
      return {};
    }
  }
  return make_disk_error(
      disk, fmt::format("its top image is uncertain: the VM stopped while it could switch from {} "
                        "to {}; make the current one the disk's source, without <backingStore>, "
                        "and run `qfence disk confirm`",
                        identify_source(disk.child("source")), identity));
}

Status check_overlays(pugi::xml_node disk, std::vector<std::string> abandoned_images) {
  const std::string source = identify_source(disk.child("source"));
  if (!source.starts_with('/')) {
    return {};
  }
  abandoned_images.push_back(read_scratch_record(source));
  std::unordered_set<std::string> skipped_paths;
  for (const std::filesystem::path image : abandoned_images) {
    const std::filesystem::path sibling =
        std::filesystem::path(source).replace_filename(image.filename());
    if (std::error_code error;
        sibling == image || (image.is_absolute() && std::filesystem::exists(sibling, error) &&
                             std::filesystem::equivalent(sibling, image, error))) {
      skipped_paths.insert(sibling);
    }
  }
  const Result<std::filesystem::path> overlay = find_newer_overlay(source, skipped_paths);
  QFENCE_RETURN_IF_ERROR(overlay);
  if (overlay->empty()) {
    return {};
  }
  return make_disk_error(
      disk, fmt::format("its top image is uncertain: {} is a newer overlay of {}; make it the "
                        "disk's source, with format qcow2 and without <backingStore>, or move it "
                        "to another directory if it is obsolete",
                        overlay->string(), source));
}

}  // namespace

Status check_top_images(const std::string& stored_xml, Epoch epoch,
                        const std::vector<std::string>& abandoned_images) {
  const std::string xml = remove_unready_mirrors(stored_xml, epoch);
  const pugi::xml_document document = parse_xml(xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    if (is_writable(disk) && !disk.child("transient")) {
      QFENCE_RETURN_IF_ERROR(check_mirror(disk));
      QFENCE_RETURN_IF_ERROR(check_overlays(disk, abandoned_images));
      QFENCE_RETURN_IF_ERROR(check_backing_stores(disk));
    }
  }
  return check_switch_markers(xml, epoch);
}

void touch_top_images(const ImagePaths& images) {
  // File times advance in ticks of up to 10 ms, and an overlay of the same age counts as newer.
  std::this_thread::sleep_for(20ms);
  for (const std::string& image : images) {
    call_with_owner_fallback(image,
                             [&] { return ::utimensat(AT_FDCWD, image.c_str(), nullptr, 0) == 0; });
  }
}

void remove_transient_overlays(const std::string& launch_xml) {
  for (const std::string& path : list_transient_overlays(launch_xml)) {
    call_with_owner_fallback(path, [&] { return ::unlink(path.c_str()) == 0; });
  }
}

}  // namespace qfence
