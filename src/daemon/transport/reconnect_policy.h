#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace qfence {

// Decides when to open another stream to one peer. Silence alone is no reason: it is as likely a
// dead peer or a long round trip. The evidence is a stream that stays stalled, for several round
// trips, although datagram probes are answered.
class ReconnectPolicy {
 public:
  enum class StreamState { kAbsent, kConnecting, kStalled };

  // The stream works, so earlier replies are no evidence against it.
  void discard_evidence() { first_reply_time_.reset(); }
  // Returns whether to connect now.
  bool handle_probe_reply(StreamState state, Duration round_trip, MonotonicTime now);
  // Whether to replace a missing stream although no probe is answered. A peer with an old member
  // list cannot authenticate this host's datagrams, but accepts its certificate.
  bool is_unprobed_attempt_due(MonotonicTime now) const;
  // Returns the link for the attempt: working_link, unless the last attempt failed or its stream
  // stalled on that link.
  std::size_t begin_attempt(std::size_t working_link, std::size_t link_count, MonotonicTime now);
  void handle_established_stream();

 private:
  std::optional<MonotonicTime> first_reply_time_;
  std::optional<MonotonicTime> last_reply_time_;
  std::optional<MonotonicTime> last_attempt_time_;
  std::optional<MonotonicTime> unprobed_attempt_time_;  // Of a pending attempt without a reply.
  std::optional<std::size_t> unconfirmed_link_;
  std::optional<std::size_t> last_attempt_link_;
  int backoff_factor_ = 1;
  int unprobed_backoff_factor_ = 1;
};

}  // namespace qfence
