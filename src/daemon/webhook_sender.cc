#include "daemon/webhook_sender.h"

#include <curl/curl.h>

#include <future>

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "daemon/api/notification.h"
#include "daemon/log.h"

namespace qfence {
namespace {

constexpr Duration kWebhookPollInterval = 1s;
// A message waits this long for the end of a recovery, so that it reports the outcome.
constexpr Duration kMaxRecoveryWait = 20s;
constexpr Duration kMinMessageInterval = 5s;
constexpr Duration kMaxRetryInterval = 30s;
constexpr long kPostTimeoutSeconds = 10;
constexpr int kHeadroomPauseFactor = 100;  // Limits compute_headroom() to 1% of a core.

// Returns an error text, which has no part of `url`, or an empty string after a 2xx response.
std::string post_json(const std::string& url, const std::string& body, std::stop_token stop) {
  const std::unique_ptr<curl_slist, decltype(&::curl_slist_free_all)> headers(
      ::curl_slist_append(::curl_slist_append(nullptr, "Content-Type: application/json"),
                          "Expect:"),
      ::curl_slist_free_all);
  const std::unique_ptr<CURL, decltype(&::curl_easy_cleanup)> handle(::curl_easy_init(),
                                                                     ::curl_easy_cleanup);
  const curl_write_callback discard_response = [](char*, std::size_t size, std::size_t count,
                                                  void*) { return size * count; };
  const curl_xferinfo_callback check_stop = [](void* token, curl_off_t, curl_off_t, curl_off_t,
                                               curl_off_t) {
    return static_cast<std::stop_token*>(token)->stop_requested() ? 1 : 0;
  };
  const auto set_option = [&](CURLoption option, auto value) {
    ::curl_easy_setopt(handle.get(), option, value);
  };
  set_option(CURLOPT_URL, url.c_str());
  set_option(CURLOPT_POSTFIELDS, body.c_str());
  set_option(CURLOPT_HTTPHEADER, headers.get());
  set_option(CURLOPT_USERAGENT, "qfence/" QFENCE_VERSION);
  set_option(CURLOPT_TIMEOUT, kPostTimeoutSeconds);
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_WRITEFUNCTION, discard_response);
  set_option(CURLOPT_NOPROGRESS, 0L);
  set_option(CURLOPT_XFERINFOFUNCTION, check_stop);
  set_option(CURLOPT_XFERINFODATA, &stop);
  if (const CURLcode result = ::curl_easy_perform(handle.get()); result != CURLE_OK) {
    return ::curl_easy_strerror(result);
  }
  long status = 0;
  ::curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
  return status / 100 == 2 ? "" : fmt::format("the receiver answered with HTTP status {}", status);
}

class WebhookSender {
 public:
  explicit WebhookSender(ApiBackend& backend) : backend_(backend) {}

  void run_round(const std::stop_token& stop) {
    // The view must be taken after the previous outcome was applied.
    if (recording_.valid() && recording_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    const MonotonicTime now = read_monotonic_time();
    cluster_pb::Webhook webhook;
    const std::optional<Notification> notification = find_due_notification(now, webhook);
    if (!notification) {
      return;
    }
    const std::string error = post_json(webhook.url(), notification->body, stop);
    retry_interval_ = error.empty() ? 1s : std::min(2 * retry_interval_, kMaxRetryInterval);
    next_attempt_time_ =
        read_monotonic_time() + (error.empty() ? kMinMessageInterval : retry_interval_);
    has_failed_ = !error.empty();
    if (!has_failed_) {
      pending_since_.reset();
    }
    const bool is_new_message = notification->conditions.SerializeAsString() !=
                                webhook.undelivered_conditions().SerializeAsString();
    if (!stop.stop_requested() && (error.empty() || error != webhook.error() || is_new_message)) {
      record_outcome(webhook, *notification, error);
    }
  }

 private:
  // Also sets `webhook`. The view is dropped before the message is sent.
  std::optional<Notification> find_due_notification(MonotonicTime now,
                                                    cluster_pb::Webhook& webhook) {
    LocalView local = backend_.get_local_view();
    if (local.node.raft.leader != local.self || !local.node.is_synchronized ||
        local.state->get_data().metadata->webhook.url().empty()) {
      pending_since_.reset();
      return std::nullopt;
    }
    webhook = local.state->get_data().metadata->webhook;
    // SetWebhook and TestWebhook clear the error, and so end the back-off.
    if (now < next_attempt_time_ && !(has_failed_ && webhook.error().empty())) {
      return std::nullopt;
    }
    const ClusterView view(std::move(local), now, false);
    const bool is_recovering = is_recovery_in_progress(view);
    std::optional<Notification> notification = compose_notification(view, nullptr);
    // The headroom that a failure takes belongs in the message about its fence.
    if (notification ? !is_recovering : now >= next_headroom_time_ && !is_fence_scheduled(view)) {
      update_headroom(view.get_state(), get_headroom_inputs(view.get_health()));
      notification = compose_notification(view, &headroom_);
    } else if (!notification) {
      return std::nullopt;
    }
    pending_since_ = notification ? std::optional(pending_since_.value_or(now)) : std::nullopt;
    return notification && (!is_recovering || now >= *pending_since_ + kMaxRecoveryWait)
               ? notification
               : std::nullopt;
  }

  void update_headroom(const ClusterState& state, const HostHealth& inputs) {
    if (headroom_revision_ != state.get_revision() || headroom_inputs_ != inputs) {
      headroom_revision_ = state.get_revision();
      headroom_inputs_ = inputs;
      const Duration start = read_clock(CLOCK_THREAD_CPUTIME_ID);
      headroom_ = compute_headroom(state, inputs);
      next_headroom_time_ = read_monotonic_time() +
                            kHeadroomPauseFactor * (read_clock(CLOCK_THREAD_CPUTIME_ID) - start);
    }
  }

  void record_outcome(const cluster_pb::Webhook& webhook, const Notification& notification,
                      const std::string& error) {
    if (!error.empty()) {
      write_log(LogLevel::kWarning, "cannot deliver to the webhook", {{"error", error}});
    }
    cluster_pb::Command command;
    cluster_pb::RecordNotification& record = *command.mutable_record_notification();
    record.set_delivered_count(webhook.delivered_count());
    *record.mutable_notified() = notification.conditions;
    record.set_error(error);
    if (!error.empty()) {
      record.set_undelivered_body(notification.body);
    }
    const auto completion = std::make_shared<std::promise<void>>();
    recording_ = completion->get_future();
    backend_.submit_change({std::move(command), "qfenced"},
                           [completion](const Result<LogIndex>&) { completion->set_value(); });
  }

  ApiBackend& backend_;
  std::future<void> recording_;
  std::optional<MonotonicTime> pending_since_;
  MonotonicTime next_attempt_time_;
  Duration retry_interval_ = 1s;
  bool has_failed_ = false;
  Headroom headroom_;
  LogIndex headroom_revision_;
  HostHealth headroom_inputs_;
  MonotonicTime next_headroom_time_;
};

}  // namespace

std::jthread start_webhook_sender(ApiBackend& backend) {
  return start_thread("webhook", [&backend](const std::stop_token& stop) {
    WebhookSender sender(backend);
    while (sleep_unless_stopped(stop, kWebhookPollInterval)) {
      sender.run_round(stop);
    }
  });
}

}  // namespace qfence
