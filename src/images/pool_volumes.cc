#include "images/pool_volumes.h"

#include <fmt/format.h>

#include <pugixml.hpp>
#include <set>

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

}  // namespace

PoolVolume parse_volume_identity(const std::string& identity) {
  const std::string text = identity.substr(identity.find(':') + 1);
  const std::size_t slash_index = text.find('/');
  return {text.substr(0, slash_index), text.substr(slash_index + 1)};
}

std::string derive_volume_path(const std::filesystem::path& pid_directory,
                               const std::string& identity) {
  const std::set<std::string> directory_types{"dir", "fs", "logical", "netfs", "vstorage", "zfs"};
  const PoolVolume volume = parse_volume_identity(identity);
  const pugi::xml_document document = load_pool(pid_directory, volume.pool);
  const pugi::xml_node pool = document.select_node("/pool | /poolstate/pool").node();
  const std::filesystem::path directory = pool.child("target").child_value("path");
  const std::string type = pool.attribute("type").value();
  if (type == "iscsi") {
    return find_iscsi_unit(pool, directory, volume.name);
  }
  return directory.is_absolute() && directory_types.contains(type)
             ? (directory / volume.name).lexically_normal()
             : "";
}

}  // namespace qfence
