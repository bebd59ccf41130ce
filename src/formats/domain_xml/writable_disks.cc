#include "formats/domain_xml/writable_disks.h"

#include <filesystem>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

// Ignores an empty identity.
void add_secondary_storage(std::vector<WritableDisk>& disks, std::string identity, bool is_shared,
                           ImageRole role = ImageRole::kAuxiliary) {
  if (!identity.empty()) {
    disks.push_back({std::move(identity), is_shared, role, true});
  }
}

void add_device_storage(std::vector<WritableDisk>& disks, const pugi::xml_document& document) {
  static const pugi::xpath_query paths(
      "/domain/devices/tpm/backend[@type='emulator']/source/@path | /domain/devices/pstore/path | "
      "/domain/os/loader[@type='pflash' and @readonly='no']");
  static const pugi::xpath_query units(
      "/domain/devices/hostdev[not(readonly)]/source[@protocol='iscsi']");
  for (const pugi::xpath_node& match : document.select_nodes(paths)) {
    const std::filesystem::path path =
        match.attribute() ? match.attribute().value() : match.node().child_value();
    // lexically_normal() keeps the trailing separator of a directory.
    const std::filesystem::path normal_path = (path / "").lexically_normal().parent_path();
    add_secondary_storage(disks, path.is_absolute() ? normal_path : "", false);
  }
  for (const pugi::xpath_node& source : document.select_nodes(units)) {
    add_secondary_storage(disks, identify_source(source.node()), is_shareable(source.parent()));
  }
}

}  // namespace

std::vector<WritableDisk> list_disk_images(const std::string& xml, const std::string& vm_name,
                                           bool storage_enforces_epochs) {
  pugi::xml_document document;
  if (xml.empty() || !document.load_string(xml.c_str())) {
    return {};
  }
  return list_disk_images(document, vm_name, storage_enforces_epochs);
}

std::vector<WritableDisk> list_disk_images(const pugi::xml_document& document,
                                           const std::string& vm_name,
                                           bool storage_enforces_epochs) {
  std::vector<WritableDisk> disks;
  const auto add_image = [&](pugi::xml_node image, bool is_shared, ImageRole role) {
    if (std::string identity = identify_image(image, vm_name, storage_enforces_epochs);
        !identity.empty()) {
      disks.push_back({std::move(identity),
                       is_shared && !is_block_service_disk(image, storage_enforces_epochs), role});
    }
    const bool is_written = WritableDisk{.role = role}.is_written();
    add_secondary_storage(disks, identify_source(get_data_store(image).child("source")), is_shared,
                          is_written ? ImageRole::kAuxiliary : ImageRole::kBacking);
  };
  for (const pugi::xml_node disk : list_disks(document)) {
    if (!is_writable(disk)) {
      continue;
    }
    add_image(disk, is_shareable(disk),
              disk.child("transient") ? ImageRole::kTransient : ImageRole::kSource);
    if (const pugi::xml_node mirror = disk.child("mirror");
        get_source_path(mirror.child("source")) != kUnknownOverlay) {
      add_image(mirror, is_shareable(disk), ImageRole::kAuxiliary);
    }
    for (pugi::xml_node image = disk.child("backingStore"); image;
         image = image.child("backingStore")) {
      add_image(image, is_shareable(disk), ImageRole::kBacking);
    }
  }
  const pugi::xml_node variables = document.child("domain").child("os").child("nvram");
  add_image(variables, false, ImageRole::kAuxiliary);
  if (const std::filesystem::path path = variables.child_value(); path.is_absolute()) {
    disks.push_back({path.lexically_normal(), false, ImageRole::kAuxiliary});
  }
  add_device_storage(disks, document);
  return disks;
}

std::vector<WritableDisk> list_writable_disks(const std::string& xml, const std::string& vm_name,
                                              bool storage_enforces_epochs) {
  std::vector<WritableDisk> disks = list_disk_images(xml, vm_name, storage_enforces_epochs);
  std::erase_if(disks, [](const WritableDisk& disk) { return !disk.is_top_image(); });
  for (WritableDisk& disk : disks) {
    disk.role = ImageRole::kSource;
  }
  return disks;
}

}  // namespace qfence
