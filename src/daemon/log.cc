#include "daemon/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/os/background_writer.h"
#include "formats/json/json.h"

namespace qfence {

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
    // Never destroyed, so that a blocked standard error does not delay the exit either.
    static auto* const writer = new BackgroundWriter();
    const auto write_line = [logger = spdlog::default_logger(), spdlog_level,
                             line = format_json_object(fields).substr(1)] {
      logger->log(spdlog_level, line);
      return Status();
    };
    writer->submit_write(write_line, 100ms);
  }
}

std::string format_json_object(const LogFields& fields) {
  Json object = Json::object();
  for (const LogField& field : fields) {
    std::visit([&](auto value) { object[field.key] = value; }, field.value);
  }
  return dump_json(object);
}

}  // namespace qfence
