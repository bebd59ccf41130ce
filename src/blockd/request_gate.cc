#include "blockd/request_gate.h"

#include <algorithm>

#include "base/os/clock.h"
#include "formats/nbd/protocol.h"

namespace qfence::blockd {
namespace {

constexpr std::size_t kMaxReadAheadBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxWaitingRequestCount = 256;

}  // namespace

RequestGate::RequestGate(RateLimiter& limiter, std::function<void()> on_grant) : limiter_(limiter) {
  client_->on_grant = std::move(on_grant);
}

bool RequestGate::admit_request(std::string_view input, std::size_t request_bytes) {
  is_input_sufficient_ = input.size() >= kMaxReadAheadBytes;
  while (next_offset_ + nbd::kRequestHeaderBytes <= input.size()) {
    const nbd::Request request = nbd::decode_request(input.substr(next_offset_));
    if (request.magic != nbd::kRequestMagic || request.type == nbd::kCommandDisconnect ||
        client_->waiting_requests.size() >= kMaxWaitingRequestCount) {
      is_input_sufficient_ = true;
      break;
    }
    // The session refuses a longer request, which therefore transfers nothing.
    limiter_.add_request(client_, request.length <= nbd::kMaxPayloadBytes ? request.length : 0,
                         read_monotonic_time());
    next_offset_ +=
        nbd::kRequestHeaderBytes + (request.type == nbd::kCommandWrite ? request.length : 0);
  }
  is_blocked_ = client_->grant_count == 0;
  if (!is_blocked_) {
    --client_->grant_count;
    next_offset_ -= request_bytes;
  }
  return !is_blocked_;
}

}  // namespace qfence::blockd
