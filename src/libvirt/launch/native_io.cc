#include "libvirt/launch/native_io.h"

#include <map>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

using BlockNodes = std::map<std::string, nlohmann::json>;

std::string get_node_name(pugi::xml_node image, const char* layer) {
  // A <backingStore> has the index itself, and a <disk> in its <source>.
  return fmt::format("libvirt-{}-{}",
                     image.select_node("@index | source/@index").attribute().as_uint(), layer);
}

nlohmann::json make_format_node_options(pugi::xml_node disk, const BlockNodes& nodes) {
  const nlohmann::json& node = nodes.at(get_node_name(disk, "format"));
  const pugi::xml_node driver = disk.child("driver");
  nlohmann::json options{{"driver", node.value("drv", "")},
                         {"node-name", node.value("node-name", "")},
                         {"read-only", node.value("ro", false)},
                         {"detect-zeroes", node.value("detect_zeroes", "off")},
                         {"discard", driver.attribute("discard").as_string("ignore")},
                         {"cache", {{"direct", true}, {"no-flush", false}}}};
  if (options["driver"] != "raw") {
    options["backing"] = nullptr;
    for (const char* layer : {"storage", "format"}) {
      if (const std::string name = get_node_name(disk.child("backingStore"), layer);
          nodes.contains(name)) {
        options["backing"] = name;
      }
    }
  }
  if (const pugi::xml_node size = driver.child("metadata_cache").child("max_size")) {
    options["cache-size"] = size.text().as_ullong();
  }
  return options;
}

// A job or an unplug can remove an image during its conversion. libvirt does not know the interim
// node, and misses the storage node while that is being replaced.
void delete_abandoned_nodes(const QmpFunction& execute, const BlockNodes& nodes) {
  for (const auto& [name, node] : nodes) {
    const std::string prefix = name.substr(0, name.rfind('-') + 1);
    if (name == prefix + "interim" && !nodes.contains(prefix + "format")) {
      std::ignore = execute("blockdev-del", {{"node-name", prefix + "storage"}});
      std::ignore = execute("blockdev-del", {{"node-name", name}});
    }
  }
}

}  // namespace

nlohmann::json make_storage_node_options(pugi::xml_node disk) {
  const pugi::xml_node source = disk.child("source");
  nlohmann::json options{{"driver", source.attribute("dev") ? "host_device" : "file"},
                         {"filename", get_source_path(source)},
                         {"node-name", get_node_name(disk, "storage")},
                         {"auto-read-only", true},
                         {"discard", "unmap"},
                         {"cache", {{"direct", true}, {"no-flush", false}}}};
  if (const pugi::xml_attribute io = disk.child("driver").attribute("io")) {
    options["aio"] = io.value();
  }
  return options;
}

// QEMU cannot change a node's `aio`, but it can give a format node another child. Two nodes cannot
// both lock the file, so an interim node without locks holds it while the first is opened anew.
Status enable_native_io(const QmpFunction& execute, pugi::xml_node disk) {
  const auto reopen_node = [&](const nlohmann::json& options) {
    return execute("blockdev-reopen", {{"options", nlohmann::json::array({options})}});
  };
  const Result<nlohmann::json> node_list = query_block_nodes(execute);
  QFENCE_RETURN_IF_ERROR(node_list);
  BlockNodes nodes;
  for (const nlohmann::json& node : *node_list) {
    nodes[node.value("node-name", "")] = node;
  }
  delete_abandoned_nodes(execute, nodes);
  const auto format_node = nodes.find(get_node_name(disk, "format"));
  if (format_node == nodes.end() || format_node->second.value("encrypted", false) ||
      disk.child("source").child("slices") || disk.child("source").child("dataStore")) {
    return make_error(ErrorCode::kConflict, "its image is not a plain one with a format node");
  }
  const std::string storage_name = get_node_name(disk, "storage");
  const std::string interim_name = get_node_name(disk, "interim");
  nlohmann::json storage = make_storage_node_options(disk);
  storage["aio"] = "native";
  if (!nodes.contains(interim_name)) {
    if (reopen_node(storage)) {
      return {};  // It already has that mode.
    }
    nlohmann::json interim = storage;
    interim.update({{"node-name", interim_name}, {"locking", "off"}});
    QFENCE_RETURN_IF_ERROR(execute("blockdev-add", interim));
  }
  nlohmann::json format = make_format_node_options(disk, nodes);
  format["file"] = interim_name;
  const Result<nlohmann::json> result = reopen_node(format);
  if (result) {
    if (nodes.contains(storage_name)) {
      QFENCE_RETURN_IF_ERROR(execute("blockdev-del", {{"node-name", storage_name}}));
    }
    QFENCE_RETURN_IF_ERROR(execute("blockdev-add", storage));
    format["file"] = storage_name;
    // After a failure, the interim node tells the next call what to complete or delete.
    QFENCE_RETURN_IF_ERROR(reopen_node(format));
  }
  // QEMU refuses this while the node is in use.
  const Result<nlohmann::json> deletion = execute("blockdev-del", {{"node-name", interim_name}});
  QFENCE_RETURN_IF_ERROR(result);
  QFENCE_RETURN_IF_ERROR(deletion);
  return {};
}

}  // namespace qfence
