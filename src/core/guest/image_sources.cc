#include "core/guest/image_sources.h"

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

void append_server(pugi::xml_node source, const QmpValue& address) {
  const pugi::xml_node host = source.append_child("host");
  if (get_text(address, "type") == "unix") {
    set_attribute(host, "transport", "unix");
    set_attribute(host, "socket", get_text(address, "path"));
    return;
  }
  set_attribute(host, "name", get_text(address, "host"));
  if (const std::string port = get_text(address, "port"); !port.empty() && port != "0") {
    set_attribute(host, "port", port);
  }
}

std::optional<std::string> find_network_name(const std::string& driver, const QmpValue& options) {
  if (driver == "nbd") {
    return get_text(options, "export");
  }
  if (driver == "rbd") {
    const std::string space = get_text(options, "namespace");
    return get_text(options, "pool") + (space.empty() ? "/" : "/" + space + "/") +
           get_text(options, "image");
  }
  if (driver == "iscsi") {
    return get_text(options, "target") + "/" + get_member(options, "lun").dump();
  }
  if (driver == "gluster") {
    return get_text(options, "volume") + "/" + get_text(options, "path");
  }
  return driver == "nfs" || driver == "ssh" ? std::optional(get_text(options, "path"))
                                            : std::nullopt;
}

Status set_network_source(pugi::xml_node source, const std::string& driver,
                          const QmpValue& options) {
  const std::optional<std::string> name = find_network_name(driver, options);
  if (!name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "writes through the block driver '{:.32}' cannot be fenced", driver);
  }
  set_attribute(source, "protocol", driver);
  if (!name->empty()) {
    set_attribute(source, "name", *name);
  }
  const QmpValue& servers = get_member(options, "server");
  for (const QmpValue& server : servers.is_object() ? QmpValue::array({servers}) : servers) {
    append_server(source, server);
  }
  if (options.contains("conf")) {
    set_attribute(source.append_child("config"), "file", get_text(options, "conf"));
  }
  return {};
}

void append_source(pugi::xml_node element, const BlockImage& image) {
  set_attribute(element, "type", image.type);
  element.append_copy(parse_xml(image.source_xml).first_child());
}

}  // namespace

Result<BlockImage> describe_protocol_node(const QmpValue& options) {
  const std::string driver = get_text(options, "driver");
  pugi::xml_document document;
  const pugi::xml_node source = document.append_child("source");
  BlockImage image{.type = "network", .format = "raw"};
  if (driver == "file" || driver == "host_device" || driver == "host_cdrom") {
    const std::string path = get_text(options, "filename");
    if (!path.starts_with('/') || path.starts_with("/dev/fdset/")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "no other host could open the image '{:.256}'; name its absolute path",
                        path);
    }
    image.type = driver == "file" ? "file" : "block";
    set_attribute(source, driver == "file" ? "file" : "dev", path);
    image.is_complete = !options.contains("pr-manager");
  } else {
    // blockdev-create has the address in a member.
    const QmpValue& location = get_member(options, "location");
    QFENCE_RETURN_IF_ERROR(
        set_network_source(source, driver, location.is_object() ? location : options));
    image.is_complete = (driver == "nbd" || driver == "rbd") && !options.contains("tls-creds") &&
                        !options.contains("user") && !options.contains("encrypt") &&
                        !options.contains("snapshot");
  }
  image.source_xml = format_node(source);
  return image;
}

unsigned int get_image_index(pugi::xml_node element) {
  return element.attribute("index").as_uint(element.child("source").attribute("index").as_uint());
}

BlockImage describe_image_element(pugi::xml_node element) {
  pugi::xml_document document;
  pugi::xml_node source = document.append_copy(element.child("source"));
  source.remove_attribute("index");
  // The older notation has these two beside <source>.
  source.append_copy(element.child("auth"));
  source.append_copy(element.child("encryption"));
  return {.type = get_attribute(element, "type"),
          .format =
              element.child("format").attribute("type").as_string(get_disk_format(element).c_str()),
          .source_xml = format_node(source)};
}

void set_disk_chain(pugi::xml_node disk, const std::vector<BlockImage>& chain) {
  for (const char* name : {"source", "backingStore", "auth", "encryption"}) {
    disk.remove_child(name);
  }
  set_attribute(ensure_child(disk, "driver"), "type", chain.front().format);
  append_source(disk, chain.front());
  pugi::xml_node element = disk.append_child("backingStore");
  for (std::size_t depth = 1; depth < chain.size(); ++depth) {
    set_attribute(element.append_child("format"), "type", chain[depth].format);
    append_source(element, chain[depth]);
    element = element.append_child("backingStore");
  }
}

}  // namespace qfence
