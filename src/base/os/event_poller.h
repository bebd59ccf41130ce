#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/os/file_descriptor.h"
#include "base/time.h"

namespace qfence {

// An epoll instance. Events identify their descriptor in data.fd. Closing a descriptor removes it.
class EventPoller {
 public:
  static constexpr std::size_t kBatchSize = 64;

  EventPoller();

  void add_descriptor(int descriptor, std::uint32_t events);
  void set_events(int descriptor, std::uint32_t events);
  // Needed before closing a descriptor of which a child may still hold a copy.
  void remove_descriptor(int descriptor) { update_registration(EPOLL_CTL_DEL, descriptor, 0); }
  // Readable while an event is pending, so that another event loop can wait for this one.
  int get_descriptor() const { return epoll_.get(); }
  // Rounds `timeout` up to milliseconds. The result is valid until the next call.
  std::span<const epoll_event> wait_for_events(std::optional<Duration> timeout);

 private:
  void update_registration(int operation, int descriptor, std::uint32_t events);

  FileDescriptor epoll_;
  std::array<epoll_event, kBatchSize> events_{};
};

}  // namespace qfence
