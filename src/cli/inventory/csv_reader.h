#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace qfence {

// A longer row is truncated to one cell more than this.
inline constexpr std::size_t kMaxCsvColumnCount = 1024;

struct CsvRow {
  std::size_t line = 0;  // The 1-based line on which the row starts.
  std::vector<std::string> cells;
};

bool has_comment_prefix(std::string_view text);

// Calls `visit` for each row, until it returns false. Returns the line of a row whose quotation
// marks are unbalanced, if there is one; no row after it is visited.
std::optional<std::size_t> read_csv_rows(std::string_view text, char delimiter,
                                         const std::function<bool(const CsvRow&)>& visit);

// Adds quotation marks if the cell needs them.
std::string format_csv_cell(std::string_view text);

}  // namespace qfence
