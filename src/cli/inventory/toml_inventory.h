#pragma once

#include <string>
#include <string_view>

#include "cli/inventory/inventory.h"

namespace qfence {

Result<Inventory> parse_toml_inventory(std::string_view text, const std::string& source_name,
                                       const FileLoader& load_file);

std::string format_toml_inventory(const Inventory& inventory);

}  // namespace qfence
