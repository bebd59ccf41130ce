#include "cli/inventory/csv_header.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "cli/inventory/field_text.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxHeaderLine = 100;

// Reduces "Memory (MiB)" and "memory_mib" to "memorymib".
std::string normalize_title(std::string_view title) {
  std::string result;
  for (const unsigned char character : title) {
    if (std::isalnum(character) != 0) {
      result += static_cast<char>(std::tolower(character));
    }
  }
  return result;
}

const std::map<std::string, std::string>& get_keys_by_title() {
  static const auto kKeysByTitle = [] {
    std::map<std::string, std::string> keys;
    keys.emplace(normalize_title(kXmlFileKey), kXmlFileKey);
    const google::protobuf::Descriptor& descriptor = *cluster_pb::VmSpec::descriptor();
    for (int index = 0; index < descriptor.field_count(); ++index) {
      keys.emplace(normalize_title(descriptor.field(index)->name()),
                   descriptor.field(index)->name());
    }
    return keys;
  }();
  return kKeysByTitle;
}

// Assigns `key` to the first of `titles` that the header has, unless a column has that key or
// native_key. Returns that title.
std::string assign_alias(CsvHeader& header, const std::vector<std::string>& header_titles,
                         std::string_view key, const std::vector<std::string>& titles,
                         std::string_view native_key = {}) {
  if (std::ranges::count(header.keys, native_key.empty() ? key : native_key) > 0) {
    return "";
  }
  for (const std::string& title : titles) {
    for (std::size_t index = 0; index < header_titles.size(); ++index) {
      if (header_titles[index] == title) {
        header.keys[index] = key;
      }
    }
    if (std::ranges::count(header.keys, key) > 0) {
      return title;
    }
  }
  return "";
}

// Also accepts the titles of RVTools, PowerCLI and NetBox.
CsvHeader parse_header(char delimiter, const CsvRow& row) {
  CsvHeader header{delimiter, row, {}, "mib"};
  std::vector<std::string> titles;
  for (const std::string& cell : row.cells) {
    const auto entry = get_keys_by_title().find(titles.emplace_back(normalize_title(cell)));
    header.keys.push_back(entry != get_keys_by_title().end() ? entry->second : "");
  }
  assign_alias(header, titles, "name", {"vm", "vmname"});
  assign_alias(header, titles, "vcpus", {"numcpu", "cpus", "vcpu"});
  // In a table that is not from NetBox, a column Status may hold any text.
  const bool is_netbox = std::ranges::count(titles, "memorymb") > 0;
  const std::string state_title =
      assign_alias(header, titles, kPowerStateKey,
                   is_netbox ? std::vector<std::string>{"powerstate", "status"}
                             : std::vector<std::string>{"powerstate"},
                   "enabled");
  assign_alias(header, titles, kRestartPriorityKey, {"harestartpriority"}, "priority");
  assign_alias(header, titles, kTemplateKey, {"template"});
  for (const std::string unit : {"mib", "mb", "gib", "gb", "kib", "kb", "tib", "tb", "bytes", ""}) {
    if (!assign_alias(header, titles, "memory_mib", {"memory" + unit, "ram" + unit}).empty()) {
      const bool is_rvtools = state_title == "powerstate" && std::ranges::count(titles, "cpus") > 0;
      header.memory_unit = unit.empty() && is_rvtools ? "mib" : unit;
    }
  }
  return header;
}

// Ignoring a misspelled optional column would silently give every VM the default.
Status check_spelling(const CsvHeader& header, std::string_view title) {
  const std::string normalized_title = normalize_title(title.substr(0, 64));
  for (const auto& [known_title, key] : get_keys_by_title()) {
    // Renaming a column with a size in another unit would change its meaning.
    if (key != "memory_mib" &&
        compute_edit_distance(normalized_title, known_title) <=
            std::min<std::size_t>(known_title.size() / 4, 2) &&
        std::ranges::count(header.keys, key) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown column '{}' resembles {}; rename it",
                        title, key);
    }
  }
  return {};
}

}  // namespace

bool is_required_column(std::string_view key) {
  return key == "name" || key == "memory_mib" || key == "vcpus";
}

std::optional<CsvHeader> find_csv_header(std::string_view text) {
  std::optional<CsvHeader> best_header;
  std::tuple<bool, bool, std::size_t> best_score;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    read_csv_rows(text, delimiter, [&](const CsvRow& row) {
      CsvHeader header = parse_header(delimiter, row);
      const std::size_t key_count = header.keys.size() - std::ranges::count(header.keys, "");
      // A comment is the header only if no other row names two columns.
      if (const std::tuple score(key_count > 1 && !has_comment_prefix(row.cells[0]),
                                 std::ranges::count_if(header.keys, is_required_column) >= 3,
                                 key_count);
          score > best_score) {
        best_score = score;
        best_header = std::move(header);
      }
      return row.line < kMaxHeaderLine;
    });
  }
  return best_header;
}

bool check_csv_header(const CsvHeader& header, InventoryBuilder& builder) {
  const std::size_t line = header.row.line;
  if (header.keys.size() > kMaxCsvColumnCount) {
    return builder.check_status(
        line, make_error(ErrorCode::kTooLarge, "the header exceeds the limit of {} columns",
                         kMaxCsvColumnCount));
  }
  bool is_valid = true;
  for (const auto& [title, key] : get_keys_by_title()) {
    const auto count = std::ranges::count(header.keys, key);
    if (count > 1 || (is_required_column(key) && count == 0)) {
      is_valid =
          builder.check_status(line, make_error(ErrorCode::kInvalidArgument, "the column {} is {}",
                                                key, count == 0 ? "missing" : "repeated"));
    }
  }
  for (std::size_t index = 0; index < header.keys.size(); ++index) {
    const std::string_view title = trim_text(header.row.cells[index]);
    if (header.keys[index].empty() && !title.empty()) {
      is_valid &= builder.check_status(line, check_spelling(header, title));
      builder.add_warning(line, fmt::format("the unknown column '{}' is ignored", title));
    }
  }
  return is_valid;
}

}  // namespace qfence
