#include "base/os/event_poller.h"

#include <algorithm>
#include <cerrno>
#include <climits>

#include "base/check.h"

namespace qfence {

EventPoller::EventPoller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  QFENCE_CHECK(epoll_.is_open(), "epoll_create1 failed: errno={}", errno);
}

void EventPoller::add_descriptor(int descriptor, std::uint32_t events) {
  update_registration(EPOLL_CTL_ADD, descriptor, events);
}

void EventPoller::set_events(int descriptor, std::uint32_t events) {
  update_registration(EPOLL_CTL_MOD, descriptor, events);
}

std::span<const epoll_event> EventPoller::wait_for_events(std::optional<Duration> timeout) {
  const std::int64_t timeout_ms =
      timeout ? std::clamp<std::int64_t>(to_milliseconds(*timeout + 1ms - 1ns), 0, INT_MAX) : -1;
  const int event_count = ::epoll_wait(
      epoll_.get(), events_.data(), static_cast<int>(events_.size()), static_cast<int>(timeout_ms));
  return std::span(events_).first(std::max(event_count, 0));
}

void EventPoller::update_registration(int operation, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  const int result = ::epoll_ctl(epoll_.get(), operation, descriptor, &event);
  QFENCE_CHECK(result == 0, "epoll_ctl failed: descriptor={} errno={}", descriptor, errno);
}

}  // namespace qfence
