#include "libvirt/devices/qemu_disks.h"

#include <cstdlib>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

// Returns the N of "libvirt-N-format" or "libvirt-N-storage", or 0.
unsigned int get_node_index(const nlohmann::json& node) {
  constexpr std::string_view kPrefix = "libvirt-";
  const std::string name = node.value("node-name", "");
  const bool is_image = name.ends_with("-format") || name.ends_with("-storage");
  return is_image && name.starts_with(kPrefix) ? std::strtoul(&name[kPrefix.size()], nullptr, 10)
                                               : 0;
}

QemuDisk describe_image(unsigned int index, const nlohmann::json& nodes) {
  QemuDisk disk{.index = index, .format = "raw"};
  for (const nlohmann::json& node : nodes) {
    const std::string name = node.value("node-name", "");
    if (name == fmt::format("libvirt-{}-format", index)) {
      disk.format = node.value("drv", "");
      disk.is_encrypted = node.value("encrypted", false);
    } else if (name == fmt::format("libvirt-{}-storage", index)) {
      disk.driver = node.value("drv", "");
      disk.file = node.value("file", "");
    }
  }
  return disk;
}

std::string get_qom_name(pugi::xml_node disk) {
  return get_attribute(disk.child("privateData").child("qom"), "name");
}

void set_top_image(pugi::xml_node disk, const QemuDisk& image) {
  const bool is_file = image.driver == "file";
  if (image.is_encrypted || !(is_file || image.driver == "host_device")) {
    set_attribute(ensure_child(ensure_child(disk, "mirror"), "source"), "file",
                  "the image " + image.file);
    return;
  }
  for (const char* name : {"source", "backingStore", "auth", "encryption"}) {
    disk.remove_child(name);
  }
  set_attribute(disk, "type", is_file ? "file" : "block");
  set_attribute(ensure_child(disk, "driver"), "type", image.format);
  set_attribute(disk.append_child("source"), is_file ? "file" : "dev", image.file);
}

}  // namespace

Result<nlohmann::json> execute_qmp(const LibvirtDomain& domain, const std::string& command,
                                   const nlohmann::json& arguments) {
  const nlohmann::json request{{"execute", command}, {"arguments", arguments}};
  const Result<std::string> text = run_monitor_command(
      domain, request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  QFENCE_RETURN_IF_ERROR(text);
  const nlohmann::json reply = nlohmann::json::parse(*text, nullptr, false);
  if (!reply.contains("return")) {
    return make_error(ErrorCode::kSystem, "QEMU's reply to {} is malformed", command);
  }
  return reply["return"];
}

Result<nlohmann::json> query_block_nodes(const QmpFunction& execute) {
  const Result<nlohmann::json> jobs = execute("query-jobs", nlohmann::json::object());
  QFENCE_RETURN_IF_ERROR(jobs);
  for (const nlohmann::json& job : *jobs) {
    if (job.value("type", "") == "stream") {
      return make_error(ErrorCode::kConflict, "the pull job {} has not ended", job.value("id", ""));
    }
  }
  return execute("query-named-block-nodes", {{"flat", true}});
}

unsigned int find_top_index(const nlohmann::json& statistics) {
  const nlohmann::json* node = &statistics;
  while (get_node_index(*node) == 0 && (node->contains("parent") || node->contains("backing"))) {
    node = &node->at(node->contains("parent") ? "parent" : "backing");
  }
  return get_node_index(*node);
}

Result<QemuDisks> query_qemu_disks(const LibvirtDomain& domain, const std::string& live_xml) {
  const Result<nlohmann::json> devices = execute_qmp(domain, "query-blockstats");
  QFENCE_RETURN_IF_ERROR(devices);
  QemuDisks disks;
  for (const nlohmann::json& device : *devices) {
    if (const unsigned int index = find_top_index(device); index != 0 && device.contains("qdev")) {
      disks[device.value("qdev", "")].index = index;
    }
  }
  if (!find_forgotten_disks(live_xml, disks).empty()) {
    const Result<nlohmann::json> nodes =
        query_block_nodes(std::bind_front(execute_qmp, std::cref(domain)));
    QFENCE_RETURN_IF_ERROR(nodes);
    for (auto& [name, disk] : disks) {
      disk = describe_image(disk.index, *nodes);
    }
  }
  return disks;
}

QemuDisks find_forgotten_disks(const std::string& live_xml, QemuDisks disks) {
  const pugi::xml_document document = parse_xml(live_xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    std::erase_if(disks, [&](const auto& entry) {
      return entry.second.index == disk.child("source").attribute("index").as_uint() ||
             entry.second.index ==
                 disk.child("mirror").child("source").attribute("index").as_uint();
    });
  }
  return disks;
}

std::string correct_live_xml(const std::string& live_xml, const QemuDisks& forgotten_disks) {
  if (forgotten_disks.empty()) {
    return live_xml;
  }
  const pugi::xml_document document = parse_xml(live_xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    if (const auto image = forgotten_disks.find(get_qom_name(disk));
        image != forgotten_disks.end()) {
      set_top_image(disk, image->second);
    }
  }
  return format_node(document.child("domain"));
}

std::string get_disk_signature(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  std::string signature;
  for (const pugi::xml_node disk : list_disks(document)) {
    signature += get_attribute(disk.child("target"), "dev");
    for (const pugi::xpath_node& source : disk.select_nodes(".//source")) {
      signature +=
          fmt::format(" {} {} {}\n", source.parent().name(), get_attribute(source.node(), "index"),
                      identify_source(source.node()));
    }
  }
  return signature;
}

}  // namespace qfence
