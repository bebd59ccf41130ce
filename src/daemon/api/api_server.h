#pragma once

#include <optional>

#include "base/os/clock.h"
#include "base/os/thread_pool.h"
#include "daemon/api/api_service.h"

namespace qfence {

// The HTTP API on its own thread. Thread-safe, except where noted.
class ApiServer : private Scheduler {
 public:
  // `backend` must stay valid until stop() returns.
  explicit ApiServer(ApiBackend& backend, const ApiLimits& limits = {});
  ~ApiServer() override;

  // Adds a route of the daemon's own, before start(). Its handler runs on the API thread, and may
  // call RouteCall::respond on any thread.
  void add_route(Route route) { service_->add_route(std::move(route)); }
  HttpServer& get_http_server() { return http_server_; }
  // Joins the threads. The backend may still call its callbacks until this object is destroyed.
  void stop();

  // Takes NodeOutput::events, on every host, after the state that they describe is published.
  void publish_events(EventList events) { service_->publish_events(std::move(events)); }
  void publish_shared_events(SharedEventList events) {
    service_->publish_shared_events(std::move(events));
  }
  // Reports that a snapshot replaced the events up to `revision`. Call it before publish_events.
  void publish_snapshot(LogIndex revision) { service_->publish_snapshot(revision); }

 private:
  MonotonicTime get_time() override { return read_monotonic_time(); }
  Duration get_cpu_time() override { return read_clock(CLOCK_THREAD_CPUTIME_ID); }
  void post_task(Task task, Duration delay) override {
    http_server_.post_task(std::move(task), delay);
  }
  void post_background_task(Task task) override { worker_->post_task(std::move(task)); }

  std::optional<ApiService> service_;
  HttpServer http_server_;
  std::optional<ThreadPool> worker_{std::in_place, "api-analysis"};
};

}  // namespace qfence
