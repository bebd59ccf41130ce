#pragma once

#include <deque>
#include <string>

#include "base/result.h"
#include "cli/client/https_transport.h"
#include "formats/json/json.h"

namespace qfence {

// A blocking client of the HTTP API. It tries other hosts when one is down, overloaded or in a
// minority, and stays with the host that answered last.
//
// kUnknownOutcome is the only error after which a change may still take effect. If no host is
// reachable, the error is kNoQuorum. An empty config.token sends no Authorization header.
class ApiClient {
 public:
  explicit ApiClient(ClientConfig config, Duration default_timeout = 60s);

  Result<std::string> fetch_bytes(const ClientRequest& request);
  Result<Json> fetch_json(const ClientRequest& request);
  // Returns a confirmed status if one of a few hosts has it, and else the newest stale one. The
  // next request starts at the host that it came from.
  Result<Json> fetch_freshest_status();

  // Makes the next request start at another host.
  void rotate_endpoints();
  // The body of the last request's error response, or empty.
  const std::string& get_error_body() const { return error_body_; }
  // The ETag header of the last successful response, or empty.
  const std::string& get_entity_tag() const { return entity_tag_; }

 private:
  ClientConfig config_;
  Duration timeout_;
  std::deque<std::string> endpoints_;
  HttpsTransport transport_;
  std::string error_body_;
  std::string entity_tag_;
};

// True if the same request may succeed later or on another host.
bool is_transient_error(const Error& error);

std::string generate_idempotency_key();

}  // namespace qfence
