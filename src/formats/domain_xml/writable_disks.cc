#include "formats/domain_xml/writable_disks.h"

#include <filesystem>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

std::string identify_network_source(pugi::xml_node source) {
  const std::string protocol = get_attribute(source, "protocol");
  std::string name = get_attribute(source, "name");
  if (protocol == "iscsi" && name.find('/') == std::string::npos) {
    name += "/0";  // The default logical unit.
  }
  // Other protocols reach one disk through any of several monitors, portals or servers.
  if (protocol == "nbd") {
    name += "@";
    name += source.child("host").attribute("socket").as_string(get_server_address(source).c_str());
  }
  return protocol + ":" + name;
}

// Returns an empty string for a drive without a medium.
std::string identify_source(pugi::xml_node source) {
  if (source.attribute("protocol")) {
    return identify_network_source(source);
  }
  if (source.attribute("volume")) {
    return "volume:" + get_attribute(source, "pool") + "/" + get_attribute(source, "volume");
  }
  return std::filesystem::path(get_source_path(source)).lexically_normal();
}

}  // namespace

std::vector<WritableDisk> list_writable_disks(const std::string& xml, const std::string& vm_name,
                                              bool storage_enforces_epochs) {
  pugi::xml_document document;
  if (xml.empty() || !document.load_string(xml.c_str())) {
    return {};
  }
  std::vector<WritableDisk> disks;
  for (const pugi::xml_node disk : list_disks(document)) {
    if (!is_writable(disk)) {
      continue;
    }
    if (is_block_service_disk(disk, storage_enforces_epochs)) {
      disks.push_back({"nbd:" + get_nbd_disk_name(disk, vm_name)});
    } else if (std::string identity = identify_source(disk.child("source")); !identity.empty()) {
      disks.push_back({std::move(identity), is_shareable(disk)});
    }
  }
  return disks;
}

}  // namespace qfence
