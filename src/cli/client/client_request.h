#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace qfence {

struct ClientRequest {
  std::string method = "GET";
  std::string target;  // Path and query, already percent-encoded.
  std::string body;    // JSON, or empty.
  // A change with a key is sent again after an unknown outcome; one without is not.
  std::string idempotency_key;
  std::string if_match;
  std::string idempotency_fingerprint;
  // Marks a request other than GET that stores nothing, so that its outcome is never unknown.
  bool is_read_only = false;
  bool is_validation_only = false;  // A dry run that needs no warnings and no preview.
  // If set, it receives the body of a successful response as it arrives, with no overall timeout.
  std::function<void(std::string_view)> on_body_chunk;

  bool is_change() const { return method != "GET" && !is_read_only; }
  bool is_repeatable() const { return !is_change() || !idempotency_key.empty(); }
};

}  // namespace qfence
