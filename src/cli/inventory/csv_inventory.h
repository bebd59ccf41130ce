#pragma once

#include <string>
#include <string_view>

#include "cli/inventory/inventory.h"

namespace qfence {

Result<Inventory> parse_csv_inventory(std::string_view text, const std::string& source_name,
                                      const FileLoader& load_file);

// CSV has no representation of rules.
Result<std::string> format_csv_inventory(const std::vector<cluster_pb::VmSpec>& vms);

}  // namespace qfence
