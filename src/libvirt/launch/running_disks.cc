#include "libvirt/launch/running_disks.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "formats/domain_xml/disk_elements.h"
#include "libvirt/launch/native_io.h"

namespace qfence {
namespace {

// QEMU's own network drivers keep nothing after its exit.
bool has_foreign_modes(pugi::xml_node disk) {
  return is_writable(disk) && !disk.child("source").attribute("protocol") &&
         !identify_source(disk.child("source")).empty() &&
         get_attribute(disk.child("driver"), "io") != "native";
}

// A kill ends a thread's wait for a write to a network file system, but not the write. On NFSv4
// it also releases the image's lock, so the server then accepts that write at any time.
bool can_write_outlive_thread(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return false;
  }
  const std::string device = fmt::format(" {}:{} /", major(status.st_dev), minor(status.st_dev));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    const auto contains = [&](std::string_view text) {
      return line.find(text) != std::string::npos;
    };
    if (contains(device)) {
      return contains(" - nfs ") || contains(" - cifs ") || contains(" - smb3 ") ||
             contains(" - ceph ") || contains(" - nfs4 ");
    }
  }
  return false;
}

Status change_disk_modes(const QmpFunction& execute, pugi::xml_node disk) {
  // With cache='unsafe' a reopening would not flush the pages that are already dirty.
  if (get_attribute(disk.child("driver"), "io") == "io_uring" ||
      get_attribute(disk.child("driver"), "cache") == "unsafe") {
    return make_error(ErrorCode::kConflict, "a running QEMU cannot leave that mode");
  }
  if (can_write_outlive_thread(get_source_path(disk.child("source")))) {
    return enable_native_io(execute, disk);
  }
  if (!has_direct_io(disk)) {
    QFENCE_RETURN_IF_ERROR(
        execute("blockdev-reopen",
                {{"options", nlohmann::json::array({make_storage_node_options(disk)})}}));
  }
  return {};
}

Status secure_disk(const QmpFunction& execute, pugi::xml_node disk) {
  const Status status = change_disk_modes(execute, disk);
  if (status) {
    return {};
  }
  const pugi::xml_node driver = disk.child("driver");
  return make_disk_error(
      disk,
      fmt::format("with cache='{}' and io='{}' on this storage, a write can outlive QEMU; set "
                  "cache='none' and io='native', by a restart or by a live migration with new "
                  "XML ({})",
                  driver.attribute("cache").as_string("default"),
                  driver.attribute("io").as_string("threads"), status.error().message));
}

}  // namespace

bool has_foreign_disk_modes(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  return std::ranges::any_of(list_disks(document), has_foreign_modes);
}

Status secure_running_disks(const QmpFunction& execute, const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(has_foreign_modes(disk) ? secure_disk(execute, disk) : Status());
  }
  return {};
}

}  // namespace qfence
