#include "core/state/readiness/ready_check.h"

#include <algorithm>
#include <cctype>

#include "base/integer_parser.h"
#include "base/text.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxCheckBytes = 1024;
constexpr std::uint32_t kMinReadyTimeoutMs = 1000;
constexpr std::uint32_t kMaxReadyTimeoutMs = 24 * 3'600'000;

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = text.starts_with(prefix);
  text.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

// A name, an IPv4 address, or an IPv6 address in brackets.
bool is_host_address(std::string_view text) {
  if (text.size() > 2 && text.starts_with('[') && text.ends_with(']')) {
    return text.find_first_not_of("0123456789abcdefABCDEF:.", 1) == text.size() - 1;
  }
  return !text.empty() && std::ranges::all_of(text, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  });
}

bool is_endpoint(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  return separator != std::string_view::npos && is_host_address(text.substr(0, separator)) &&
         parse_unsigned<std::uint16_t>(text.substr(separator + 1)).value_or(0) != 0;
}

bool is_http_url(std::string_view text) {
  if (!remove_prefix(text, "http://") && !remove_prefix(text, "https://")) {
    return false;
  }
  const std::string_view authority = text.substr(0, text.find_first_of("/?#"));
  return (is_host_address(authority) || is_endpoint(authority)) &&
         std::ranges::all_of(text, [](unsigned char byte) { return byte > ' ' && byte < 0x7f; });
}

}  // namespace

Result<ReadyCheck> parse_ready_check(std::string_view text) {
  using Kind = ReadyCheck::Kind;
  QFENCE_RETURN_IF_ERROR(validate_range("ready_check length", text.size(), 0, kMaxCheckBytes));
  const auto make_check = [&](Kind kind, std::string_view target, bool is_valid,
                              std::string_view expected) -> Result<ReadyCheck> {
    if (is_valid) {
      return ReadyCheck{kind, std::string(target)};
    }
    return make_error(ErrorCode::kInvalidArgument, "ready_check \"{}\": expected {}",
                      sanitize_text(text), expected);
  };
  std::string_view rest = text;
  if (remove_prefix(rest, "exec:")) {
    const bool is_one_line =
        std::ranges::none_of(rest, [](unsigned char byte) { return std::iscntrl(byte) != 0; });
    return make_check(Kind::kExec, rest,
                      is_one_line && rest.find_first_not_of(' ') != std::string_view::npos,
                      "exec:COMMAND with a command of one line");
  }
  if (remove_prefix(rest, "tcp:")) {
    return make_check(Kind::kTcp, rest, is_endpoint(rest),
                      "tcp:ADDRESS:PORT with a port from 1 to 65535, and an IPv6 address in []");
  }
  // "http:" may be omitted before a URL.
  if (text.starts_with("http://") || text.starts_with("https://") || remove_prefix(rest, "http:")) {
    return make_check(Kind::kHttp, rest, is_http_url(rest),
                      "a URL such as http://ADDRESS:PORT/PATH, without a user name or space");
  }
  return make_check(Kind::kAgent, "", text == "agent",
                    "agent, exec:COMMAND, tcp:ADDRESS:PORT or http:URL");
}

Status validate_readiness_fields(const cluster_pb::VmSpec& spec) {
  if (!spec.ready_check().empty()) {
    QFENCE_RETURN_IF_ERROR(parse_ready_check(spec.ready_check()));
  }
  return spec.has_ready_timeout_ms() ? validate_range("ready_timeout_ms", spec.ready_timeout_ms(),
                                                      kMinReadyTimeoutMs, kMaxReadyTimeoutMs)
                                     : Status();
}

Status validate_stand_in_check(const cluster_pb::VmSpec& spec) {
  if (spec.ready_check().starts_with("exec:")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ready_check \"{}\" needs libvirt_xml: a stand-in VM runs no command",
                      sanitize_text(spec.ready_check()));
  }
  return {};
}

}  // namespace qfence
