#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/inventory/csv_reader.h"
#include "cli/inventory/inventory_builder.h"

namespace qfence {

struct CsvHeader {
  char delimiter = ',';
  CsvRow row;
  // For each column, a field of VmSpec or kXmlFileKey; empty if the column is not an inventory's.
  std::vector<std::string> keys;
};

bool is_required_column(std::string_view key);

// Returns the delimiter and the row, among the first ones, that yield the most known column names.
std::optional<CsvHeader> find_csv_header(std::string_view text);

// Reports missing, repeated, misspelled and ignored columns. Returns false after an error.
bool check_csv_header(const CsvHeader& header, InventoryBuilder& builder);

}  // namespace qfence
