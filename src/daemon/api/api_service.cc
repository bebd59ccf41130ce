#include "daemon/api/api_service.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "core/state/validation.h"
#include "daemon/api/authentication.h"
#include "daemon/api/responses.h"
#include "daemon/api/routes.h"

namespace qfence {
namespace {

constexpr std::string_view kNameSegment = "{name}";
constexpr Duration kUpdateDelay = 50ms;

Status check_query_parameters(const Route& route, const Query& query) {
  for (const auto& [name, value] : query) {
    if (std::ranges::count(route.query_parameters, name) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "unknown query parameter '{:.64}'; valid parameters: [{}]", name,
                        fmt::join(route.query_parameters, ", "));
    }
  }
  return {};
}

std::size_t get_body_limit(const Route& route, const ApiLimits& limits) {
  if (route.access < Access::kOperator) {
    return limits.max_small_body_bytes;
  }
  return route.accepts_bulk_body ? limits.max_bulk_body_bytes : limits.max_body_bytes;
}

bool is_authenticated_read(const Route& route, const RouteCall& call) {
  return route.access == Access::kReadOnly ||
         (route.access >= Access::kOperator &&
          (route.method == "GET" || find_flag(call.query, "dry_run").value_or(false)));
}

}  // namespace

ApiService::ApiService(ApiBackend& backend, Scheduler& scheduler, const ApiLimits& limits)
    : context_{backend, scheduler, limits} {
  for (const std::vector<Route>& group :
       {make_change_routes(context_, changes_), make_read_routes(context_),
        make_maintenance_routes(context_), make_event_routes(context_),
        make_monitoring_routes(context_), make_asset_routes()}) {
    for (const Route& route : group) {
      add_route(route);
    }
  }
}

void ApiService::add_route(Route route) {
  route_segments_.push_back(parse_request_target(route.path).value().segments);
  routes_.push_back(std::move(route));
}

void ApiService::publish_shared_events(SharedEventList events) {
  defer_update([this, events = std::move(events)] { record_events(*events); });
}

void ApiService::record_events(EventList events) {
  for (const ClusterEvent& event : events) {
    if (event.kind == ClusterEventKind::kHostRevoked ||
        event.kind == ClusterEventKind::kHostFenced) {
      context_.analyzer.handle_host_failure(event.revision);
    }
  }
  context_.last_event_time = context_.scheduler.get_time();
  context_.events.append_events(std::move(events));
}

void ApiService::publish_snapshot(LogIndex revision) {
  defer_update([this, revision] {
    context_.events.record_snapshot(revision,
                                    context_.backend.get_local_state()->get_wall_time_ms());
  });
}

void ApiService::defer_update(Task update) {
  const std::lock_guard lock(updates_mutex_);
  deferred_updates_.push_back(std::move(update));
  if (deferred_updates_.size() == 1) {
    context_.scheduler.post_task([this] { run_deferred_updates(); }, kUpdateDelay);
  }
}

void ApiService::run_deferred_updates() {
  std::unique_lock lock(updates_mutex_);
  const std::vector<Task> updates = std::exchange(deferred_updates_, {});
  lock.unlock();
  for (const Task& update : updates) {
    update();
  }
}

Result<RequestAdmission> ApiService::admit_request(const HttpRequest& request) {
  RouteCall call{.request = request};
  const Result<const Route*> route = resolve_route(call);
  QFENCE_RETURN_IF_ERROR(check_load(call.actor));
  QFENCE_RETURN_IF_ERROR(route);
  return RequestAdmission{get_body_limit(**route, context_.limits), !call.actor.empty(),
                          call.is_admin ? "" : call.actor};
}

// This host's copy of the state may lack a new token, so only a linearizable read justifies a 401.
void ApiService::refuse_request(const HttpRequest& request, const Error& error, Responder respond) {
  const std::uint64_t request_number = register_responder(std::move(respond));
  if (error.code != ErrorCode::kUnauthenticated || request.authorization.empty()) {
    audit_and_complete(request_number, request, tl::unexpected(error));
    return;
  }
  if (pending_token_check_count_ >= context_.limits.max_pending_token_checks) {
    complete_request(request_number,
                     make_error(ErrorCode::kOverloaded,
                                "{} unknown tokens are being checked on this host; retry later",
                                pending_token_check_count_));
    return;
  }
  ++pending_token_check_count_;
  context_.backend.submit_read(context_.bind_to_api_thread(
      [this, request_number, error, authorization = request.authorization](const Status& status) {
        --pending_token_check_count_;
        const bool is_unknown = status && !authenticate_request(context_.backend, authorization);
        complete_request(request_number,
                         is_unknown ? tl::unexpected(error)
                                    : make_error(ErrorCode::kNoQuorum,
                                                 "this host did not know the token, but its state "
                                                 "was not current; retry, or use another host"));
      }));
}

std::uint64_t ApiService::register_responder(Responder respond) {
  pending_responders_.emplace(++request_count_, std::move(respond));
  return request_count_;
}

