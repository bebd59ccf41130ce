#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "base/os/event_poller.h"
#include "core/agent/ready_checks.pb.h"
#include "daemon/host/helper_process.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

// Runs qfence-ready from the first check on, so that nothing which a guest sends or withholds
// reaches the daemon. No method blocks.
class ReadyCheckRunner {
 public:
  explicit ReadyCheckRunner(const HostRuntimeOptions& options);

  // Call take_verdicts() whenever it is readable.
  int get_poll_descriptor() const { return poller_.get_descriptor(); }
  void send_request(const ready_pb::Request& request);
  // If the helper has ended, or is killed for missing its heartbeats, each of its checks gets a
  // verdict with has_helper_ended.
  std::vector<ready_pb::Verdict> take_verdicts();

 private:
  void start_helper();
  void flush_requests();
  void stop_helper(const std::string& cause, std::vector<ready_pb::Verdict>& verdicts);

  std::vector<std::string> arguments_;
  EventPoller poller_;
  FileDescriptor socket_;
  FileDescriptor timer_;
  // Since the helper's last packet. A stall of the daemon or the host counts as one.
  int silent_tick_count_ = 0;
  std::unique_ptr<HelperProcess> process_;
  std::set<std::uint64_t> check_ids_;
  std::deque<std::string> unsent_packets_;
};

}  // namespace qfence
