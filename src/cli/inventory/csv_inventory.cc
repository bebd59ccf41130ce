#include "cli/inventory/csv_inventory.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/inventory/csv_header.h"
#include "cli/inventory/field_text.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

using cluster_pb::VmSpec;

bool is_blank(const std::string& cell) { return trim_text(cell).empty(); }

// Empty if the header or the row lacks the column.
std::string_view get_cell(const CsvHeader& header, const CsvRow& row, std::string_view key) {
  const std::size_t index = std::ranges::find(header.keys, key) - header.keys.begin();
  return index < std::min(header.keys.size(), row.cells.size()) ? trim_text(row.cells[index]) : "";
}

// Rows above the header are titles, unless they hold a VM, as after sorting with the header
// selected.
bool is_data_row(const CsvHeader& header, const CsvRow& row) {
  if (std::ranges::all_of(row.cells, is_blank) || row.cells == header.row.cells) {
    return false;
  }
  const bool has_memory =
      parse_memory_mib(get_cell(header, row, "memory_mib"), header.memory_unit, true).has_value();
  if (has_comment_prefix(row.cells[0])) {
    // In a column that is not the inventory's, it can be a value; check_comment_prefix() decides.
    return header.keys[0].empty() && has_memory;
  }
  return row.line > header.row.line || has_memory;
}

Status check_row_shape(const CsvHeader& header, const CsvRow& row) {
  if (row.line < header.row.line) {
    return make_error(ErrorCode::kInvalidArgument, "this row is above the header on line {}",
                      header.row.line);
  }
  const auto excess_begin =
      row.cells.begin() + std::min(std::ssize(header.keys), std::ssize(row.cells));
  if (!std::all_of(excess_begin, row.cells.end(), is_blank)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the row has {} cells but the header has {}; quote a value that contains the delimiter",
        row.cells.size(), header.keys.size());
  }
  return {};
}

Status set_power_state(VmSpec& vm, std::string_view text) {
  static const std::map<std::string, bool> kEnabledByState = {
      {"poweredon", true},  {"active", true},   {"running", true},  {"poweredoff", false},
      {"suspended", false}, {"offline", false}, {"planned", false}, {"staged", false},
      {"failed", false},    {"paused", false},  {"stopped", false}, {"decommissioning", false}};
  std::string state = boost::to_lower_copy(std::string(text));
  std::erase(state, ' ');
  const auto entry = kEnabledByState.find(state);
  if (entry == kEnabledByState.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unknown power state '{:.64}'; expected one such as poweredOn, poweredOff, "
                      "active or offline, or add the column enabled",
                      text);
  }
  vm.set_enabled(entry->second);
  return {};
}

// Returns false if `text` is not a restart priority of vSphere HA.
bool set_restart_priority(VmSpec& vm, std::string_view text) {
  static const std::map<std::string, std::uint32_t> kPrioritiesByName = {
      {"lowest", 0}, {"low", 250},     {"medium", 500}, {"clusterrestartpriority", 500},
      {"high", 750}, {"highest", 1000}};
  const std::string name = boost::to_lower_copy(std::string(text));
  const auto entry = kPrioritiesByName.find(name);
  if (entry != kPrioritiesByName.end()) {
    vm.set_priority(entry->second);
  } else if (name == "disabled" && !vm.has_ha()) {
    vm.set_ha(false);
  }
  return entry != kPrioritiesByName.end() || name == "disabled";
}

// Whether the row defines a VM. "#4711" is a value, "# bob" starts a comment, and "#bob" may be
// either.
bool check_comment_prefix(const CsvHeader& header, const CsvRow& row, InventoryBuilder& builder) {
  const std::string_view cell = trim_text(row.cells[0]);
  if (!has_comment_prefix(cell) || cell.find_first_of("0123456789") == 1) {
    return true;
  }
  if (row.cells[0].find_first_of(" #", row.cells[0].find('#') + 1) == row.cells[0].find('#') + 1) {
    builder.add_warning(row.line,
                        fmt::format("VM {:.64} is commented out", get_cell(header, row, "name")));
    return false;
  }
  return builder.check_status(
      row.line,
      make_error(ErrorCode::kInvalidArgument,
                 "'{:.64}' is either a value or a comment; remove the #, or add a space after it",
                 cell));
}

