#include "daemon/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "formats/json/json.h"

namespace qfence {
namespace {

void append_json_value(std::string& output, std::uint64_t number) {
  output.append(fmt::format_int(number).c_str());
}

// The leader writes two rows for each recovered VM before it announces their commit.
void append_json_value(std::string& output, std::string_view text) {
  const auto needs_escape = [](char character) {
    return character < ' ' || character > '~' || character == '"' || character == '\\';
  };
  if (std::ranges::any_of(text, needs_escape)) {
    output.append(quote_json_string(text));
  } else {
    output.push_back('"');
    output.append(text).push_back('"');
  }
}

}  // namespace

void configure_log(const std::string& level) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("qfenced"));
  spdlog::set_level(spdlog::level::from_str(level));
  // The message supplies the remaining members and the closing brace.
  spdlog::set_pattern(R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l",%v)",
                      spdlog::pattern_time_type::utc);
}

void write_log(LogLevel level, std::string_view message, LogFields fields) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  const spdlog::level::level_enum spdlog_level = kLevels[static_cast<std::size_t>(level)];
  if (spdlog::should_log(spdlog_level)) {
    fields.insert(fields.begin(), {"message", message});
    spdlog::log(spdlog_level, format_json_object(fields).substr(1));
  }
}

void append_json_members(std::string& output, std::span<const LogField> fields) {
  for (const LogField& field : fields) {
    if (!output.ends_with('{')) {
      output.push_back(',');
    }
    output.push_back('"');
    output.append(field.key).append("\":");
    std::visit([&](auto value) { append_json_value(output, value); }, field.value);
  }
}

std::string format_json_object(const LogFields& fields) {
  std::string object = "{";
  append_json_members(object, fields);
  return object + '}';
}

}  // namespace qfence
