#include "daemon/api/api_context.h"
#include "daemon/api/freshness.h"
#include "daemon/api/metrics.h"
#include "daemon/api/routes.h"
#include "daemon/api/status_documents.h"

namespace qfence {
namespace {

constexpr Duration kReadinessTimeout = 3s;
// After these timeouts, the answer uses the previous headroom and forecast.
constexpr Duration kHeadroomTimeout = 40ms;
constexpr Duration kInvalidHeadroomTimeout = 200ms;

void wait_for_analyses(ApiContext& context, const Task& done) {
  const Duration timeout =
      context.analyzer.has_valid_headroom() ? kHeadroomTimeout : kInvalidHeadroomTimeout;
  const auto complete =
      race_with_timeout(context, timeout, [done](bool /*is_success*/) { done(); });
  const ClusterView view = context.make_view(true);
  context.analyzer.refresh_headroom(
      view.get_local().state, view.get_health(), [&context, complete] {
        context.analyzer.refresh_forecast(context.backend.get_local_state(),
                                          [complete] { complete(true); });
      });
}

void get_status(ApiContext& context, const RouteCallPointer& call) {
  const auto respond = [&context, call](bool is_linearizable) {
    wait_for_analyses(context, [&context, call, is_linearizable] {
      const ClusterView view = context.make_view(!is_linearizable);
      call->respond(render_status(
          view, context.analyzer.has_valid_headroom() ? context.analyzer.get_headroom() : nullptr,
          context.analyzer.get_forecast(),
          context.analyzer.list_vms_with_problem(view.get_state())));
    });
  };
  if (find_flag(call->query, "stale").value_or(false)) {
    respond(false);
  } else {
    attempt_read(context, respond);
  }
}

void get_metrics(ApiContext& context, const RouteCallPointer& call) {
  wait_for_analyses(context, [&context, call] {
    const ClusterView view = context.make_view(true);
    call->respond(HttpResponse{
        .content_type = "text/plain; version=0.0.4; charset=utf-8",
        .body =
            render_metrics(view, context.analyzer.get_headroom(), context.analyzer.get_forecast(),
                           context.analyzer.list_vms_with_problem(view.get_state()).size(),
                           context.response_counts)});
  });
}

// The header lets the web page of another host probe this one.
HttpResponse make_healthy_response() {
  return {.content_type = "text/plain",
          .body = "ok\n",
          .headers = {{"Access-Control-Allow-Origin", "*"}}};
}

Result<HttpResponse> check_liveness(const ApiBackend& backend) {
  constexpr Duration kMaxMainLoopStall = 4s;
  if (const Duration stall = backend.get_main_loop_stall(); stall >= kMaxMainLoopStall) {
    return make_error(ErrorCode::kNoQuorum, "this daemon's main loop has not run for {} ms",
                      to_milliseconds(stall));
  }
  return make_healthy_response();
}

Result<HttpResponse> check_readiness(const ClusterView& view) {
  const LocalView& local = view.get_local();
  if (!view.reaches_majority()) {
    return make_error(ErrorCode::kNoQuorum, "this host reaches {} voters and needs {}",
                      local.lease->reached_voter_count, local.lease->needed_voter_count);
  }
  if (!local.node.is_synchronized || local.node.raft.is_recovering) {
    return make_error(ErrorCode::kNoQuorum, "this host has not caught up since its restart");
  }
  if (!local.node.state_disk_fault.empty()) {
    return make_error(ErrorCode::kNoQuorum, "this host's state disk is full, failing or stalled");
  }
  return make_healthy_response();
}

// A host that hears a majority may still lack a leader, or the leader's entries.
void get_host_readiness(ApiContext& context, const std::shared_ptr<ReadProbe>& probe,
                        const RouteCallPointer& call) {
  const Result<HttpResponse> response =
      check_liveness(context.backend).and_then([&](const HttpResponse& /*alive*/) {
        return check_readiness(context.make_view(true));
      });
  if (!response) {
    call->respond(response);
    return;
  }
  probe->request_read(race_with_timeout(context, kReadinessTimeout, [call](bool is_confirmed) {
    if (is_confirmed) {
      call->respond(make_healthy_response());
    } else {
      call->respond(
          make_error(ErrorCode::kNoQuorum, "no leader confirms that this host has caught up"));
    }
  }));
}

}  // namespace

std::vector<Route> make_monitoring_routes(ApiContext& context) {
  return {{"GET",
           "/v1/status",
           Access::kReadOnly,
           std::bind_front(get_status, std::ref(context)),
           {"stale"}},
          {"GET", "/metrics", Access::kReadOnly, std::bind_front(get_metrics, std::ref(context))},
          {"GET", "/healthz", Access::kPublic,
           [&context](const RouteCallPointer& call) {
             call->respond(check_liveness(context.backend));
           }},
          {"GET", "/readyz", Access::kPublic,
           std::bind_front(get_host_readiness, std::ref(context),
                           std::make_shared<ReadProbe>(context))}};
}

}  // namespace qfence
