#pragma once

#include <string>

#include "base/result.h"

namespace qfence {

// Both block for at most 5 s, and use no proxy.

// Succeeds if ADDRESS:PORT accepts a connection.
Status probe_tcp_endpoint(const std::string& endpoint);
// Succeeds if a GET has a status from 200 to 399. Follows no redirect, and reads no body.
Status probe_http_url(const std::string& url);

}  // namespace qfence
