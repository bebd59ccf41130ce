#include "api/api_harness.h"

#include "base/check.h"

namespace qfence {

ApiHarness::ApiHarness(int vm_count, const ApiLimits& limits)
    : backend(4, 2, vm_count), service(backend, *this, limits) {
  backend.publish_events = std::bind_front(&ApiService::publish_events, &service);
}

ApiHarness::PendingResponse ApiHarness::start_request(const std::string& request_line,
                                                      const std::string& body) {
  const std::size_t method_length = request_line.find(' ');
  HttpRequest request{.method = request_line.substr(0, method_length),
                      .target = request_line.substr(method_length + 1),
                      .authorization = token.empty() ? "" : "Bearer " + token,
                      .idempotency_key = idempotency_key,
                      .if_match = if_match,
                      .prefers_headroom_check = prefers_headroom_check,
                      .prefers_validation_only = prefers_validation_only};
  auto pending = std::make_shared<std::optional<HttpResponse>>();
  const Responder respond = [pending](HttpResponse response) { *pending = std::move(response); };
  if (const auto admission = service.admit_request(request)) {
    request.body = body;
    service.handle_request(request, respond);
  } else {
    service.refuse_request(request, admission.error(), respond);
  }
  advance_time({});
  return pending;
}

HttpResponse ApiHarness::send_request(const std::string& request_line, const std::string& body) {
  const PendingResponse pending = start_request(request_line, body);
  QFENCE_CHECK(pending->has_value(), "{} has no response", request_line);
  return **pending;
}

void ApiHarness::advance_time(Duration duration) {
  now_ += duration;
  while (true) {
    if (!tasks_.empty() && tasks_.begin()->first <= now_) {
      tasks_.extract(tasks_.begin()).mapped()();
    } else if (!background_tasks_.empty() && !is_background_paused) {
      background_tasks_.front()();
      background_tasks_.pop_front();
    } else {
      return;
    }
  }
}

void ApiHarness::post_task(Task task, Duration delay) {
  tasks_.emplace(now_ + delay, std::move(task));
}

void ApiHarness::post_background_task(Task task) {
  ++background_task_count;
  background_tasks_.push_back(std::move(task));
}

}  // namespace qfence
