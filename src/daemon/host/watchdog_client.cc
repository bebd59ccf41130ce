#include "daemon/host/watchdog_client.h"

#include "base/os/clock.h"
#include "core/lease/timers.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {

Status WatchdogClient::open_connection(const std::string& member_identity) {
  Result<FileDescriptor> socket = connect_to_watchdog(directory_);
  QFENCE_RETURN_IF_ERROR(socket);
  channel_.emplace(std::move(*socket), poller_);
  is_ping_pending_ = false;
  send_message(Subscription{member_identity});
  return {};
}

void WatchdogClient::send_message(const WatchdogMessage& message) {
  if (channel_) {
    channel_->send_message(message);
  }
}

void WatchdogClient::wait_for_status(Duration timeout) {
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  while (is_connected() && !status_ && read_monotonic_time() < deadline) {
    poller_.wait_for_events(deadline - read_monotonic_time());
    exchange_messages();
  }
}

void WatchdogClient::send_ping() {
  if (!std::exchange(is_ping_pending_, true)) {
    send_message(Ping{});
  } else if (status_) {
    status_->is_unresponsive = true;
  }
}

std::vector<InstanceReport> WatchdogClient::exchange_messages() {
  if (!channel_) {
    return {};
  }
  for (const WatchdogMessage& message : channel_->exchange_messages()) {
    if (const auto* info = std::get_if<WatchdogInfo>(&message)) {
      info_ = *info;
    } else if (const auto* status = std::get_if<WatchdogStatus>(&message)) {
      status_ = *status;
      if (info_ && info_->extra_stop_budget > 0s) {
        status_->min_lease = derive_min_lease(info_->reset_latency, info_->extra_stop_budget,
                                              info_->min_stop_budget);
      }
    } else if (const auto* report = std::get_if<InstanceReport>(&message)) {
      reports_.push_back(*report);
    } else if (std::holds_alternative<Ping>(message) && status_) {
      is_ping_pending_ = status_->is_unresponsive = false;
    }
  }
  if (channel_->has_ended()) {
    channel_.reset();
    info_.reset();
    status_.reset();
    reports_.clear();
  }
  return status_ ? std::exchange(reports_, {}) : std::vector<InstanceReport>();
}

}  // namespace qfence