void ApiService::handle_request(HttpRequest request, Responder respond) {
  run_deferred_updates();
  const std::uint64_t request_number = register_responder(std::move(respond));
  const auto call = std::make_shared<RouteCall>(RouteCall{.request = std::move(request)});
  // The token is checked again, because it may have been removed while the body arrived.
  const Result<const Route*> route = resolve_route(*call);
  call->respond = context_.bind_to_api_thread(
      [this, request_number, is_read = route && is_authenticated_read(**route, *call),
       header =
           HttpRequest{.method = call->request.method,
                       .target = call->request.target,
                       .authorization = call->request.authorization}](Result<HttpResponse> result) {
        // And once more: a read may apply the part of the log that removes the token.
        if (is_read) {
          result = authenticate_request(context_.backend, header.authorization)
                       .and_then([&](const auto& /*token*/) { return std::move(result); });
        }
        audit_and_complete(request_number, header, std::move(result));
      });
  if (route) {
    (*route)->handle(call);
    if ((*route)->accepts_bulk_body) {
      std::string().swap(call->request.body);
    }
  } else {
    call->respond(tl::unexpected(route.error()));
  }
}

Result<const Route*> ApiService::match_route(RouteCall& call) const {
  Result<RequestTarget> target = parse_request_target(call.request.target);
  QFENCE_RETURN_IF_ERROR(target);
  call.query = std::move(target->query);
  const auto match_segment = [&](const std::string& pattern, const std::string& segment) {
    if (pattern != kNameSegment) {
      return pattern == segment;
    }
    call.name = segment;
    return true;
  };
  // HttpConnection omits the body of a response to HEAD.
  const std::string method = call.request.method == "HEAD" ? "GET" : call.request.method;
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    call.name.clear();
    if (routes_[index].method == method &&
        std::ranges::equal(route_segments_[index], target->segments, match_segment)) {
      return &routes_[index];
    }
  }
  return make_error(ErrorCode::kNotFound, "no route matches {:.16} {:.128}; see /openapi.json",
                    call.request.method, call.request.target);
}

Result<const Route*> ApiService::resolve_route(RouteCall& call) const {
  Result<const Route*> match = match_route(call);
  QFENCE_RETURN_IF_ERROR(match);
  const Route& route = **match;
  if (route.access != Access::kPublic) {
    const auto token = authenticate_request(context_.backend, call.request.authorization);
    QFENCE_RETURN_IF_ERROR(token);
    call.actor = token->name();
    call.token_hash = token->secret_hash();
    call.is_admin = token->role() == cluster_pb::ApiToken::ADMIN;
    call.scope_tags.assign(token->scope_tags().begin(), token->scope_tags().end());
    const bool is_operator = token->role() == cluster_pb::ApiToken::OPERATOR;
    if (!call.is_admin && route.access > (is_operator ? Access::kOperator : Access::kReadOnly)) {
      return make_error(ErrorCode::kPermissionDenied, "token {} {}, and {} {} needs an admin token",
                        call.actor,
                        is_operator ? "may only start, stop and move VMs" : "is read-only",
                        route.method, route.path);
    }
  }
  QFENCE_RETURN_IF_ERROR(check_query_parameters(route, call.query));
  if (route.path.find(kNameSegment) != std::string::npos) {
    QFENCE_RETURN_IF_ERROR(validate_name("name", call.name));
  }
  return match;
}

Status ApiService::check_load(const std::string& actor) {
  const ApiLimits& limits = context_.limits;
  if (pending_responders_.size() >= limits.max_pending_requests) {
    return make_error(ErrorCode::kOverloaded, "{} requests are pending on this host; retry later",
                      pending_responders_.size());
  }
  const double rate = limits.requests_per_second;
  TokenBucket& bucket = rate_limits_.try_emplace(actor, rate, rate).first->second;
  if (!bucket.has_balance(context_.scheduler.get_time())) {
    return make_error(ErrorCode::kOverloaded,
                      "the limit of {} requests per second is exceeded; retry later", rate);
  }
  bucket.charge_cost(1);
  return {};
}

// A read-only token must not be able to write, so its refusals are not stored.
void ApiService::audit_and_complete(std::uint64_t request_number, const HttpRequest& request,
                                    Result<HttpResponse> result) {
  if (!result && result.error().code == ErrorCode::kPermissionDenied) {
    if (const auto token = authenticate_request(context_.backend, request.authorization);
        token && token->role() == cluster_pb::ApiToken::OPERATOR) {
      cluster_pb::Command command;
      command.mutable_record_refusal()->set_request(
          sanitize_text(request.method + ' ' + request.target));
      command.mutable_record_refusal()->set_reason(sanitize_text(result.error().message));
      context_.backend.submit_change(
          {std::move(command), token->name(), {}, kFeatureVersion, {token->secret_hash()}},
          context_.bind_to_api_thread(
              [this, request_number, error = result.error()](const Result<LogIndex>& /*revision*/) {
                complete_request(request_number, tl::unexpected(error));
              }));
      return;
    }
  }
  complete_request(request_number, std::move(result));
}

void ApiService::complete_request(std::uint64_t request_number, Result<HttpResponse> result) {
  const auto pending = pending_responders_.extract(request_number);
  QFENCE_CHECK(!pending.empty(), "request {} was answered twice", request_number);
  HttpResponse response = result ? std::move(*result) : make_error_response(result.error());
  ++context_.response_counts[response.status];
  pending.mapped()(std::move(response));
}

}  // namespace qfence
