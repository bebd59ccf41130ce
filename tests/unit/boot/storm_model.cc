#include "unit/boot/storm_model.h"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <deque>
#include <optional>
#include <queue>
#include <random>
#include <string>
#include <utility>

#include "core/boot/boot_meter.h"
#include "core/boot/boot_scheduler.h"

namespace qfence::testing {
namespace {

constexpr double kMessageDelayS = 0.02;
constexpr double kReportIntervalS = 0.1;
constexpr double kBystanderIntervalS = 0.02;
constexpr double kElectionTimeS = 2;
constexpr double kRetransmissionTimeS = 0.2;
constexpr double kMaxTimeS = 600;
constexpr std::size_t kMenuIndex = 50;

struct TraceRequest {
  char operation = 'R';
  std::uint32_t byte_count = 0;
  std::uint32_t max_pending = 0;
};
using Trace = std::vector<TraceRequest>;

Trace read_trace(const std::string& name) {
  gzFile file = gzopen((QFENCE_BOOT_TRACE_DIRECTORY "/" + name + ".csv.gz").c_str(), "r");
  Trace trace;
  std::array<char, 64> line{};
  while (gzgets(file, line.data(), line.size()) != nullptr) {
    TraceRequest request;
    if (std::sscanf(line.data(), "%c,%*u,%u,%u", &request.operation, &request.byte_count,  // NOLINT
                    &request.max_pending) == 3) {
      request.byte_count *= 512;
      trace.push_back(request);
    }
  }
  gzclose(file);
  return trace;
}

Trace make_trace(BootKind kind, std::size_t stride) {
  static const Trace after_crash = read_trace("after_crash");
  static const Trace clean = read_trace("clean");
  static const Trace light{{'R', 512}, {'R', 4096}, {'R', 4096}, {'W', 512}};
  static const Trace hung(after_crash.begin(), after_crash.begin() + 2000);
  const Trace& all =
      *std::array{&after_crash, &clean, &light, &hung, &hung}.at(static_cast<int>(kind));
  Trace trace;
  for (std::size_t index = 0; index < all.size(); index += stride) {
    trace.push_back(all[index]);
  }
  return trace;
}

Duration to_duration(double seconds) { return Duration(static_cast<std::int64_t>(seconds * 1e9)); }

struct Request {
  std::size_t guest_index = 0;
  TraceRequest content;
  double issue_time_s = 0;
};

struct Guest {
  const GuestGroup* group = nullptr;
  const Trace* trace = nullptr;
  double start_time_s = 0;
  std::size_t next_index = 0;
  std::uint32_t pending_count = 0;
  double next_issue_time_s = 0;
  double completion_time_s = 0;
  double cpu_time_s = 0;  // Of its host, for each completion.
  bool is_wakeup_scheduled = false;
  bool is_done = false;
  bool was_throttled = false;
  std::deque<Request> queue;  // On fair storage.
  BootIoSample sample;
  double sample_time_s = 0;
  BootMeter meter;
  std::optional<BootLoad> reported_load;
  bool is_throttle_ordered = false;
};

class StormSimulation {
 public:
  explicit StormSimulation(const Storm& storm) : storm_(storm), random_(storm.seed) {
    for (const GuestGroup& group : storm.groups) {
      traces_.push_back(make_trace(group.kind, storm.stride));
      guests_.insert(guests_.end(), group.count, {.group = &group, .trace = &traces_.back()});
    }
    for (std::size_t index = 0; index < guests_.size(); ++index) {
      const double rank = static_cast<double>(index) / static_cast<double>(guests_.size());
      Guest& guest = guests_[index];
      guest.start_time_s = storm.launch_time_s * (rank + draw_fraction()) / 2;
      if (const std::size_t interval = storm.hosts.slow_guest_interval;
          interval != 0 && index % interval == interval - 1) {
        guest.start_time_s += storm.hosts.launch_delay_s;
        guest.cpu_time_s = storm.hosts.request_time_s;
      }
      guest.sample.is_throttled = storm.hard_limit != 0;
      remaining_count_ += guest.group->kind != BootKind::kEndless ? 1 : 0;
      guest.next_issue_time_s = guest.start_time_s;
      guest.sample_time_s = guest.start_time_s + to_seconds(guest.meter.get_sample_interval(false));
      schedule_event(guest.start_time_s, EventKind::kWakeup, {index});
      schedule_event(guest.sample_time_s, EventKind::kSample, {index});
    }
    guests_.emplace_back();  // The bystander.
    compute_limits();
    schedule_event(0, EventKind::kBystander);
    if (storm.has_admission) {
      schedule_event(kReportIntervalS / 2, EventKind::kReport);
      schedule_event(to_seconds(kBootRoundInterval), EventKind::kRound);
    }
  }

