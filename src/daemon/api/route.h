#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "daemon/api/http/http_message.h"
#include "daemon/api/http/request_target.h"

namespace qfence {

// Ordered by privilege. Public routes need no token, and share one rate limit.
enum class Access { kPublic, kReadOnly, kOperator, kAdmin };

// An authenticated request that matched a route.
struct RouteCall {
  HttpRequest request;
  std::string name;   // The decoded path segment that matched {name}.
  std::string actor;  // The token's name; empty on a public route.
  std::string token_hash;
  bool is_admin = false;
  std::vector<std::string> scope_tags;  // Empty unless the token's role is operator.
  Query query;
  // Call it once. An Error becomes the error document.
  std::function<void(Result<HttpResponse>)> respond;
};
using RouteCallPointer = std::shared_ptr<const RouteCall>;

struct Route {
  std::string method;
  std::string path;  // One segment may be {name}, as in "/v1/vms/{name}/enable".
  Access access = Access::kAdmin;
  std::function<void(const RouteCallPointer&)> handle;
  std::vector<std::string> query_parameters;  // Any other one is refused.
  // Up to ApiLimits::max_bulk_body_bytes. Such a body is freed when `handle` returns.
  bool accepts_bulk_body = false;
};

}  // namespace qfence
