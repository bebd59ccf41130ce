#include "cli/text_format.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "base/text.h"

namespace qfence::cli {

std::string format_value(const Json& value) {
  if (value.empty()) {
    return "-";
  }
  if (value.is_boolean()) {
    return value ? "yes" : "no";
  }
  if (value.is_structured()) {
    std::vector<std::string> parts;
    for (const auto& item : value.items()) {
      parts.push_back((value.is_object() ? item.key() + "=" : "") + format_value(item.value()));
    }
    return fmt::format("{}", fmt::join(parts, value.is_object() ? " " : ", "));
  }
  return value.is_string() ? sanitize_text(value.get_ref<const std::string&>(), 2048)
                           : dump_json(value);
}

std::string format_duration(const Json& milliseconds) {
  if (milliseconds.is_null()) {
    return "-";
  }
  const double seconds = milliseconds.get<double>() / 1000;
  if (seconds < 120) {
    return fmt::format("{:.1f} s", seconds);
  }
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60)
                        : fmt::format("{:.1f} h", seconds / 3600);
}

std::string format_memory(const Json& mib) {
  if (mib.is_null()) {
    return "-";
  }
  double amount = mib;
  for (const char* unit : {"MiB", "GiB", "TiB"}) {
    if (amount < 1024) {
      return fmt::format("{:.4g} {}", amount, unit);
    }
    amount /= 1024;
  }
  return fmt::format("{:.4g} PiB", amount);
}

std::string format_time(const Json& unix_time_ms) {
  if (unix_time_ms.is_null()) {
    return "-";
  }
  const std::int64_t time_ms = unix_time_ms;
  return fmt::format("{:%F %T}.{:03}", fmt::localtime(time_ms / 1000), time_ms % 1000);
}

std::string format_count(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_rows(const std::vector<Row>& rows) {
  // A wider cell shifts the rest of its own row only.
  constexpr std::size_t kMaxColumnWidth = 64;
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index + 1 < row.size(); ++index) {
      widths[index] = std::clamp(row[index].size(), widths[index], kMaxColumnWidth);
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      fmt::format_to(std::back_inserter(text), "{:{}}  ", row[index], widths[index]);
    }
    text.resize(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

std::string format_fields(const Json& object) {
  std::vector<Row> rows;
  for (const auto& item : object.items()) {
    rows.push_back({item.key(), format_value(item.value())});
  }
  return format_rows(rows);
}

Column::Column(std::string title, const char* key, std::string (*format_field)(const Json&))
    : Column(std::move(title),
             [=](const Json& element) { return format_field(element.value(key, Json())); }) {}

std::string format_table(const Json& elements, const std::vector<Column>& columns) {
  std::vector<Row> rows(elements.size() + 1, Row(columns.size()));
  std::ranges::transform(columns, rows[0].begin(), &Column::title);
  for (std::size_t index = 0; index < elements.size(); ++index) {
    std::ranges::transform(columns, rows[index + 1].begin(), [&](const Column& column) {
      return column.format_cell(elements.at(index));
    });
  }
  return format_rows(rows);
}

std::string format_event(const Json& event) {
  const auto get_field = [&](const char* key) { return format_value(event.at(key)); };
  const std::string type = get_field("type");
  std::string text = fmt::format("{}  revision {}  {} ", format_time(event.at("time_ms")),
                                 get_field("revision"), type);
  if (type != "cluster") {
    text += get_field(type == "host" ? "host" : "vm") + " ";
  }
  text += get_field("event");
  if (!event.at("vm").is_null() && !event.at("host").is_null()) {
    text += fmt::format(" on {}, epoch {}", get_field("host"), get_field("epoch"));
  }
  return text + (event.at("reason").is_null() ? "" : ": " + get_field("reason")) + "\n";
}

std::string format_rules(const Json& rules) {
  const auto make_formatter = [](const std::string& key, const std::string& selector_kind,
                                 const std::string& selector_key) {
    return [=](const Json& rule) {
      Json members = rule.value(key, Json::array());
      for (const Json& selector : rule.value(selector_key, Json::array())) {
        members.push_back(selector_kind + ":" + format_value(selector));
      }
      return format_value(members);
    };
  };
  return format_table(rules, {{"RULE", "name"},
                              {"KIND", "kind"},
                              {"HOSTS", make_formatter("hosts", "label", "labels")},
                              {"RACKS", "racks"},
                              {"AFTER", make_formatter("after", "tag", "after_tags")},
                              {"VMS", make_formatter("vms", "tag", "tags")}});
}

}  // namespace qfence::cli
