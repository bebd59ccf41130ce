#include "base/check.h"
#include "cli/inventory/csv_inventory.h"
#include "cli/inventory/proxmox_rules.h"
#include "cli/inventory/toml_inventory.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const FileLoader load_file = [](const std::string&) { return std::string("<domain/>"); };
  std::ignore = parse_toml_inventory(input, "input", load_file);
  const auto normalize_csv = [&](std::string_view text) {
    return parse_csv_inventory(text, "input", load_file).and_then([](const Inventory& inventory) {
      return format_csv_inventory(inventory.vms);
    });
  };
  if (const Result<std::string> text = normalize_csv(input)) {
    QFENCE_CHECK(normalize_csv(*text) == *text, "the export does not round-trip: {}", *text);
  }
  proxmox::Report report;
  proxmox::parse_vm_configuration(input, "input", "1", report);
  for (proxmox::Section& section : proxmox::parse_sections(input, "input", report)) {
    std::ignore = section.type == "group"
                      ? proxmox::convert_group(section, {"a"})
                      : proxmox::convert_rule(section, {{"1", "a"}, {"2", "b"}});
  }
  return 0;
}
