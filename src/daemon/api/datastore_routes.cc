#include "daemon/api/api_context.h"
#include "daemon/api/datastore_documents.h"
#include "daemon/api/routes.h"

namespace qfence {

std::vector<Route> make_datastore_routes(ApiContext& context) {
  const auto handle = [&context](const RouteCallPointer& call) {
    const bool is_stale = find_flag(call->query, "stale").value_or(false);
    const auto respond = [&context, call, is_stale](const Status& status) {
      call->respond(status.and_then([&] {
        const ClusterView view = context.make_view(is_stale);
        return call->name.empty() ? render_datastores(view) : render_datastore(view, call->name);
      }));
    };
    if (is_stale) {
      respond({});
    } else {
      context.backend.submit_read(context.bind_to_api_thread(respond));
    }
  };
  return {{"GET", "/v1/datastores", Access::kReadOnly, handle, {"stale"}},
          {"GET", "/v1/datastores/{name}", Access::kReadOnly, handle, {"stale"}}};
}

}  // namespace qfence
