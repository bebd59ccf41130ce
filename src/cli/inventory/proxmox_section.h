#pragma once

// The syntax of Proxmox VE's configuration files.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace qfence::proxmox {

// Each entry is "FILE:LINE: message".
struct Report {
  std::vector<std::string> errors;
  std::vector<std::string> warnings;
};

// A "type: id" section of an HA file, or the current configuration of one VM.
// The take_ methods remove their key, and report a bad value and return the fallback.
struct Section {
  std::string location;  // "FILE:LINE"
  std::string type;
  std::string id;
  std::map<std::string, std::string> values;
  Report* report = nullptr;

  std::string take_text(const std::string& key, const std::string& fallback = "");
  bool take_flag(const std::string& key, bool fallback);
  std::uint32_t take_number(const std::string& key, std::uint32_t fallback);

  void add_error(std::string_view message) const;
  void add_warning(std::string_view message) const;
  // Warns of each key that has not been taken.
  void report_remaining_keys();
};

// Parses resources.cfg, groups.cfg or rules.cfg.
std::vector<Section> parse_sections(std::string_view text, const std::string& source_name,
                                    Report& report);

// Parses qemu-server/ID.conf, up to the first snapshot or pending change.
Section parse_vm_configuration(std::string_view text, const std::string& source_name,
                               const std::string& id, Report& report);

}  // namespace qfence::proxmox
