#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "api/http_message.h"

namespace qfence {

// Ordered by privilege. Public routes need no token, and share one rate limit.
enum class Access { kPublic, kReadOnly, kAdmin };

enum class RouteCost {
  kSmall,
  kList,  // Takes time in proportion to the cluster's size, so it is refused first under load.
  kBulk,  // Accepts a body of up to ApiLimits::max_bulk_body_bytes.
};

// An authenticated request that matched a route.
struct RouteCall {
  HttpRequest request;
  std::string name;   // The decoded path segment that matched {name}.
  std::string actor;  // The token's name; empty on a public route.
  std::map<std::string, std::string, std::less<>> query;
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
  RouteCost cost = RouteCost::kSmall;
};

}  // namespace qfence
