#include "cli/inventory/inventory_file.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "base/os/files.h"
#include "cli/inventory/csv_inventory.h"
#include "cli/inventory/toml_inventory.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence {

std::optional<InventoryFormat> find_inventory_format(std::string name) {
  boost::to_lower(name);
  std::erase(name, '.');
  if (name == "csv" || name == "tsv" || name == "txt") {
    return InventoryFormat::kCsv;
  }
  return name == "toml" ? std::optional(InventoryFormat::kToml) : std::nullopt;
}

Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_bytes) {
  std::error_code error;
  if (const std::uintmax_t size = std::filesystem::file_size(path, error);
      !error && size > max_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} exceeds the limit of {} bytes",
                      path.string(), max_bytes);
  }
  Result<std::string> text = read_file(path, max_bytes);
  if (!text) {
    return make_error(ErrorCode::kInvalidArgument, "{}", text.error().message);
  }
  if (text->find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} contains null bytes, as UTF-16 text and workbooks do; save it as UTF-8 "
                      "text (in a spreadsheet, \"CSV UTF-8\")",
                      path.string());
  }
  if (constexpr std::string_view kByteOrderMark = "\ufeff"; text->starts_with(kByteOrderMark)) {
    text->erase(0, kByteOrderMark.size());
  }
  return text;
}

Result<std::string> read_libvirt_xml(const std::filesystem::path& path) {
  Result<std::string> xml = read_text_file(path, kMaxLibvirtXmlBytes);
  // Empty XML would define a stand-in VM.
  if (xml && xml->empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is empty", path.string());
  }
  return xml;
}

Result<Inventory> read_inventory(const std::filesystem::path& path, InventoryFormat format) {
  const Result<std::string> text = read_text_file(path, kMaxInventoryBytes);
  QFENCE_RETURN_IF_ERROR(text);
  const auto parse_text =
      format == InventoryFormat::kCsv ? parse_csv_inventory : parse_toml_inventory;
  return parse_text(*text, path.string(), [&](const std::string& xml_path) {
    return read_libvirt_xml(path.parent_path() / xml_path);
  });
}

Json convert_inventory_to_json(const Inventory& inventory) {
  Json document{{"vms", Json::array()}, {"rules", Json::array()}};
  for (const cluster_pb::VmSpec& vm : inventory.vms) {
    document["vms"].push_back(convert_to_json(vm));
  }
  for (const cluster_pb::Rule& rule : inventory.rules) {
    document["rules"].push_back(convert_to_json(rule));
  }
  for (const cluster_pb::DatastoreSpec& datastore : inventory.datastores) {
    document["datastores"].push_back(convert_to_json(datastore));
  }
  for (const cluster_pb::HostLabels& host : inventory.hosts) {
    document["hosts"].push_back(convert_to_json(host));
  }
  return document;
}

}  // namespace qfence
