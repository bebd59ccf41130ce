#include "images/device_keys.h"

#include <fmt/format.h>

#include <regex>
#include <set>
#include <vector>

#include "base/text.h"
#include "images/sysfs.h"

namespace qfence {
namespace {

using std::filesystem::path;

struct DeviceKey {
  std::string text;
  bool is_stable = false;
  bool is_local = false;
};

// multipathd writes the type of a SCSI identifier as a digit, and the kernel as a name.
DeviceKey make_wwid_key(std::string wwid) {
  if (wwid.starts_with('2') || wwid.starts_with('3')) {
    wwid.replace(0, 1, wwid[0] == '2' ? "eui." : "naa.");
  }
  // The two escape the other types differently.
  return {"wwid:" + wwid,
          wwid.starts_with("naa.") || wwid.starts_with("eui.") || wwid.starts_with("uuid.")};
}

DeviceKey make_mapper_key(const std::string& uuid) {
  static const std::regex multipath_uuid("(?:part([0-9]+)-)?mpath-(.+)");
  std::smatch match;
  if (!std::regex_match(uuid, match, multipath_uuid)) {
    return {"dm:" + uuid, true};
  }
  DeviceKey key = make_wwid_key(match[2]);
  key.text += match[1].matched ? "/part" + match[1].str() : "";
  return key;
}

// is_local does not consider the devices below it.
DeviceKey make_disk_key(const path& directory) {
  const std::string name = directory.filename();
  if (const std::string uuid = read_attribute(directory / "dm/uuid"); !uuid.empty()) {
    return make_mapper_key(uuid);
  }
  if (const std::string uuid = read_attribute(directory / "md/uuid"); !uuid.empty()) {
    return {"md:" + uuid, true};
  }
  if (name.starts_with("rbd")) {
    const path device = path("/sys/bus/rbd/devices") / name.substr(3);
    return {fmt::format("rbd:{}/{}/{}", read_attribute(device / "cluster_fsid"),
                        read_attribute(device / "pool_id"), read_attribute(device / "image_id")),
            true};
  }
  if (name.starts_with("drbd")) {
    return {"device:" + name};
  }
  const std::string wwid =
      read_attribute(directory / "wwid") + read_attribute(directory / "device/wwid");
  if (wwid.empty()) {
    return {fmt::format("device:{}/{}", get_boot_id(), name), false,
            !name.starts_with("nbd") && !name.starts_with("dm-")};
  }
  // A SAS disk may be either. Another host then has a different key under its name, or the same.
  static const std::regex local_bus("/(ata[0-9]+|usb[0-9]+|pci[^/]*/.*/nvme)/");
  DeviceKey key = make_wwid_key(sanitize_text(wwid));
  key.is_local = std::regex_search(directory.native(), local_bus);
  return key;
}

DeviceKey make_device_key(const path& directory) {
  const std::string number = read_attribute(directory / "partition");
  DeviceKey key = make_disk_key(number.empty() ? directory : directory.parent_path());
  key.text += number.empty() ? "" : "/part" + number;
  return key;
}

// The disk of a partition, or the members of a logical volume, multipath device or RAID.
std::vector<path> list_lower_devices(const path& directory) {
  return read_attribute(directory / "partition").empty()
             ? list_links(directory / "slaves")
             : std::vector<path>{directory.parent_path()};
}

}  // namespace

const std::string& get_boot_id() {
  static const std::string boot_id = read_attribute("/proc/sys/kernel/random/boot_id");
  return boot_id;
}

void set_device_keys(const path& sysfs_directory, storage_pb::ImageFacts& facts) {
  static const std::regex san_bus("/(session[0-9]+/|rport-|nvme-fabrics/|rbd[0-9]|drbd[0-9])");
  cluster_pb::ResolvedImage& image = *facts.mutable_image();
  std::error_code error;
  std::vector<path> devices{std::filesystem::canonical(sysfs_directory, error)};
  const DeviceKey key = make_device_key(devices[0]);
  std::set<std::string> container_keys;
  bool is_local = false;
  while (!devices.empty()) {
    const path device = std::move(devices.back());
    devices.pop_back();
    const DeviceKey lower_key = make_device_key(device);
    container_keys.insert(lower_key.text);
    is_local |= lower_key.is_local;
    facts.set_is_san_device(facts.is_san_device() || std::regex_search(device.native(), san_bus));
    // Each host has other devices below a DRBD resource.
    if (!device.filename().native().starts_with("drbd")) {
      std::ranges::move(list_lower_devices(device), std::back_inserter(devices));
    }
  }
  container_keys.erase(key.text);
  image.set_storage_key(key.text);
  image.set_is_stable_key(key.is_stable);
  image.set_is_local(is_local);
  image.mutable_container_keys()->Assign(container_keys.begin(), container_keys.end());
}

}  // namespace qfence