  StormResult run_to_end() {
    while (remaining_count_ > 0 && now_s_ < kMaxTimeS) {
      const Event event = events_.top();
      events_.pop();
      now_s_ = event.time_s;
      handle_event(event);
    }
    result_.last_time_s = now_s_;
    std::ranges::sort(bystander_latencies_s_);
    result_.bystander_p99_s = bystander_latencies_s_.at(bystander_latencies_s_.size() * 99 / 100);
    result_.throttled_guest_count = std::ranges::count_if(guests_, &Guest::was_throttled);
    return result_;
  }

 private:
  enum class EventKind {
    kWakeup,
    kServed,
    kCompleted,
    kSample,
    kOrder,
    kReport,
    kRound,
    kBystander
  };
  struct Event {
    double time_s = 0;
    EventKind kind = EventKind::kWakeup;
    Request request;

    bool operator<(const Event& other) const { return time_s > other.time_s; }
  };

  double draw_fraction() { return static_cast<double>(random_()) / std::minstd_rand::modulus; }
  void schedule_event(double time_s, EventKind kind, const Request& request = {}) {
    events_.push({time_s, kind, request});
  }
  MonotonicTime get_time() const { return MonotonicTime(to_duration(now_s_)); }
  std::size_t get_bystander_index() const { return guests_.size() - 1; }

  // Bandwidth and requests are separate resources of one queue, so the scarcer one counts.
  double get_service_time(const TraceRequest& request) const {
    return std::max(request.byte_count / storm_.storage.byte_rate, 1 / storm_.storage.request_rate);
  }

  std::size_t count_replicas(const TraceRequest& request) const {
    return request.operation == 'W' ? storm_.storage.replica_count : 1;
  }

  void compute_limits() {
    double work_s = 0;
    for (const GuestGroup& group : storm_.groups) {
      const Trace& trace = traces_[&group - storm_.groups.data()];
      double serial_time_s = group.menu_time_s;
      std::vector<double> completion_times_s;
      for (const TraceRequest& request : trace) {
        work_s +=
            get_service_time(request) * static_cast<double>(group.count * count_replicas(request));
        serial_time_s += group.think_time_s / static_cast<double>(trace.size());
        if (completion_times_s.size() > request.max_pending) {
          serial_time_s =
              std::max(serial_time_s, *(completion_times_s.end() - 1 - request.max_pending));
        }
        completion_times_s.push_back(serial_time_s + storm_.storage.latency_s);
      }
      result_.last_limit_s =
          std::max({result_.last_limit_s, work_s - storm_.storage.burst_time_s, serial_time_s});
      if (&group == &storm_.groups.front()) {
        result_.top_limit_s = result_.last_limit_s;
      }
    }
  }

  void handle_event(const Event& event) {
    const std::size_t index = event.request.guest_index;
    switch (event.kind) {
      case EventKind::kWakeup:
        guests_[index].is_wakeup_scheduled = false;
        return issue_requests(index);
      case EventKind::kServed:
        return serve_next_guest();
      case EventKind::kCompleted:
        return complete_request(event.request);
      case EventKind::kSample:
        return guests_[index].sample_time_s == now_s_ ? take_sample(index) : void();
      case EventKind::kOrder:
        return apply_order(index);
      case EventKind::kReport:
        return report_loads();
      case EventKind::kRound:
        return run_round();
      case EventKind::kBystander:
        schedule_event(now_s_ + kBystanderIntervalS, EventKind::kBystander);
        return submit_request({get_bystander_index(), {'R', 4096}, now_s_});
    }
  }

