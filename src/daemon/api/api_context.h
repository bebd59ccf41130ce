#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "daemon/api/analyzer.h"
#include "daemon/api/api_backend.h"
#include "daemon/api/cluster_view.h"
#include "daemon/api/event_buffer.h"
#include "daemon/api/route.h"

namespace qfence {

// What the routes share. Use on the API thread only.
struct ApiContext {
  ApiBackend& backend;
  Scheduler& scheduler;
  ApiLimits limits;
  Analyzer analyzer{scheduler, limits};
  EventBuffer events;
  MonotonicTime last_event_time;
  TokenBucket list_seconds{limits.list_time_fraction, to_seconds(limits.list_time_burst)};
  std::map<int, std::uint64_t> response_counts;  // By HTTP status.

  ClusterView make_view(bool is_stale) const;
  // Calls `use_view` with a linearizable view, or with the local one if `call` accepts a stale one.
  // Responds to `call` instead if the read fails.
  void read_view(const RouteCallPointer& call,
                 const std::function<void(const ClusterView&)>& use_view);
  // Calls `build`, whose cost grows with the cluster, unless lists exceed their share of time.
  Result<HttpResponse> build_list(const std::function<Result<HttpResponse>()>& build);

  // Returns a backend callback that calls `callback` on the API thread.
  template <typename Callback>
  auto bind_to_api_thread(Callback callback) const {
    return [&scheduler = scheduler, callback = std::move(callback)](auto... results) {
      scheduler.post_task([callback, ... results = std::move(
                                         results)]() mutable { callback(std::move(results)...); },
                          {});
    };
  }
};

}  // namespace qfence
