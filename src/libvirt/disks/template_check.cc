#include "libvirt/disks/template_check.h"

#include "images/image_owner.h"
#include "images/pool_volumes.h"
#include "libvirt/disks/alias_checker.h"
#include "libvirt/disks/backing_chain.h"

namespace qfence {

Status check_template_writes(const std::vector<WritableDisk>& images,
                             const std::vector<ActiveDisk>& foreign_disks,
                             const std::filesystem::path& pid_directory) {
  // Returns an empty string for a network disk or a block device, whose open can hang.
  const auto find_file = [&](const WritableDisk& disk) {
    const std::string path =
        disk.is_volume() ? derive_volume_path(pid_directory, disk.identity) : disk.identity;
    return path.starts_with('/') && !path.starts_with("/dev/") ? path : "";
  };
  for (const WritableDisk& image : images) {
    const std::string base = image.is_written() ? find_file(image) : "";
    if (base.empty() || !read_image_owner(base).value_or(ImageOwner()).is_backing) {
      continue;
    }
    for (const ActiveDisk& foreign : foreign_disks) {
      const std::string overlay = find_file(foreign.disk);
      const Result<bool> is_clone = overlay.empty() ? false : has_backing_file(overlay, base);
      QFENCE_RETURN_IF_ERROR(is_clone);
      if (*is_clone) {
        return make_overlap_error(image, {foreign.vm_name, {base, false, ImageRole::kBacking}});
      }
    }
  }
  return {};
}

}  // namespace qfence