  void issue_requests(std::size_t index) {
    Guest& guest = guests_[index];
    while (guest.next_index < guest.trace->size()) {
      const TraceRequest& request = (*guest.trace)[guest.next_index];
      if (guest.pending_count > request.max_pending) {
        return;
      }
      if (now_s_ < guest.next_issue_time_s) {
        if (!std::exchange(guest.is_wakeup_scheduled, true)) {
          schedule_event(guest.next_issue_time_s, EventKind::kWakeup, {index});
        }
        return;
      }
      ++guest.pending_count;
      ++guest.next_index;
      if (guest.group->kind == BootKind::kEndless) {
        guest.next_index %= guest.trace->size();
      }
      guest.next_issue_time_s =
          now_s_ + guest.group->think_time_s / static_cast<double>(guest.trace->size()) +
          (guest.next_index == kMenuIndex ? guest.group->menu_time_s : 0) +
          (guest.sample.is_throttled ? 1.0 * storm_.request_weight / kThrottledRequestRate : 0);
      submit_request({index, request, now_s_});
    }
  }

  void submit_request(const Request& request) {
    if (!storm_.storage.is_fair) {
      return serve_request(request);
    }
    std::deque<Request>& queue = guests_[request.guest_index].queue;
    queue.push_back(request);
    if (queue.size() == 1) {
      round_robin_.push_back(request.guest_index);
    }
    if (!is_serving_) {
      serve_next_guest();
    }
  }

  void serve_next_guest() {
    is_serving_ = !round_robin_.empty();
    if (!is_serving_) {
      return;
    }
    std::deque<Request>& queue = guests_[round_robin_.front()].queue;
    serve_request(queue.front());
    queue.pop_front();
    if (!queue.empty()) {
      round_robin_.push_back(round_robin_.front());
    }
    round_robin_.pop_front();
    schedule_event(free_times_s_.front(), EventKind::kServed);
  }

  void serve_request(const Request& request) {
    const double speed = now_s_ < storm_.storage.burst_time_s ? 2 : 1;
    const double latency_s =
        storm_.storage.latency_s / (now_s_ < storm_.storage.cache_time_s ? 20 : 1);
    const std::size_t server_count = free_times_s_.size();
    const std::size_t first_server = storm_.storage.is_striped ? random_() : request.guest_index;
    const double service_time_s =
        get_service_time(request.content) * static_cast<double>(server_count) / speed;
    double time_s = now_s_;
    for (std::size_t replica = 0; replica < count_replicas(request.content); ++replica) {
      double& free_time_s = free_times_s_[(first_server + replica) % server_count];
      free_time_s = std::max(free_time_s, now_s_) + service_time_s;
      time_s = std::max(time_s, free_time_s);
    }
    if (storm_.storage.loss_fraction > 0 && time_s > now_s_ + 2 * service_time_s &&
        draw_fraction() < storm_.storage.loss_fraction) {
      time_s += kRetransmissionTimeS;
    }
    time_s +=
        (latency_s + (request.content.operation == 'W' ? storm_.storage.write_latency_s : 0)) *
        (0.5 + draw_fraction());
    if (Guest& guest = guests_[request.guest_index];
        storm_.storage.serial_time_s + guest.cpu_time_s > 0) {
      time_s = guest.completion_time_s =
          std::max(time_s, guest.completion_time_s + storm_.storage.serial_time_s) +
          guest.cpu_time_s;
    }
    schedule_event(time_s, EventKind::kCompleted, request);
  }

  void complete_request(const Request& request) {
    if (request.guest_index == get_bystander_index()) {
      return bystander_latencies_s_.push_back(now_s_ - request.issue_time_s);
    }
    Guest& guest = guests_[request.guest_index];
    guest.sample.request_count += storm_.request_weight;
    guest.sample.byte_count += std::int64_t{request.content.byte_count} * storm_.request_weight;
    (request.content.operation == 'R' ? guest.sample.read_time : guest.sample.write_time) +=
        to_duration(now_s_ - request.issue_time_s);
    if (request.content.operation == 'R') {
      guest.sample.read_count += storm_.request_weight;
    } else if (request.content.operation == 'W' && guest.sample.write_count++ == 0) {
      result_.last_first_write_s = now_s_;
    }
    if (--guest.pending_count == 0 && guest.next_index == guest.trace->size()) {
      guest.is_done = true;
      --remaining_count_;
      if (guest.group == &storm_.groups.front()) {
        result_.top_time_s = now_s_;
        if (++done_top_count_ * 10 <= guest.group->count * 9) {
          result_.top_p90_time_s = now_s_;
        }
      }
    }
    issue_requests(request.guest_index);
  }

