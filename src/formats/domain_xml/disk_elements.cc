#include "formats/domain_xml/disk_elements.h"

#include <filesystem>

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

}  // namespace

std::string identify_source(pugi::xml_node source) {
  if (source.attribute("protocol")) {
    return identify_network_source(source);
  }
  if (source.attribute("volume")) {
    return "volume:" + get_attribute(source, "pool") + "/" + get_attribute(source, "volume");
  }
  return std::filesystem::path(get_source_path(source)).lexically_normal();
}

pugi::xml_document parse_xml(const std::string& xml) {
  pugi::xml_document parsed;
  parsed.load_string(xml.c_str());
  return parsed;
}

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

pugi::xml_node ensure_child(pugi::xml_node parent, const char* name) {
  return parent.child(name) ? parent.child(name) : parent.append_child(name);
}

void set_attribute(pugi::xml_node node, const char* name, const std::string& value) {
  node.remove_attribute(name);
  node.append_attribute(name) = value.c_str();
}

void set_default_attribute(pugi::xml_node node, const char* name, const std::string& value) {
  if (!node.attribute(name)) {
    set_attribute(node, name, value);
  }
}

tl::unexpected<Error> make_disk_error(pugi::xml_node disk, const std::string& problem) {
  return make_error(ErrorCode::kInvalidArgument, "libvirt_xml disk '{}': {}",
                    get_attribute(disk.child("target"), "dev"), problem);
}

Status check_export(pugi::xml_node disk, const std::string& vm_name) {
  if (const std::string name = get_nbd_disk_name(disk, vm_name); !nbd::is_valid_identifier(name)) {
    return make_disk_error(disk, "export name '" + name + "' must consist of A-Z a-z 0-9 _ - . :");
  }
  return is_writable(disk) && disk.child("shareable")
             ? make_disk_error(disk, "the block service admits one writer; remove <shareable/>")
             : Status();
}

bool has_direct_io(pugi::xml_node disk) {
  const std::string cache = get_attribute(disk.child("driver"), "cache");
  return cache == "none" || cache == "directsync";
}

const char* get_direct_cache_mode(pugi::xml_node disk) {
  return get_attribute(disk.child("driver"), "cache") == "writethrough" ? "directsync" : "none";
}

// libvirt reads every <devices> element, not only the first.
std::vector<pugi::xml_node> list_disks(const pugi::xml_document& document) {
  std::vector<pugi::xml_node> disks;
  static const pugi::xpath_query query("/domain/devices/disk");
  for (const pugi::xpath_node& match : document.select_nodes(query)) {
    disks.push_back(match.node());
  }
  return disks;
}

std::vector<pugi::xml_node> list_backing_images(pugi::xml_node disk) {
  std::vector<pugi::xml_node> images;
  for (pugi::xml_node image = disk.child("backingStore"); image.child("source");
       image = image.child("backingStore")) {
    images.push_back(image);
  }
  return images;
}

std::vector<pugi::xml_node> list_chain_images(pugi::xml_node disk) {
  std::vector<pugi::xml_node> images = list_backing_images(disk);
  images.insert(images.begin(), disk);
  return images;
}

pugi::xml_node get_data_store(pugi::xml_node image) {
  return image.child("source").child("dataStore");
}

bool has_host_file(pugi::xml_node disk) {
  const pugi::xml_node data_source = get_data_store(disk).child("source");
  return !disk.child("source").attribute("protocol") ||
         (data_source && !data_source.attribute("protocol"));
}

std::string get_disk_format(pugi::xml_node disk) {
  return disk.child("driver").attribute("type").as_string("raw");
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

std::string identify_image(pugi::xml_node image, const std::string& vm_name,
                           bool storage_enforces_epochs) {
  return is_block_service_disk(image, storage_enforces_epochs)
             ? "nbd:" + get_nbd_disk_name(image, vm_name)
             : identify_source(image.child("source"));
}

std::string describe_disk_layout(pugi::xml_node disk) {
  const pugi::xml_node source = disk.child("source");
  const pugi::xml_node mirror = disk.child("mirror");
  return fmt::format(
      "{} {:d} {} {}", get_disk_format(disk),
      !disk.child("encryption").empty() || !source.child("encryption").empty(),
      source.child("slices").child("slice").attribute("offset").as_ullong(),
      mirror.attribute(kUnreadyEpochAttribute) ? "" : identify_source(mirror.child("source")));
}

}  // namespace qfence
