#include <algorithm>
#include <utility>

#include "daemon/api/api_context.h"
#include "daemon/api/authentication.h"
#include "daemon/api/freshness.h"
#include "daemon/api/resource_documents.h"
#include "daemon/api/routes.h"

namespace qfence {
namespace {

constexpr std::size_t kDefaultRecentEventCount = 100;
// A keepalive has one byte, and the CLI gives up on a stream of less than one byte a second.
constexpr Duration kKeepaliveInterval = 500ms;
constexpr Duration kStreamProbeInterval = 2s;
// A stream outlasts an election or a short stall.
constexpr Duration kMaxUnconfirmedStreamTime = 10s;

EventBatch read_matching_events(const EventBuffer& buffer, LogIndex after, const Query& query) {
  EventBatch batch = buffer.read_events(after);
  std::erase_if(batch.events, [&](const ClusterEvent& event) {
    return !matches_parameter(query, "vm", event.vm) ||
           !matches_parameter(query, "host", event.host);
  });
  return batch;
}

// With `after`, the oldest events after it, up to the end of the revision that reaches the limit.
// Without it, the latest ones.
EventBatch select_events(const EventBuffer& buffer, const Query& query) {
  const std::optional<std::uint64_t> after = find_integer(query, "after");
  EventBatch batch = read_matching_events(buffer, LogIndex(after.value_or(0)), query);
  std::vector<ClusterEvent>& events = batch.events;
  const std::optional<std::uint64_t> since_ms = find_integer(query, "since_ms");
  const auto is_too_old = [&](const ClusterEvent& event) {
    return since_ms && std::cmp_less(event.wall_time_ms, *since_ms);
  };
  if (std::erase_if(events, is_too_old) > 0) {
    batch.gap.reset();  // The buffer reaches back further than since_ms.
  }
  const auto count = static_cast<std::ptrdiff_t>(std::min(
      events.size(), find_integer(query, "limit")
                         .value_or(after || since_ms ? events.size() : kDefaultRecentEventCount)));
  if (!after) {
    // Revision 1 is the founding snapshot, which has no event.
    if (count < std::ssize(events) || (batch.gap && batch.gap->revision == LogIndex(1)) ||
        (!since_ms && find_flag(query, "follow").value_or(false))) {
      batch.gap.reset();
    }
    events.erase(events.begin(), events.end() - count);
  } else if (count < std::ssize(events)) {
    batch.revision = events[count - 1].revision;
    events.erase(std::ranges::upper_bound(events, batch.revision, {}, &ClusterEvent::revision),
                 events.end());
  }
  return batch;
}

// Tells the open streams whether this host still receives the cluster's events.
class StreamMonitor : public std::enable_shared_from_this<StreamMonitor> {
 public:
  explicit StreamMonitor(ApiContext& context) : probe_(std::make_shared<ReadProbe>(context)) {}

  void record_confirmation() { unconfirmed_since_.reset(); }

  // Also starts a read if one is due.
  bool check_freshness(MonotonicTime now) {
    if (now >= next_probe_time_) {
      next_probe_time_ = now + kStreamProbeInterval;
      unconfirmed_since_ = unconfirmed_since_.value_or(now);
      probe_->request_read([weak_self = weak_from_this()](bool is_confirmed) {
        if (const auto self = weak_self.lock(); self && is_confirmed) {
          self->record_confirmation();
        }
      });
    }
    return now - unconfirmed_since_.value_or(now) < kMaxUnconfirmedStreamTime;
  }

 private:
  std::shared_ptr<ReadProbe> probe_;
  MonotonicTime next_probe_time_;
  std::optional<MonotonicTime> unconfirmed_since_;
};

// The source of one streaming response's chunks.
struct EventStream {
  ApiContext& context;
  RouteCallPointer call;
  LogIndex revision;
  MonotonicTime last_send_time;
  std::shared_ptr<const void> stream_counter;
  std::shared_ptr<StreamMonitor> monitor;

  std::optional<std::string> operator()() {
    if (!authenticate_request(context.backend, call->request.authorization)) {
      return std::nullopt;
    }
    const EventBatch batch = read_matching_events(context.events, revision, call->query);
    revision = batch.revision;
    std::string lines = render_event_lines(batch);
    const MonotonicTime now = context.scheduler.get_time();
    if (!monitor->check_freshness(now) && lines.empty()) {
      return std::nullopt;
    }
    if (lines.empty() && now - last_send_time < kKeepaliveInterval) {
      return "";
    }
    last_send_time = now;
    return lines.empty() ? "\n" : std::move(lines);
  }
};

// Each open stream shares stream_counter, so its use count tells how many there are.
Result<HttpResponse> open_event_stream(ApiContext& context,
                                       const std::shared_ptr<const void>& stream_counter,
                                       const std::shared_ptr<StreamMonitor>& monitor,
                                       const RouteCallPointer& call) {
  const EventBatch batch = select_events(context.events, call->query);
  const std::size_t max_stream_count =
      call->is_admin ? context.limits.max_event_streams
                     : ApiLimits::get_read_only_share(context.limits.max_event_streams);
  if (std::cmp_greater(stream_counter.use_count(), max_stream_count)) {
    return make_error(ErrorCode::kOverloaded, "this host serves {} event streams; use another host",
                      max_stream_count);
  }
  return HttpResponse{
      .content_type = "application/x-ndjson",
      .body = render_event_lines(batch),
      .read_next_chunk = EventStream{context, call, batch.revision, context.scheduler.get_time(),
                                     stream_counter, monitor}};
}

void get_events(ApiContext& context, const std::shared_ptr<const void>& stream_counter,
                const std::shared_ptr<StreamMonitor>& monitor, const RouteCallPointer& call) {
  if (find_flag(call->query, "follow").value_or(false)) {
    // A copy of stream_counter would count as a stream. The route owns the original.
    context.read_view(
        call, [&context, &stream_counter, monitor, call](const ClusterView& /*view*/) {
          monitor->record_confirmation();
          call->respond(context.build_list(
              [&] { return open_event_stream(context, stream_counter, monitor, call); }));
        });
    return;
  }
  attempt_read(context, [&context, call](bool is_linearizable) {
    call->respond(context.build_list([&] {
      return render_events(select_events(context.events, call->query), !is_linearizable);
    }));
  });
}

}  // namespace

std::vector<Route> make_event_routes(ApiContext& context) {
  const std::shared_ptr<const void> stream_counter = std::make_shared<char>();
  const auto handle = std::bind_front(get_events, std::ref(context), stream_counter,
                                      std::make_shared<StreamMonitor>(context));
  return {{"GET",
           "/v1/events",
           Access::kReadOnly,
           handle,
           {"after", "since_ms", "limit", "vm", "host", "follow"}}};
}

}  // namespace qfence
