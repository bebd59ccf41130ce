#include "libvirt/devices/switch_markers.h"

#include <unistd.h>

#include <climits>

#include "base/os/files.h"
#include "base/text.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/writable_disks.h"
#include "images/image_access.h"
#include "libvirt/disks/top_image.h"

namespace qfence {
namespace {

constexpr const char* kSwitchMarkerSuffix = ".qfence-switch";
constexpr const char* kScratchRecordSuffix = ".qfence-scratch";

}  // namespace

ImagePaths list_exclusive_images(const std::string& xml) {
  ImagePaths images;
  for (const WritableDisk& disk : list_writable_disks(xml, "", false)) {
    if (disk.is_path() && !disk.is_shareable) {
      images.insert(disk.identity);
    }
  }
  return images;
}

std::string read_scratch_record(const std::string& image) {
  Result<std::string> text;
  call_with_owner_fallback(image, [&] {
    return (text = read_file(image + kScratchRecordSuffix, PATH_MAX)).has_value();
  });
  return text.value_or("");
}

void remove_switch_markers(const ImagePaths& images) {
  for (const std::string& image : images) {
    ::unlink((image + kSwitchMarkerSuffix).c_str());
    if (!read_scratch_record(image).empty()) {
      touch_top_images({image});
      call_with_owner_fallback(
          image, [&] { return ::unlink((image + kScratchRecordSuffix).c_str()) == 0; });
    }
  }
}

Status check_switch_markers(const std::string& stored_xml, Epoch epoch) {
  constexpr std::size_t kMaxMarkerBytes = std::size_t{1} << 20U;
  for (const std::string& image : list_exclusive_images(stored_xml)) {
    const std::string path = image + kSwitchMarkerSuffix;
    const auto status = find_file_status(path);
    QFENCE_RETURN_IF_ERROR(status);
    if (!*status) {
      continue;
    }
    const std::string devices =
        remove_unready_mirrors(read_file(path, kMaxMarkerBytes).value_or(""), epoch);
    if (const std::vector<std::string> disks = list_changed_disks(stored_xml, devices);
        !disks.empty() || devices.empty()) {
      return make_error(ErrorCode::kConflict,
                        "its top image is uncertain: a snapshot, block job or hot-plug of {} was "
                        "not stored; put its new image in libvirt_xml, without <backingStore>, and "
                        "delete {}, which lists the last known disks",
                        format_names(disks), path);
    }
  }
  return {};
}

}  // namespace qfence
