#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cli/inventory/inventory.h"
#include "formats/json/json.h"

namespace qfence {

enum class InventoryFormat { kToml, kCsv };

// `name` is a format's name or a file name extension, in any letter case.
std::optional<InventoryFormat> find_inventory_format(std::string name);

// Returns the file's UTF-8 text without a byte order mark. Refuses a file with null bytes.
Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_bytes);
Result<std::string> read_libvirt_xml(const std::filesystem::path& path);
Result<Inventory> read_inventory(const std::filesystem::path& path, InventoryFormat format);

// Returns the body of POST /v1/vms/apply.
Json convert_inventory_to_json(const Inventory& inventory);

}  // namespace qfence
