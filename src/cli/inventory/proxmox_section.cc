#include "cli/inventory/proxmox_section.h"

#include <fmt/format.h>

#include "base/text.h"
#include "cli/inventory/field_text.h"

namespace qfence::proxmox {
namespace {

// Returns the trimmed text before and after the first of `separators`.
std::pair<std::string, std::string> split_pair(std::string_view text, std::string_view separators) {
  const std::size_t index = text.find_first_of(separators);
  return {std::string(trim_text(text.substr(0, index))),
          std::string(index == std::string_view::npos ? "" : trim_text(text.substr(index + 1)))};
}

std::string format_message(const Section& section, std::string_view message) {
  return section.location + ": " +
         sanitize_text(fmt::format("{} {}: {}", section.type, section.id, message));
}

}  // namespace

std::string Section::take_text(const std::string& key, const std::string& fallback) {
  auto entry = values.extract(key);
  return entry ? entry.mapped() : fallback;
}

bool Section::take_flag(const std::string& key, bool fallback) {
  const std::string text = take_text(key, fallback ? "1" : "0");
  const std::optional<bool> value = text.empty() ? true : parse_boolean(text);
  if (!value) {
    add_error(fmt::format("{} '{}' must be 0 or 1", key, text));
  }
  return value.value_or(fallback);
}

std::uint32_t Section::take_number(const std::string& key, std::uint32_t fallback) {
  const std::string text = take_text(key, std::to_string(fallback));
  const std::optional<std::uint64_t> value = parse_whole_number(text);
  if (!value || *value > UINT32_MAX) {
    add_error(fmt::format("{} '{}' must be an integer from 0 to {}", key, text, UINT32_MAX));
    return fallback;
  }
  return *value;
}

void Section::add_error(std::string_view message) const {
  report->errors.push_back(format_message(*this, message));
}

void Section::add_warning(std::string_view message) const {
  report->warnings.push_back(format_message(*this, message));
}

void Section::report_remaining_keys() {
  for (const auto& [key, value] : std::exchange(values, {})) {
    add_warning(fmt::format("'{} {}' has no equivalent", key, value));
  }
}

std::vector<Section> parse_sections(std::string_view text, const std::string& source_name,
                                    Report& report) {
  std::vector<Section> sections;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = trim_text(take_line(text));
    if (line.empty() || line.starts_with('#')) {
      continue;
    }
    const std::string location = fmt::format("{}:{}", source_name, line_number);
    // Indentation is not needed to tell a header from a key, and is easily lost in a copy.
    if (line.find(':') < line.find_first_of(" \t")) {
      auto [type, id] = split_pair(line, ":");
      sections.push_back({location, std::move(type), std::move(id), {}, &report});
    } else if (sections.empty()) {
      report.errors.push_back(location + ": expected a section header, TYPE: ID");
      break;
    } else if (const auto [entry, is_new] = sections.back().values.insert(split_pair(line, " \t"));
               !is_new) {
      report.errors.push_back(
          fmt::format("{}: the key {} is repeated", location, sanitize_text(entry->first)));
    }
  }
  return sections;
}

Section parse_vm_configuration(std::string_view text, const std::string& source_name,
                               const std::string& id, Report& report) {
  Section section{source_name, "vm", id, {}, &report};
  while (!text.empty()) {
    const std::string_view line = trim_text(take_line(text));
    if (line.starts_with('[')) {
      break;
    }
    if (!line.starts_with('#') && line.find(':') != std::string_view::npos) {
      auto [key, value] = split_pair(line, ":");
      section.values[key] = std::move(value);
    }
  }
  if (section.values.empty()) {
    section.add_error("the file has no KEY: VALUE line");
  }
  return section;
}

}  // namespace qfence::proxmox
