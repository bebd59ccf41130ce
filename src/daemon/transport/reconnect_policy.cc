#include "daemon/transport/reconnect_policy.h"

#include <algorithm>

namespace qfence {
namespace {

constexpr Duration kRetryDelay = 100ms;
// Longer than TCP's first retransmission timeout.
constexpr Duration kStreamTimeout = 250ms;
constexpr Duration kHandshakeTimeout = 2s;
constexpr Duration kUnprobedRetryDelay = 3s;
constexpr Duration kMaxUnprobedRetryDelay = 12s;
constexpr int kMaxBackoffFactor = 16;
constexpr Duration kBackoffResetTimeout = 30s;

}  // namespace

bool ReconnectPolicy::handle_probe_reply(StreamState state, Duration round_trip,
                                         MonotonicTime now) {
  first_reply_time_ = first_reply_time_.value_or(now);
  last_reply_time_ = now;
  if (last_attempt_time_ < now - kBackoffResetTimeout) {
    last_attempt_time_.reset();
    backoff_factor_ = unprobed_backoff_factor_ = 1;
  }
  if (state == StreamState::kAbsent) {
    return last_attempt_time_ <= now - backoff_factor_ * kRetryDelay;
  }
  const Duration timeout = state == StreamState::kConnecting
                               ? backoff_factor_ * kHandshakeTimeout + 8 * round_trip
                               : backoff_factor_ * kStreamTimeout + 4 * round_trip;
  // An attempt from before a partition's end would wait for the backoff of TCP's retransmissions.
  const bool counts_from_attempt = state == StreamState::kConnecting && unprobed_attempt_time_;
  if (now - (counts_from_attempt ? *unprobed_attempt_time_ : *first_reply_time_) < timeout) {
    return false;
  }
  // A link that drops only large packets still completes the handshake.
  unconfirmed_link_ = last_attempt_link_;
  return true;
}

bool ReconnectPolicy::is_unprobed_attempt_due(MonotonicTime now) const {
  return std::max(last_attempt_time_, last_reply_time_) <=
         now - std::min(std::max(backoff_factor_, unprobed_backoff_factor_) * kUnprobedRetryDelay,
                        kMaxUnprobedRetryDelay);
}

std::size_t ReconnectPolicy::begin_attempt(std::size_t working_link, std::size_t link_count,
                                           MonotonicTime now) {
  // An attempt that failed while the peer was silent is no evidence against the path.
  if (last_attempt_time_) {
    int& factor = first_reply_time_ ? backoff_factor_ : unprobed_backoff_factor_;
    factor = std::min(factor * 2, kMaxBackoffFactor);
  }
  unprobed_attempt_time_ = first_reply_time_ ? std::nullopt : std::optional(now);
  last_attempt_time_ = now;
  discard_evidence();
  unconfirmed_link_ = (working_link + (unconfirmed_link_ == working_link ? 1 : 0)) % link_count;
  last_attempt_link_ = unconfirmed_link_;
  return *unconfirmed_link_;
}

void ReconnectPolicy::handle_established_stream() {
  discard_evidence();
  unprobed_attempt_time_.reset();
  unconfirmed_link_.reset();
}

}  // namespace qfence
