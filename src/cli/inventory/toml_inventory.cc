#include "cli/inventory/toml_inventory.h"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "base/os/threads.h"
#include "cli/inventory/field_text.h"
#include "cli/inventory/inventory_builder.h"
#include "config/toml_reader.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// A part of a file that is a TOML document by itself.
struct TomlPart {
  std::string_view text;
  std::size_t line_offset = 0;
  Result<toml::table> document;

  std::size_t get_line(const toml::node& node) const {
    return line_offset + node.source().begin.line;
  }
};

// toml++ reads only about 30 MB/s, so a large file is parsed in parallel, in parts that begin with
// [[vms]]. If that line is inside a string, the preceding part is malformed.
std::vector<TomlPart> parse_parts(std::string_view text, const std::string& source_name) {
  constexpr std::size_t kMinPartBytes = std::size_t{1} << 20;
  std::vector<TomlPart> parts;
  for (std::size_t begin = 0, line_count = 0; parts.empty() || begin < text.size();) {
    const std::size_t end =
        std::min(text.find("\n[[vms]]", begin + kMinPartBytes), text.size() - 1) + 1;
    parts.push_back({text.substr(begin, end - begin), line_count});
    line_count += std::ranges::count(parts.back().text, '\n');
    begin = end;
  }
  run_loop_in_parallel(parts.size(), [&](std::size_t index) {
    parts[index].document = parse_toml(parts[index].text, source_name);
  });
  const auto malformed =
      std::ranges::find_if(parts, [](const TomlPart& part) { return !part.document; });
  if (malformed != parts.end() && parts.size() > 1) {
    // The empty lines give an error its line number.
    std::string rest(std::exchange(malformed->line_offset, 0), '\n');
    rest += text.substr(malformed->text.data() - text.data());
    malformed->document = parse_toml(rest, source_name);
    parts.erase(malformed + 1, parts.end());
  }
  return parts;
}

std::size_t count_vm_headers(std::string_view text) {
  std::size_t count = 0;
  while (!text.empty()) {
    count += take_line(text).starts_with("[[vms]]") ? 1 : 0;
  }
  return count;
}

// Converts key by key, so that each error has its own line.
bool read_fields(const TomlPart& part, const toml::table& table, google::protobuf::Message& message,
                 InventoryBuilder& builder) {
  bool is_valid = true;
  Json object;
  for (const auto& [key, node] : table) {
    object.clear();
    object[std::string(key.str())] = convert_toml_to_json(node);
    is_valid &= builder.check_status(part.get_line(node), convert_from_json(object, message));
  }
  return is_valid;
}

void read_vm(const TomlPart& part, toml::table& table, InventoryBuilder& builder) {
  const std::optional<std::string> xml_path = table[kXmlFileKey].value<std::string>();
  if (xml_path) {
    table.erase(kXmlFileKey);
  }
  cluster_pb::VmSpec vm;
  if (read_fields(part, table, vm, builder) &&
      builder.check_status(part.get_line(table),
                           builder.load_libvirt_xml(xml_path.value_or(""), vm))) {
    builder.add_vm(part.get_line(table), std::move(vm));
  }
}

void read_rule(const TomlPart& part, toml::table& table, InventoryBuilder& builder) {
  if (cluster_pb::Rule rule; read_fields(part, table, rule, builder)) {
    builder.add_rule(part.get_line(table), std::move(rule));
  }
}

void read_datastore(const TomlPart& part, toml::table& table, InventoryBuilder& builder) {
  if (cluster_pb::DatastoreSpec datastore; read_fields(part, table, datastore, builder)) {
    builder.add_datastore(part.get_line(table), std::move(datastore));
  }
}

void read_host(const TomlPart& part, toml::table& table, InventoryBuilder& builder) {
  if (cluster_pb::HostLabels host; read_fields(part, table, host, builder)) {
    builder.add_host(part.get_line(table), std::move(host));
  }
}

void read_part(TomlPart& part, InventoryBuilder& builder) {
  const std::map<std::string_view, void (*)(const TomlPart&, toml::table&, InventoryBuilder&)>
      readers = {{"vms", read_vm},
                 {"rules", read_rule},
                 {"datastores", read_datastore},
                 {"hosts", read_host}};
  for (auto& [key, node] : *part.document) {
    // An inventory is often under version control, so the URL has a file of its own.
    if (key == "webhook_url_file" && node.is_string()) {
      builder.check_status(part.get_line(node), builder.load_webhook(node.as_string()->get()));
      continue;
    }
    toml::array* const tables = node.as_array();
    if (!readers.contains(key) || tables == nullptr ||
        !(tables->empty() || tables->is_array_of_tables())) {
      builder.check_status(
          part.get_line(node),
          make_error(ErrorCode::kInvalidArgument,
                     "unexpected '{}'; an inventory consists of [[vms]], [[rules]], "
                     "[[datastores]] and [[hosts]] tables, after an optional webhook_url_file",
                     key.str()));
      continue;
    }
    for (toml::node& table : *tables) {
      readers.at(key)(part, *table.as_table(), builder);
      table.as_table()->clear();  // Frees it while it is in the processor's cache.
    }
  }
}

// Written key by key because toml++ would sort `name` into the middle. A JSON scalar or array is
// also a TOML value, except that TOML requires DEL to be escaped.
void append_table(std::string_view name, const google::protobuf::Message& message,
                  std::string& text) {
  text += fmt::format("{}[[{}]]\n", text.empty() ? "" : "\n", name);
  const Json object = convert_to_json(message);
  for (const auto& [key, value] : object.get_ref<const Json::object_t&>()) {
    std::string json = dump_json(value);
    if (json.find('\x7f') != std::string::npos) {
      boost::replace_all(json, "\x7f", "\\u007f");
    }
    text.append(key).append(" = ").append(json).append("\n");
  }
}

}  // namespace

Result<Inventory> parse_toml_inventory(std::string_view text, const std::string& source_name,
                                       const FileLoader& load_file) {
  // Refuses an oversized file before toml++ spends seconds on it.
  if (count_vm_headers(text) > kMaxVmCount) {
    return make_error(ErrorCode::kTooLarge, "{} exceeds the limit of {} VMs", source_name,
                      kMaxVmCount);
  }
  std::vector<TomlPart> parts = parse_parts(text, source_name);
  QFENCE_RETURN_IF_ERROR(parts.back().document);
  InventoryBuilder builder(source_name, load_file);
  for (TomlPart& part : parts) {
    read_part(part, builder);
  }
  return builder.finish_inventory();
}

std::string format_toml_inventory(const Inventory& inventory) {
  std::string text;
  for (const cluster_pb::HostLabels& host : inventory.hosts) {
    append_table("hosts", host, text);
  }
  for (const cluster_pb::DatastoreSpec& datastore : inventory.datastores) {
    append_table("datastores", datastore, text);
  }
  for (const cluster_pb::VmSpec& vm : inventory.vms) {
    append_table("vms", vm, text);
  }
  for (const cluster_pb::Rule& rule : inventory.rules) {
    append_table("rules", rule, text);
  }
  return text;
}

}  // namespace qfence
