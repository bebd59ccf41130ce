#pragma once

#include <deque>
#include <memory>
#include <string>

#include "base/time.h"
#include "cli/client/client_request.h"
#include "config/client_config.h"

namespace qfence {

struct HttpsOutcome {
  // The endpoint that received the request, or else the last one that failed.
  std::string endpoint;
  bool was_sent = false;
  bool was_resent = false;  // libcurl sent it again, so the response is that of a later attempt.
  long status_code = 0;     // 0 unless the response is complete.
  std::string body;
  std::string entity_tag;
  std::string failure;  // Why status_code is 0.
};

// Sends a request to exactly one endpoint: the first that completes a TLS handshake. Keeps
// connections open between requests.
class HttpsTransport {
 public:
  HttpsTransport();

  // Tries `endpoints` from the front, starting the next while slow ones are still connecting.
  // Removes the one that it used and those that failed. With detects_silent_host, a new connection
  // fails after 3 s without a TCP acknowledgement, which a very slow network can also cause.
  HttpsOutcome send_to_first_reachable(const ClientConfig& config, const ClientRequest& request,
                                       std::deque<std::string>& endpoints, MonotonicTime deadline,
                                       bool detects_silent_host = false);

 private:
  std::shared_ptr<void> multi_handle_;
};

// Percent-encodes one path segment or query value.
std::string encode_url_component(std::string_view text);

}  // namespace qfence