void add_row(const CsvHeader& header, const CsvRow& row, InventoryBuilder& builder) {
  if (trim_text(row.cells[0]).starts_with("```")) {
    builder.check_status(row.line, make_error(ErrorCode::kInvalidArgument,
                                              "this line is a Markdown code fence; remove it"));
    return;
  }
  if (!check_comment_prefix(header, row, builder) ||
      !builder.check_status(row.line, check_row_shape(header, row))) {
    return;
  }
  if (parse_boolean(get_cell(header, row, kTemplateKey)).value_or(false)) {
    builder.add_warning(row.line,
                        fmt::format("the template {} is skipped", get_cell(header, row, "name")));
    return;
  }
  // Spreadsheets delimit with commas only in locales whose decimal separator is the period.
  const bool has_comma_groups = header.delimiter == ',';
  VmSpec vm;
  std::string xml_path;
  bool is_valid = true;
  for (std::size_t index = 0; index < header.keys.size(); ++index) {
    const std::string& key = header.keys[index];
    const std::string_view cell = index < row.cells.size() ? row.cells[index] : std::string_view();
    const std::string_view value = trim_text(cell);
    if (key == kXmlFileKey) {
      xml_path = value;
    } else if (value.empty() && is_required_column(key)) {
      is_valid = builder.check_status(row.line,
                                      make_error(ErrorCode::kInvalidArgument, "{} is empty", key));
    } else if (key == "memory_mib") {
      is_valid &= builder.check_status(
          row.line,
          parse_memory_mib(value, header.memory_unit, has_comma_groups).map([&](std::uint64_t mib) {
            vm.set_memory_mib(mib);
          }));
    } else if (key == kPowerStateKey && !value.empty()) {
      is_valid &= builder.check_status(row.line, set_power_state(vm, value));
    } else if (key == kRestartPriorityKey && !value.empty()) {
      if (!set_restart_priority(vm, value)) {
        builder.add_warning(row.line,
                            fmt::format("the unknown restart priority '{:.64}' is ignored", value));
      }
    } else if (!key.empty() && key != kTemplateKey && !value.empty()) {
      is_valid &= builder.check_status(
          row.line,
          set_field_from_text(vm, key, key == "libvirt_xml" ? cell : value, has_comma_groups));
    }
  }
  if (boost::iequals(vm.name(), "total") || boost::iequals(vm.name(), "subtotal")) {
    is_valid = builder.check_status(
        row.line, make_error(ErrorCode::kInvalidArgument,
                             "'{}' appears to be a row of sums, not a VM; delete it", vm.name()));
  }
  if (is_valid && builder.check_status(row.line, builder.load_libvirt_xml(xml_path, vm))) {
    builder.add_vm(row.line, std::move(vm));
  }
}

std::string format_value(const Json& value) {
  if (value.is_array()) {
    return fmt::format("{}", fmt::join(value.get<std::vector<std::string>>(), " "));
  }
  return value.is_string() ? value.get<std::string>() : dump_json(value);
}

// The first four fields, and each other field that some VM sets.
std::vector<std::string> select_columns(const std::vector<Json>& objects) {
  std::vector<std::string> keys;
  for (int index = 0; index < VmSpec::descriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *VmSpec::descriptor()->field(index);
    if (field.number() <= VmSpec::kPriorityFieldNumber ||
        std::ranges::any_of(objects,
                            [&](const Json& object) { return object.contains(field.name()); })) {
      keys.push_back(field.name());
    }
  }
  return keys;
}

}  // namespace

Result<Inventory> parse_csv_inventory(std::string_view text, const std::string& source_name,
                                      const FileLoader& load_file) {
  InventoryBuilder builder(source_name, load_file);
  const std::optional<CsvHeader> header = find_csv_header(text);
  if (!header) {
    builder.check_status(
        1, make_error(ErrorCode::kInvalidArgument,
                      "expected a header row with the columns name, memory_mib and vcpus"));
  } else if (check_csv_header(*header, builder)) {
    std::size_t row_count = 0;
    const auto malformed_line = read_csv_rows(text, header->delimiter, [&](const CsvRow& row) {
      if (is_data_row(*header, row)) {
        add_row(*header, row, builder);
        ++row_count;
      }
      return row_count <= kMaxVmCount;  // The builder has reported the excess.
    });
    if (malformed_line) {
      builder.check_status(*malformed_line,
                           make_error(ErrorCode::kInvalidArgument,
                                      "unbalanced quotation mark; quote the whole cell, and double "
                                      "each quotation mark inside it"));
    }
  }
  return builder.finish_inventory();
}

Result<std::string> format_csv_inventory(const std::vector<VmSpec>& vms) {
  std::vector<Json> objects;
  std::ranges::transform(vms, std::back_inserter(objects), convert_to_json);
  const std::vector<std::string> keys = select_columns(objects);
  std::string text = fmt::format("{}\n", fmt::join(keys, ","));
  for (const Json& object : objects) {
    for (const std::string& key : keys) {
      const std::string value = object.contains(key) ? format_value(object[key]) : "";
      if (value.find_first_of("=+-@\t\r") == 0) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "VM {}: a spreadsheet would evaluate {} as a formula; export TOML instead",
            format_value(object["name"]), key);
      }
      text += format_csv_cell(value) + ",";
    }
    text.back() = '\n';
  }
  return text;
}

}  // namespace qfence
