#include "images/pool_volumes.h"

#include <fmt/format.h>

#include <cstring>
#include <pugixml.hpp>
#include <set>

#include "images/sysfs.h"

namespace qfence {
namespace {

// An active pool's state lies beside the QEMU driver's, which is "qemu/run" for a session.
pugi::xml_document load_pool(const std::filesystem::path& pid_directory, const std::string& name) {
  const std::filesystem::path directory = (pid_directory / "").parent_path();
  const std::filesystem::path state_directory =
      directory.filename() == "run" ? directory.parent_path().parent_path() / "storage/run"
                                    : directory.parent_path() / "storage";
  pugi::xml_document document;
  if (!document.load_file((state_directory / (name + ".xml")).c_str())) {
    document.load_file(fmt::format("/etc/libvirt/storage/{}.xml", name).c_str());
  }
  return document;
}

// The volume "unit:0:0:LUN" has one link of udev for each portal.
std::string find_iscsi_unit(pugi::xml_node pool, const std::filesystem::path& directory,
                            const std::string& name) {
  const std::string suffix = fmt::format(
      "-iscsi-{}-lun-{}", pool.child("source").child("device").attribute("path").value(),
      name.substr(name.rfind(':') + 1));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    if (entry->path().native().ends_with(suffix)) {
      return entry->path();
    }
  }
  return {};
}

// Whether the SCSI host at the sysfs path `host` is the one that a pool's <adapter> describes.
bool is_pool_adapter(pugi::xml_node adapter, const std::filesystem::path& host) {
  const std::string host_name = host.filename();
  if (const std::string port_name = adapter.attribute("wwpn").value(); !port_name.empty()) {
    const std::string actual = read_attribute(host / "../../fc_host" / host_name / "port_name");
    return ::strcasecmp(actual.c_str(), ("0x" + port_name).c_str()) == 0;
  }
  if (const pugi::xml_node parent = adapter.child("parentaddr")) {
    const auto get_number = [&](const char* name) {
      return parent.child("address").attribute(name).as_uint();
    };
    const std::string address =
        fmt::format("/{:04x}:{:02x}:{:02x}.{:x}/", get_number("domain"), get_number("bus"),
                    get_number("slot"), get_number("function"));
    return host.native().find(address) != std::string::npos &&
           read_attribute(host / "unique_id") == parent.attribute("unique_id").value();
  }
  const std::string name = adapter.attribute("name").value();
  return name == host_name || name == "scsi_" + host_name || name == "fc_" + host_name;
}

// The volume "unit:BUS:TARGET:LUN".
std::string find_scsi_unit(pugi::xml_node pool, const std::filesystem::path& sysfs_root,
                           const std::string& name) {
  for (const std::filesystem::path& host : list_links(sysfs_root / "class/scsi_host")) {
    if (is_pool_adapter(pool.child("source").child("adapter"), host) && name.starts_with("unit:")) {
      const std::string address =
          host.filename().string().substr(std::strlen("host")) + name.substr(name.find(':'));
      for (const std::filesystem::path& device :
           list_links(sysfs_root / "bus/scsi/devices" / address / "block")) {
        return "/dev" / device.filename();
      }
    }
  }
  return {};
}

}  // namespace

PoolVolume parse_volume_identity(const std::string& identity) {
  const std::string text = identity.substr(identity.find(':') + 1);
  const std::size_t slash_index = text.find('/');
  return {text.substr(0, slash_index), text.substr(slash_index + 1)};
}

std::string derive_volume_path(const std::filesystem::path& pid_directory,
                               const std::string& identity,
                               const std::filesystem::path& sysfs_root) {
  const std::set<std::string> directory_types{"dir", "fs", "logical", "netfs", "vstorage", "zfs"};
  const PoolVolume volume = parse_volume_identity(identity);
  const pugi::xml_document document = load_pool(pid_directory, volume.pool);
  const pugi::xml_node pool = document.select_node("/pool | /poolstate/pool").node();
  const std::filesystem::path directory = pool.child("target").child_value("path");
  const std::string type = pool.attribute("type").value();
  if (type == "iscsi") {
    return find_iscsi_unit(pool, directory, volume.name);
  }
  if (type == "scsi") {
    return find_scsi_unit(pool, sysfs_root, volume.name);
  }
  // These volumes have the kernel's name of their device, or that of a multipath partition.
  if (type == "mpath" || type == "disk") {
    std::error_code error;
    const bool is_mapped = std::filesystem::exists("/dev/mapper/" + volume.name, error);
    return (is_mapped ? "/dev/mapper/" : "/dev/") + volume.name;
  }
  return directory.is_absolute() && directory_types.contains(type)
             ? (directory / volume.name).lexically_normal()
             : "";
}

}  // namespace qfence
