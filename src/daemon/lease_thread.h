#pragma once

#include <atomic>
#include <thread>

#include "base/os/task_queue.h"
#include "core/lease/lease_engine.h"
#include "daemon/grant_record_file.h"
#include "daemon/host/lease_extension_sender.h"
#include "daemon/transport/datagram_protocol.h"
#include "daemon/transport/datagram_sockets.h"

namespace qfence {

// Called on the lease thread. They must not block.
struct LeaseThreadCallbacks {
  std::function<void(std::shared_ptr<const LeaseReport>, std::vector<std::uint8_t> link_masks)>
      handle_report;
  std::function<void(std::vector<ReceivedDatagram>)> handle_peer_datagrams;
  std::function<void(KeyMismatch)> handle_key_mismatch;
};

// Runs the lease engine and owns the UDP sockets. It waits for no other thread, disk or stream.
// The methods are thread-safe.
class LeaseThread {
 public:
  // Renews the incarnation of `status` with the recorded voters until the first view.
  LeaseThread(const KeyringPointer& keyring, DatagramSockets sockets,
              std::unique_ptr<GrantRecordFile> record_file,
              std::optional<LeaseExtensionSender> watchdog, const WatchdogStatus& status);
  ~LeaseThread();

  // Random; identifies this run of the daemon to its peers.
  std::uint64_t get_boot_id() const { return boot_id_; }
  // Until this call, reports and the node's datagrams are dropped.
  void set_callbacks(LeaseThreadCallbacks callbacks);
  // The engine handles `view` before any datagram that arrives after this call.
  void publish_view(std::shared_ptr<const LeaseView> view);
  void set_applied_index(LogIndex index) { applied_index_ = index; }
  void set_keyring(KeyringPointer keyring);
  void send_peer_datagrams(std::vector<OutgoingDatagram> datagrams);

 private:
  void run_loop();
  void receive_inputs();
  void send_outputs();

  const std::uint64_t boot_id_;
  DatagramSockets sockets_;
  std::unique_ptr<GrantRecordFile> record_file_;
  DatagramProtocol protocol_;
  LeaseEngine engine_;
  std::optional<LeaseExtensionSender> watchdog_;
  std::optional<LeaseThreadCallbacks> callbacks_;
  TaskQueue tasks_;
  std::atomic<LogIndex> applied_index_;
  MonotonicTime lease_receive_time_;
  MonotonicTime next_receive_time_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace qfence
