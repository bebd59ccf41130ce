#include "core/lease/lease_engine.h"

// Feeds a sequence of datagrams to a leader with one revoked peer.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  const HostId self(1);
  const Incarnation first(1);
  auto view = std::make_shared<LeaseView>(
      LeaseView{.may_grant = true, .longest_lease = 8s, .leader = self});
  view->committed = view->latest = {1, Term(1), {self, HostId(2), HostId(3)}, 8s};
  view->hosts.assign(4, {first, IncarnationState::kActive});
  view->hosts[3] = {first, IncarnationState::kRevoked, first, first};
  view->watchdog = {.phase = WatchdogPhase::kBound, .incarnation = first};

  view->renewal_mode = size % 2 == 0 ? RenewalMode::kAggregated : RenewalMode::kAllToAll;
  MonotonicTime now;
  LeaseEngine engine({.self = self}, now);
  engine.handle_view(view, now);
  // Each datagram follows three bytes: its sender, the delay after it, and its length.
  const std::string input(data, data + size);
  for (std::size_t offset = 0; offset + 3 <= size; offset += 3 + data[offset + 2]) {
    const HostId sender(2 + data[offset] % 4);
    engine.handle_datagram(sender, input.substr(offset + 3, data[offset + 2]), now);
    now += from_milliseconds(data[offset + 1] * 20);
    static_cast<void>(engine.take_output(now));
  }
  return 0;
}
