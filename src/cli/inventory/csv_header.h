#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/inventory/csv_reader.h"
#include "cli/inventory/inventory_builder.h"

namespace qfence {

// Columns of other managers' exports whose values need translation.
inline constexpr std::string_view kPowerStateKey = "power_state";
inline constexpr std::string_view kRestartPriorityKey = "restart_priority";
inline constexpr std::string_view kTemplateKey = "template";

struct CsvHeader {
  char delimiter = ',';
  CsvRow row;
  // For each column, a field of VmSpec, kXmlFileKey or one of the above; empty if it is ignored.
  std::vector<std::string> keys;
  std::string memory_unit;  // Empty if the title of the memory column names none.
};

bool is_required_column(std::string_view key);

// Returns the delimiter and the row, among the first ones, that yield the most known column names.
std::optional<CsvHeader> find_csv_header(std::string_view text);

// Reports missing, repeated, misspelled and ignored columns. Returns false after an error.
bool check_csv_header(const CsvHeader& header, InventoryBuilder& builder);

}  // namespace qfence
