#include "daemon/lease_thread.h"

#include <sys/resource.h>

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "security/tokens.h"

namespace qfence {
namespace {

static_assert(kMaxLeaseDatagramBytes <= kMaxDatagramPayloadBytes);

// A wakeup costs as much as several datagrams, so a burst of renewals is read at this interval.
constexpr Duration kBurstReceiveInterval = 1ms;

}  // namespace

LeaseThread::LeaseThread(const KeyringPointer& keyring, std::uint64_t boot_id,
                         DatagramSockets sockets, std::optional<LeaseExtensionSender> watchdog,
                         LeaseThreadCallbacks callbacks)
    : sockets_(std::move(sockets)),
      protocol_(keyring, boot_id),
      engine_({.self = keyring->get_self(), .random_seed = generate_random_id()},
              read_monotonic_time()),
      watchdog_(std::move(watchdog)),
      callbacks_(std::move(callbacks)),
      thread_(start_thread("lease", [this] { run_loop(); })) {}

LeaseThread::~LeaseThread() {
  tasks_.post_task([this] { is_stopping_ = true; });
}

void LeaseThread::publish_view(std::shared_ptr<const LeaseView> view) {
  tasks_.post_task(
      [this, view = std::move(view)] { engine_.handle_view(view, read_monotonic_time()); });
}

void LeaseThread::set_keyring(KeyringPointer keyring) {
  tasks_.post_task([this, keyring = std::move(keyring)] { protocol_.set_keyring(keyring); });
}

void LeaseThread::send_peer_datagrams(std::vector<OutgoingDatagram> datagrams) {
  tasks_.post_task([this, datagrams = std::move(datagrams)] {
    const MonotonicTime now = read_monotonic_time();
    for (const OutgoingDatagram& datagram : datagrams) {
      protocol_.send_datagram(datagram.to, DatagramChannel::kPeer, datagram.payload, now);
    }
  });
}

void LeaseThread::run_loop() {
  constexpr int kNiceValue = -10;
  // Without CAP_SYS_NICE the call fails, and the thread keeps the daemon's priority.
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceValue);
  std::vector<int> descriptors{tasks_.get_descriptor()};
  for (const FileDescriptor& socket : sockets_.get_sockets()) {
    descriptors.push_back(socket.get());
  }
  while (!is_stopping_) {
    send_outputs();
    if (read_monotonic_time() < next_receive_time_) {
      wait_until_readable({tasks_.get_descriptor()},
                          std::min(next_receive_time_, engine_.get_next_wakeup()));
    }
    wait_until_readable(descriptors, engine_.get_next_wakeup());
    receive_inputs();
  }
}

// The order is what LeaseEngine requires: receive, take the views, read the clock, then handle.
void LeaseThread::receive_inputs() {
  std::vector<ReceivedDatagram> lease_datagrams;
  std::vector<ReceivedDatagram> peer_datagrams;
  const MonotonicTime wakeup_time = read_monotonic_time();
  sockets_.receive_packets([&](std::size_t link, std::string_view bytes) {
    std::optional<ReceivedDatagram> datagram = protocol_.handle_packet(link, bytes, wakeup_time);
    if (datagram && datagram->channel == DatagramChannel::kLease) {
      lease_datagrams.push_back(std::move(*datagram));
    } else if (datagram && datagram->channel == DatagramChannel::kPeer) {
      peer_datagrams.push_back(std::move(*datagram));
    }
  });
  tasks_.run_tasks();
  const MonotonicTime now = read_monotonic_time();
  for (const ReceivedDatagram& datagram : lease_datagrams) {
    engine_.handle_datagram(datagram.from, datagram.payload, now);
  }
  if (!lease_datagrams.empty()) {
    const bool is_burst = now - std::exchange(lease_receive_time_, now) < 2 * kBurstReceiveInterval;
    next_receive_time_ = is_burst ? wakeup_time + kBurstReceiveInterval : now;
  }
  if (!peer_datagrams.empty()) {
    callbacks_.handle_peer_datagrams(std::move(peer_datagrams));
  }
}

void LeaseThread::send_outputs() {
  const MonotonicTime now = read_monotonic_time();
  engine_.set_applied_index(applied_index_);
  LeaseOutput output = engine_.take_output(now);
  if (output.extension && watchdog_) {
    watchdog_->send_extension(*output.extension);
  }
  if (output.report) {
    callbacks_.handle_report(std::move(output.report), protocol_.get_link_masks());
  }
  for (const LeaseDatagram& datagram : output.datagrams) {
    for (const HostId recipient : datagram.recipients) {
      protocol_.send_datagram(recipient, DatagramChannel::kLease, datagram.bytes, now);
    }
  }
  protocol_.greet_idle_peers(now);
  sockets_.send_packets(protocol_.take_packets());
}

}  // namespace qfence
