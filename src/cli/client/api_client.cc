#include "cli/client/api_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "base/http_errors.h"
#include "base/os/clock.h"

namespace qfence {
namespace {

// Bounds the time that a cluster without any quorum takes to refuse.
constexpr int kMaxSendCount = 16;
// The attempts after this many have no short timeout, so that they work on any network.
constexpr int kMaxSilentHostCount = 2;

// Endpoints are listed rack by rack. A stride near the golden section visits each of them once, and
// spreads any run of consecutive attempts evenly over the racks.
std::deque<std::string> interleave_endpoints(const std::vector<std::string>& endpoints) {
  std::size_t stride = endpoints.size() * 382 / 1000;
  while (std::gcd(stride, endpoints.size()) != 1) {
    ++stride;
  }
  std::deque<std::string> result;
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    result.push_back(endpoints[index * stride % endpoints.size()]);
  }
  return result;
}

// Any failure other than an explicit refusal is kUnknownOutcome.
Error decode_error(const HttpsOutcome& outcome) {
  Json body = parse_json(outcome.body).value_or(Json());
  if (!body.is_object() || !body["error"].is_object() || !body["error"]["message"].is_string()) {
    return {ErrorCode::kUnknownOutcome,
            outcome.status_code == 0
                ? fmt::format("{}: {}", outcome.endpoint, outcome.failure)
                : fmt::format("{}: HTTP status {}", outcome.endpoint, outcome.status_code)};
  }
  const ErrorCode code =
      find_http_error(&HttpError::status, static_cast<int>(outcome.status_code)).code;
  return {body["error"]["outcome"] == "refused" ? code : ErrorCode::kUnknownOutcome,
          body["error"]["message"]};
}

}  // namespace

ApiClient::ApiClient(ClientConfig config, Duration default_timeout)
    : config_(std::move(config)),
      timeout_(config_.request_timeout.value_or(default_timeout)),
      endpoints_(interleave_endpoints(config_.endpoints)) {}

Result<std::string> ApiClient::fetch_bytes(const ClientRequest& request) {
  const MonotonicTime deadline = read_monotonic_time() + timeout_;
  std::deque<std::string> candidates = endpoints_;
  std::optional<Error> error;
  bool may_be_stored = false;
  int silent_host_count = 0;
  error_body_.clear();
  for (int send_count = 0; send_count < kMaxSendCount; ++send_count) {
    const bool detects_silent_host = silent_host_count < kMaxSilentHostCount &&
                                     candidates.size() > 1 && request.is_repeatable() &&
                                     !request.on_body_chunk;
    HttpsOutcome outcome = transport_.send_to_first_reachable(config_, request, candidates,
                                                              deadline, detects_silent_host);
    if (!outcome.was_sent && detects_silent_host && read_monotonic_time() < deadline) {
      candidates = endpoints_;
      silent_host_count = kMaxSilentHostCount;
      continue;
    }
    silent_host_count += outcome.status_code == 0 ? 1 : 0;
    if (!outcome.was_sent) {
      error = error.value_or(Error{
          ErrorCode::kNoQuorum, fmt::format("no host is reachable (endpoint_count={}); {}: {}",
                                            endpoints_.size(), outcome.endpoint, outcome.failure)});
      break;
    }
    std::ranges::rotate(endpoints_, std::ranges::find(endpoints_, outcome.endpoint));
    if (outcome.status_code / 100 == 2) {
      error_body_.clear();
      entity_tag_ = std::move(outcome.entity_tag);
      return std::move(outcome.body);
    }
    error = decode_error(outcome);
    error_body_ = std::move(outcome.body);
    // A later refusal does not settle an earlier attempt, which may still be on its way to the log.
    may_be_stored |=
        request.is_change() && (outcome.was_resent || error->code == ErrorCode::kUnknownOutcome);
    // Only the caller knows where a broken stream continues.
    if (!is_transient_error(*error) || request.on_body_chunk ||
        (may_be_stored && !request.is_repeatable())) {
      break;
    }
  }
  if (may_be_stored) {
    return make_error(ErrorCode::kUnknownOutcome, "the change may still take effect: {}",
                      error->message);
  }
  if (error->code == ErrorCode::kUnknownOutcome) {
    error->code = ErrorCode::kNoQuorum;
  }
  return tl::unexpected(*error);
}

Result<Json> ApiClient::fetch_json(const ClientRequest& request) {
  const Result<std::string> body = fetch_bytes(request);
  QFENCE_RETURN_IF_ERROR(body);
  // A response can exceed the limits that parse_json() applies to requests.
  Json document = Json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) {
    return make_error(request.is_change() ? ErrorCode::kUnknownOutcome : ErrorCode::kCorruptData,
                      "the response to {} {} is not JSON", request.method, request.target);
  }
  return document;
}

Result<Json> ApiClient::fetch_freshest_status() {
  constexpr std::size_t kMaxStatusHostCount = 5;
  const ClientRequest request{.target = "/v1/status"};
  Result<Json> best = fetch_json(request);
  std::deque<std::string> best_order = endpoints_;
  const std::size_t host_count = std::min(endpoints_.size(), kMaxStatusHostCount);
  for (std::size_t count = 1; count < host_count && best && best->at("stale"); ++count) {
    rotate_endpoints();
    Result<Json> other = fetch_json(request);
    if (other && (!other->at("stale") || other->at("revision") > best->at("revision"))) {
      best = std::move(other);
      best_order = endpoints_;
    }
  }
  endpoints_ = std::move(best_order);
  return best;
}

void ApiClient::rotate_endpoints() { std::ranges::rotate(endpoints_, endpoints_.begin() + 1); }

bool is_transient_error(const Error& error) {
  return error.code == ErrorCode::kNoQuorum || error.code == ErrorCode::kOverloaded ||
         error.code == ErrorCode::kUnknownOutcome;
}

std::string generate_idempotency_key() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

}  // namespace qfence
