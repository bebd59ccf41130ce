#pragma once

// Renders the API's values for a terminal.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "formats/json/json.h"

namespace qfence::cli {

using Row = std::vector<std::string>;

// Null and an empty list become "-". Control characters are replaced.
std::string format_value(const Json& value);
// The next three also accept null.
std::string format_duration(const Json& milliseconds);
std::string format_memory(const Json& mib);
std::string format_time(const Json& unix_time_ms);  // In the local time zone.

// Returns "1 VM" or "2 VMs".
std::string format_count(std::size_t count, std::string_view noun);

// Pads each column to its widest cell.
std::string format_rows(const std::vector<Row>& rows);
// One line for each key of `object`.
std::string format_fields(const Json& object);

struct Column {
  // Shows the element's field `key`.
  Column(std::string title, const char* key,
         std::string (*format_field)(const Json&) = format_value);
  Column(std::string title, std::function<std::string(const Json& element)> format_cell)
      : title(std::move(title)), format_cell(std::move(format_cell)) {}

  std::string title;
  std::function<std::string(const Json& element)> format_cell;
};

// A title row, and one row for each of `elements`.
std::string format_table(const Json& elements, const std::vector<Column>& columns);

std::string format_event(const Json& event);
std::string format_rules(const Json& rules);

}  // namespace qfence::cli
