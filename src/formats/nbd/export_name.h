#pragma once

// NBD has no field for an owner, so the export name carries it:
//   DISK/epoch=N/host=HOST[/instance=ID][/standby=1][/readonly=1][/existing=1]

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/integer_parser.h"

namespace qfence::nbd {

constexpr std::size_t kMaxIdentifierLength = 128;

struct ExportName {
  std::string disk;
  std::uint64_t epoch = 0;
  std::string host;
  // Unique to one VM process and constant across its reconnections. Defaults to DISK.HOST.EPOCH.
  std::string instance;
  // A migration target: the disk's epoch is raised at the first write instead of at the open.
  bool is_standby = false;
  // A reader: it is admitted at any epoch, never owns the disk, and cannot write.
  bool is_read_only = false;
  bool must_exist = false;  // The open creates no image.

  bool operator==(const ExportName&) const = default;
};

// True if `text` can be a disk, host or instance: safe as a file name and as a CSV field.
inline bool is_valid_identifier(std::string_view text) {
  const auto is_allowed = [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
           (character >= '0' && character <= '9') || character == '_' || character == '-' ||
           character == '.' || character == ':';
  };
  return !text.empty() && text.size() <= kMaxIdentifierLength && text[0] != '.' && text[0] != '-' &&
         std::ranges::all_of(text, is_allowed);
}

inline std::string format_export_name(const ExportName& name) {
  return name.disk + "/epoch=" + std::to_string(name.epoch) + "/host=" + name.host +
         (name.instance.empty() ? "" : "/instance=" + name.instance) +
         (name.is_standby ? "/standby=1" : "") + (name.is_read_only ? "/readonly=1" : "") +
         (name.must_exist ? "/existing=1" : "");
}

inline std::string describe_missing_image(const std::string& disk) {
  return "the used image disks/" + disk +
         ".img is missing; list its shard in `storage`, move it, or create an empty file for a "
         "blank disk";
}

// Stores one KEY=VALUE component in `name`. Returns false if it is unknown, invalid or repeated.
inline bool parse_export_attribute(std::string_view attribute, ExportName& name) {
  const std::string_view value = attribute.substr(attribute.find('=') + 1);
  if (attribute.starts_with("epoch=") && name.epoch == 0) {
    name.epoch = parse_unsigned(value).value_or(0);
    return name.epoch != 0;
  }
  if (attribute.starts_with("host=") && name.host.empty()) {
    name.host = value;
    return is_valid_identifier(value);
  }
  if (attribute.starts_with("instance=") && name.instance.empty()) {
    name.instance = value;
    return is_valid_identifier(value);
  }
  if (attribute == "standby=1" && !name.is_standby) {
    name.is_standby = true;
    return true;
  }
  if (attribute == "readonly=1" && !name.is_read_only) {
    name.is_read_only = true;
    return true;
  }
  if (attribute == "existing=1" && !name.must_exist) {
    name.must_exist = true;
    return true;
  }
  return false;
}

// Accepts the attributes in any order.
inline std::optional<ExportName> parse_export_name(std::string_view text) {
  ExportName name{.disk = std::string(text.substr(0, text.find('/')))};
  text.remove_prefix(name.disk.size());
  while (!text.empty()) {
    text.remove_prefix(1);
    const std::string_view attribute = text.substr(0, text.find('/'));
    if (!parse_export_attribute(attribute, name)) {
      return std::nullopt;
    }
    text.remove_prefix(attribute.size());
  }
  if (!is_valid_identifier(name.disk) || name.epoch == 0 || name.host.empty()) {
    return std::nullopt;
  }
  return name;
}

// Returns the index of the block service that stores `disk`: its 32-bit FNV-1a hash modulo
// shard_count. Stored data depends on this function. Precondition: shard_count > 0.
constexpr std::size_t choose_shard(std::string_view disk, std::size_t shard_count) {
  std::uint32_t hash = 2166136261;
  for (const char character : disk) {
    hash = (hash ^ static_cast<unsigned char>(character)) * 16777619;
  }
  return hash % shard_count;
}

}  // namespace qfence::nbd
