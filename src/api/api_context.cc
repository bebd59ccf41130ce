#include "api/api_context.h"

namespace qfence {

ClusterView ApiContext::make_view(bool is_stale) const {
  return {backend.get_local_view(), scheduler.get_time(), is_stale};
}

Result<HttpResponse> ApiContext::build_list(const std::function<Result<HttpResponse>()>& build) {
  if (!list_seconds.has_balance(scheduler.get_time())) {
    return make_error(ErrorCode::kOverloaded,
                      "lists take more than {:.0f}% of this host's API thread; retry later, on "
                      "another host or with a limit",
                      100 * limits.list_time_fraction);
  }
  const Duration start = scheduler.get_cpu_time();
  Result<HttpResponse> response = build();
  list_seconds.charge_cost(to_seconds(scheduler.get_cpu_time() - start));
  return response;
}

}  // namespace qfence
