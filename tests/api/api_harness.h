#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "api/model_backend.h"
#include "daemon/api/api_service.h"

namespace qfence {

// An ApiService over a ModelBackend, on one thread and in virtual time.
class ApiHarness : public Scheduler {
 public:
  using PendingResponse = std::shared_ptr<std::optional<HttpResponse>>;

  // Four racks of two hosts, with capacity for 512 VMs, or 384 after the loss of a rack.
  explicit ApiHarness(int vm_count = 8, const ApiLimits& limits = {});

  // `request_line` is "METHOD TARGET". Runs the tasks that are due.
  PendingResponse start_request(const std::string& request_line, const std::string& body = {});
  // Precondition: the response needs no time to pass.
  HttpResponse send_request(const std::string& request_line, const std::string& body = {});
  void advance_time(Duration duration);

  MonotonicTime get_time() override { return now_ += time_step; }
  Duration get_cpu_time() override { return cpu_time_ += cpu_time_step; }
  void post_task(Task task, Duration delay) override;
  void post_background_task(Task task) override;

  ModelBackend backend;
  ApiService service;
  std::string token = ModelBackend::kAdminToken;
  std::string idempotency_key;
  std::string if_match;
  bool prefers_headroom_check = false;
  bool prefers_validation_only = false;
  // What each reading adds to its clock, and so what a measured computation appears to cost.
  Duration time_step{};
  Duration cpu_time_step{};
  bool is_background_paused = false;
  std::size_t background_task_count = 0;

 private:
  MonotonicTime now_;
  Duration cpu_time_{};
  std::multimap<MonotonicTime, Task> tasks_;
  std::deque<Task> background_tasks_;
};

}  // namespace qfence