  void take_sample(std::size_t index) {
    Guest& guest = guests_[index];
    guest.sample.age = to_duration(now_s_ - guest.start_time_s);
    guest.sample.request_count += guest.sample.is_throttled && storm_.request_weight > 1 ? 1 : 0;
    guest.meter.handle_sample(guest.sample);
    if (guest.meter.has_ended()) {
      guest.sample.is_throttled = false;
      return;
    }
    guest.sample_time_s =
        now_s_ + to_seconds(guest.meter.get_sample_interval(guest.sample.is_throttled));
    schedule_event(guest.sample_time_s, EventKind::kSample, {index});
  }

  void apply_order(std::size_t index) {
    Guest& guest = guests_[index];
    if (guest.meter.has_ended()) {
      return;
    }
    guest.sample.is_throttled = guest.is_throttle_ordered;
    guest.was_throttled |= guest.is_throttle_ordered;
    take_sample(index);
    if (!guest.is_throttle_ordered && guest.next_index != kMenuIndex) {
      guest.next_issue_time_s = now_s_;
      issue_requests(index);
    }
  }

  void report_loads() {
    schedule_event(now_s_ + kReportIntervalS, EventKind::kReport);
    std::size_t free_count = 0;
    for (std::size_t index = 0; index < get_bystander_index(); ++index) {
      Guest& guest = guests_[index];
      guest.reported_load.reset();
      if (guest.meter.is_booting()) {
        guest.reported_load = guest.meter.get_load();
        guest.reported_load->vm = VmId(index + 1);
        guest.reported_load->remaining_time =
            to_duration(kStormDeadlineS - guest.start_time_s) - guest.reported_load->age;
      }
      free_count += !guest.is_done && !guest.sample.is_throttled ? 1 : 0;
    }
    result_.max_free_count = std::max(result_.max_free_count, now_s_ > 3 ? free_count : 0);
  }

  void run_round() {
    double next_time_s = now_s_ + to_seconds(kBootRoundInterval);
    if (leader_change_count_ < storm_.leader_change_times_s.size() &&
        next_time_s >= storm_.leader_change_times_s[leader_change_count_]) {
      ++leader_change_count_;
      next_time_s += kElectionTimeS;
      scheduler_ = BootScheduler(scheduler_.get_estimate(get_time()), get_time());
      return schedule_event(next_time_s, EventKind::kRound);
    }
    schedule_event(next_time_s, EventKind::kRound);
    std::vector<Boot> boots;
    for (const Guest& guest : guests_) {
      if (guest.reported_load) {
        boots.push_back({*guest.reported_load, guest.group->priority});
      }
    }
    std::vector<VmId> throttled =
        scheduler_.choose_throttled_vms(boots, get_time(), storm_.hard_limit);
    std::ranges::sort(throttled);
    for (const Boot& boot : boots) {
      const std::size_t index = boot.load.vm.get_value() - 1;
      Guest& guest = guests_[index];
      guest.is_throttle_ordered = std::ranges::binary_search(throttled, boot.load.vm);
      if (guest.is_throttle_ordered != guest.sample.is_throttled) {
        schedule_event(now_s_ + kMessageDelayS, EventKind::kOrder, {index});
      }
    }
  }

  const Storm& storm_;
  std::minstd_rand random_;
  std::deque<Trace> traces_;  // Of each group.
  std::vector<Guest> guests_;
  std::priority_queue<Event> events_;
  double now_s_ = 0;
  std::size_t remaining_count_ = 0;
  std::size_t done_top_count_ = 0;
  std::size_t leader_change_count_ = 0;
  std::vector<double> free_times_s_ = std::vector<double>(storm_.storage.server_count);
  std::deque<std::size_t> round_robin_;
  bool is_serving_ = false;
  BootScheduler scheduler_{{}, {}};
  std::vector<double> bystander_latencies_s_;
  StormResult result_;
};

}  // namespace

StormResult simulate_storm(const Storm& storm) { return StormSimulation(storm).run_to_end(); }

}  // namespace qfence::testing
