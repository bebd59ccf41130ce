#pragma once

#include <map>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "daemon/api/api_context.h"
#include "daemon/api/change_submitter.h"
#include "daemon/api/http/http_server.h"

namespace qfence {

// Routing, authentication and load shedding. Performs no I/O. Use on the API thread only, except
// where noted.
class ApiService : public HttpHandler {
 public:
  ApiService(ApiBackend& backend, Scheduler& scheduler, const ApiLimits& limits);

  void add_route(Route route);
  const std::vector<Route>& get_routes() const { return routes_; }
  // These two are thread-safe.
  void publish_events(EventList events) {
    publish_shared_events(std::make_shared<const EventList>(std::move(events)));
  }
  void publish_shared_events(SharedEventList events);
  void publish_snapshot(LogIndex revision);

  Result<RequestAdmission> admit_request(const HttpRequest& request) override;
  void refuse_request(const HttpRequest& request, const Error& error, Responder respond) override;
  void handle_request(HttpRequest request, Responder respond) override;

 private:
  // Runs `update` on the API thread before the next request or after a delay, so that a commit does
  // not wake that thread.
  void defer_update(Task update);
  void run_deferred_updates();
  void record_events(EventList events);
  // Authenticates call.request and fills in the call's name, actor and query.
  Result<const Route*> resolve_route(RouteCall& call) const;
  Result<const Route*> match_route(RouteCall& call) const;
  Status check_load(const std::string& actor);
  // Returns the number for complete_request.
  std::uint64_t register_responder(Responder respond);
  // First adds an operator token's refusal to the audit trail.
  void audit_and_complete(std::uint64_t request_number, const HttpRequest& request,
                          Result<HttpResponse> result);
  void complete_request(std::uint64_t request_number, Result<HttpResponse> result);

  ApiContext context_;
  ChangeSubmitter changes_{context_};
  std::vector<Route> routes_;
  std::vector<std::vector<std::string>> route_segments_;  // Parallel to routes_.
  std::map<std::string, TokenBucket> rate_limits_;        // By actor.
  // Kept here so that a connection is released on the API thread, whichever thread responds.
  std::unordered_map<std::uint64_t, Responder> pending_responders_;
  std::uint64_t request_count_ = 0;
  std::size_t pending_token_check_count_ = 0;
  std::mutex updates_mutex_;
  std::vector<Task> deferred_updates_;
};

}  // namespace qfence
