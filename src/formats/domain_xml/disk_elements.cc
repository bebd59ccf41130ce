#include "formats/domain_xml/disk_elements.h"

namespace qfence {

std::string get_attribute(pugi::xml_node node, const char* name) {
  return node.attribute(name).value();
}

std::string format_node(pugi::xml_node node) {
  struct StringWriter : pugi::xml_writer {
    std::string text;
    void write(const void* data, std::size_t size) override {
      text.append(static_cast<const char*>(data), size);
    }
  } writer;
  pugi::xml_document document;
  document.append_copy(node);
  document.save(writer, "", pugi::format_raw | pugi::format_no_declaration);
  return std::move(writer.text);
}

// libvirt reads every <devices> element, not only the first.
std::vector<pugi::xml_node> list_disks(const pugi::xml_document& document) {
  std::vector<pugi::xml_node> disks;
  for (const pugi::xpath_node& match : document.select_nodes("/domain/devices/disk")) {
    disks.push_back(match.node());
  }
  return disks;
}

bool is_writable(pugi::xml_node disk) {
  return !disk.child("readonly") && get_attribute(disk, "device") != "cdrom";
}

// With shareBacking, each domain writes only to its own overlay.
bool is_shareable(pugi::xml_node disk) {
  return disk.child("shareable") || get_attribute(disk.child("transient"), "shareBacking") == "yes";
}

std::string get_source_path(pugi::xml_node source) {
  return get_attribute(source, source.attribute("dev") ? "dev" : "file");
}

bool is_nbd_disk(pugi::xml_node disk) {
  return get_attribute(disk.child("source"), "protocol") == "nbd";
}

std::optional<nbd::ExportName> get_export_name(pugi::xml_node disk) {
  return is_nbd_disk(disk) ? nbd::parse_export_name(get_attribute(disk.child("source"), "name"))
                           : std::nullopt;
}

std::string get_server_address(pugi::xml_node source) {
  const pugi::xml_node host = source.child("host");
  const std::string name = get_attribute(host, "name");
  return (name.find(':') == std::string::npos ? name : "[" + name + "]") + ":" +
         host.attribute("port").as_string("10809");
}

std::string get_nbd_disk_name(pugi::xml_node disk, const std::string& vm_name) {
  const std::string name = disk.child("source").attribute("name").as_string(vm_name.c_str());
  return name.substr(0, name.find("/epoch="));
}

bool is_block_service_disk(pugi::xml_node disk, bool storage_enforces_epochs) {
  return is_nbd_disk(disk) && ((storage_enforces_epochs && is_writable(disk)) ||
                               !disk.child("source").child("host") || get_export_name(disk));
}

}  // namespace qfence
