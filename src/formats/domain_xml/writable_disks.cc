#include "formats/domain_xml/writable_disks.h"

#include "formats/domain_xml/disk_elements.h"

namespace qfence {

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
