#include "core/guest/image_sources.h"

#include <filesystem>

#include "base/text.h"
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

// Returns the options of the lowest node. A key such as "file.driver" stands for nested objects.
QmpValue parse_json_name(std::string_view text) {
  constexpr std::size_t kMaxNameBytes = 1023;  // Of a qcow2 header.
  QmpValue options = QmpValue::object();
  if (const QmpValue object = QmpValue::parse(text.substr(0, kMaxNameBytes), nullptr, false);
      object.is_object()) {
    const QmpValue leaves = object.flatten();
    for (const auto& [key, value] : leaves.items()) {
      QmpValue* member = &options;
      for (std::size_t begin = 1, end = 0; begin <= key.size(); begin = end + 1) {
        end = std::min(key.find_first_of("./", begin), key.size());
        *member = member->is_object() ? std::move(*member) : QmpValue::object();
        member = &(*member)[key.substr(begin, end - begin)];
      }
      *member = value;
    }
  }
  while (get_member(options, "file").is_object()) {
    options = QmpValue(options["file"]);
  }
  if (const QmpValue& server = get_member(get_member(options, "server"), "0"); server.is_object()) {
    options["server"] = QmpValue(server);
  }
  if (const std::string lun = get_text(options, "lun"); !lun.empty()) {
    options["lun"] = parse_unsigned(lun).value_or(0);
  }
  return options;
}

// Takes SCHEME[+TRANSPORT]://[USER@]HOST[:PORT]/NAME[?socket=PATH], or the older form
// nbd:HOST:PORT[:exportname=NAME], whose HOST:PORT may be unix:PATH.
std::string identify_uri(const std::string& scheme, std::string rest) {
  const auto cut_suffix = [&](std::string_view separator) {
    const std::size_t index = rest.find(separator);
    std::string suffix = index == std::string::npos ? "" : rest.substr(index + separator.size());
    rest.resize(std::min(index, rest.size()));
    return suffix;
  };
  const bool is_uri = rest.starts_with("//");
  rest.erase(0, is_uri ? 2 : 0);
  std::string socket = cut_suffix("?socket=");
  const std::string name = cut_suffix(is_uri ? "/" : ":exportname=");
  socket = rest.starts_with("unix:") ? cut_suffix("unix:") : socket;
  rest.erase(0, rest.rfind('@') + 1);
  const std::string port = cut_suffix(rest.starts_with('[') ? "]:" : ":");
  std::erase_if(rest, [](char character) { return character == '[' || character == ']'; });
  pugi::xml_document document;
  const pugi::xml_node source = document.append_child("source");
  set_attribute(source, "protocol", scheme.substr(0, scheme.find('+')));
  set_attribute(source, "name", scheme == "ssh" || scheme == "nfs" ? "/" + name : name);
  append_server(source, socket.empty() ? QmpValue{{"host", rest}, {"port", port}}
                                       : QmpValue{{"type", "unix"}, {"path", socket}});
  return identify_source(source);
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

std::string identify_protocol_name(const std::string& name) {
  const std::string scheme = name.substr(0, name.find(':'));
  const std::string rest = name.substr(std::min(scheme.size() + 1, name.size()));
  if (scheme == "json") {
    const QmpValue options = parse_json_name(rest);
    if (const std::string file = get_text(options, "filename"); !file.empty()) {
      return file.starts_with('/') ? identify_protocol_name("file:" + file)
                                   : identify_protocol_name(file.starts_with("json:") ? "" : file);
    }
    return options.contains("snapshot")
               ? ""
               : describe_protocol_node(options).map(&BlockImage::get_identity).value_or("");
  }
  if (scheme == "file" || scheme == "host_device") {
    const std::filesystem::path file = rest.substr(rest.starts_with("///") ? 2 : 0);
    return file.is_absolute() ? file.lexically_normal() : "";
  }
  if (scheme == "rbd") {
    const std::string image = rest.substr(0, rest.find(':'));
    return image.find('@') == std::string::npos ? "rbd:" + image : "";
  }
  return rest.starts_with("//") || scheme == "nbd" ? identify_uri(scheme, rest) : "";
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
