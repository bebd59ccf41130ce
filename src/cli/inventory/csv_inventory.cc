#include "cli/inventory/csv_inventory.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "cli/inventory/csv_header.h"
#include "cli/inventory/field_text.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

using cluster_pb::VmSpec;

bool is_blank(const std::string& cell) { return trim_text(cell).empty(); }

// Rows above the header are titles, unless they hold a VM, as after sorting with the header
// selected.
bool is_data_row(const CsvHeader& header, const CsvRow& row) {
  if (std::ranges::all_of(row.cells, is_blank) || row.cells == header.row.cells) {
    return false;
  }
  const std::size_t memory_index =
      std::ranges::find(header.keys, "memory_mib") - header.keys.begin();
  const bool has_memory = memory_index < row.cells.size() &&
                          parse_whole_number(trim_text(row.cells[memory_index]), true);
  if (trim_text(row.cells[0]).starts_with('#')) {
    // In a column that is not the inventory's, "#4711" is a value, not a comment.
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

void add_row(const CsvHeader& header, const CsvRow& row, InventoryBuilder& builder) {
  if (!builder.check_status(row.line, check_row_shape(header, row))) {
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
    } else if (!key.empty() && !value.empty()) {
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
