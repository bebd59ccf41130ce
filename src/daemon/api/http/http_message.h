#pragma once

// HTTP requests and responses as plain values, independent of the HTTP library.

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace qfence {

struct HttpRequest {
  std::string method;
  std::string target;                   // Path and query string, percent-encoded.
  std::string authorization;            // Value of the Authorization header.
  std::string idempotency_key;          // Value of the Idempotency-Key header.
  std::string idempotency_fingerprint;  // Value of the Idempotency-Fingerprint header.
  std::string if_match;                 // Value of the If-Match header.
  std::string body;
  bool prefers_headroom_check = false;   // The header "Prefer: check-headroom".
  bool prefers_validation_only = false;  // "Prefer: validate-only".
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  std::vector<std::pair<std::string, std::string>> headers;
  // If set, the response is a stream: after `body`, the server calls this periodically and sends
  // each non-empty result, until it returns nullopt or the client disconnects.
  std::function<std::optional<std::string>()> read_next_chunk;
};

// Completes one request. Call it at most once.
using Responder = std::function<void(HttpResponse)>;

// Returns the error document of docs/api.md with the HTTP status that belongs to error.code.
HttpResponse make_error_response(const Error& error);

}  // namespace qfence
