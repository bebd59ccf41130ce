#pragma once

// The route table, in groups. The arguments must outlive the routes.

#include <vector>

#include "daemon/api/route.h"

namespace qfence {

struct ApiContext;
class ChangeSubmitter;

std::vector<Route> make_change_routes(ApiContext& context, ChangeSubmitter& changes);
std::vector<Route> make_read_routes(ApiContext& context);
std::vector<Route> make_maintenance_routes(ApiContext& context);
std::vector<Route> make_event_routes(ApiContext& context);
// Status, metrics and health, which answer without a quorum.
std::vector<Route> make_monitoring_routes(ApiContext& context);
// The web page and the OpenAPI document.
std::vector<Route> make_asset_routes();

}  // namespace qfence
