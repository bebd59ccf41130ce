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
  // If the helper has ended, each of its checks gets a verdict with has_helper_ended.
  std::vector<ready_pb::Verdict> take_verdicts();

 private:
  void start_helper();
  void flush_requests();

  std::vector<std::string> arguments_;
  EventPoller poller_;
  FileDescriptor socket_;
  std::unique_ptr<HelperProcess> process_;
  std::set<std::uint64_t> check_ids_;
  std::deque<std::string> unsent_packets_;
};

}  // namespace qfence
