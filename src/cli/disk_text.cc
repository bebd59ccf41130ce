#include "cli/disk_text.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/text_format.h"

namespace qfence::cli {
namespace {

std::string format_disk_detail(const Json& disk) {
  std::vector<std::string> parts;
  if (disk.at("local")) {
    parts.push_back(disk.at("local_host").is_null()
                        ? "local to a removed host"
                        : "local to " + format_value(disk.at("local_host")));
  }
  if (!disk.at("superseded_by").is_null()) {
    parts.push_back("superseded by " + format_value(disk.at("superseded_by")));
  }
  for (const auto& [key, text] : {std::pair("shareable", "shareable"),
                                  {"pending", "from the next start"},
                                  {"vm_removed", "its VM is removed"}}) {
    if (disk.at(key)) {
      parts.emplace_back(text);
    }
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace

std::string format_disk_table(const Json& disks) {
  return format_table(disks, {{"VM", "vm"},
                              {"TARGET", "target"},
                              {"ROLE", "role"},
                              {"SOURCE", "source"},
                              {"FORMAT", "format"},
                              {"STORAGE KEY", "storage_key"},
                              {"DETAIL", format_disk_detail}});
}

}  // namespace qfence::cli
