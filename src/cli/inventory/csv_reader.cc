#include "cli/inventory/csv_reader.h"

#include <csv.h>

#include <memory>

#include "cli/inventory/field_text.h"

namespace qfence {
namespace {

struct RowCollector {
  const std::function<bool(const CsvRow&)>& visit;
  CsvRow row;
  bool is_stopped = false;

  static void add_cell(void* data, std::size_t length, void* context) {
    std::vector<std::string>& cells = static_cast<RowCollector*>(context)->row.cells;
    if (cells.size() <= kMaxCsvColumnCount) {
      cells.emplace_back(std::string_view(static_cast<const char*>(data), length));
    }
  }

  static void end_row(int, void* context) {
    auto& collector = *static_cast<RowCollector*>(context);
    if (!collector.is_stopped && !collector.row.cells.empty()) {
      collector.is_stopped = !collector.visit(collector.row);
    }
    collector.row.cells.clear();
    collector.row.line = 0;
  }
};

// Whether `line`, the first of its row, is a comment or a title, whose quotation marks quote no
// cell.
bool is_free_text(std::string_view line, char delimiter) {
  const std::string_view first_cell = line.substr(0, line.find(delimiter));
  const std::string_view text = trim_text(first_cell);
  const bool has_one_cell = line.find_first_not_of(std::string(" \r\n") + delimiter,
                                                   first_cell.size()) == std::string_view::npos;
  const bool has_inner_quote = !text.starts_with('"') && text.find('"') != std::string_view::npos;
  return text.starts_with("# ") || text.starts_with("##") ||
         (has_inner_quote && (has_one_cell || has_comment_prefix(text)));
}

}  // namespace

bool has_comment_prefix(std::string_view text) { return trim_text(text).starts_with('#'); }

std::optional<std::size_t> read_csv_rows(std::string_view text, char delimiter,
                                         const std::function<bool(const CsvRow&)>& visit) {
  csv_parser parser{};
  ::csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  const std::unique_ptr<csv_parser, decltype(&::csv_free)> cleanup(&parser, ::csv_free);
  ::csv_set_delim(&parser, delimiter);
  RowCollector collector{visit};
  // libcsv counts no lines, so it gets one at a time.
  for (std::size_t line = 1; !text.empty() && !collector.is_stopped; ++line) {
    std::string bytes(take_line(text));
    if (collector.row.line == 0) {
      collector.row.line = line;
      if (is_free_text(bytes, delimiter)) {
        std::erase(bytes, '"');
      }
    }
    if (::csv_parse(&parser, bytes.data(), bytes.size(), RowCollector::add_cell,
                    RowCollector::end_row, &collector) != bytes.size()) {
      return collector.row.line;
    }
  }
  if (::csv_fini(&parser, RowCollector::add_cell, RowCollector::end_row, &collector) != 0) {
    return collector.row.line;
  }
  return std::nullopt;
}

std::string format_csv_cell(std::string_view text) {
  if (text.find_first_of(",;\" \t\r\n") == std::string_view::npos) {
    return std::string(text);
  }
  std::string cell(::csv_write(nullptr, 0, text.data(), text.size()), '\0');
  ::csv_write(cell.data(), cell.size(), text.data(), text.size());
  return cell;
}

}  // namespace qfence
