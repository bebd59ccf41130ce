#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/os/event_poller.h"
#include "base/os/task_queue.h"
#include "core/storage/storage_helper.pb.h"
#include "daemon/host/helper_process.h"
#include "daemon/host/host_runtime_options.h"
#include "slots/slot_store.h"

namespace qfence {

// Runs one helper process for each datastore, so that hung storage and its libraries stay out of
// the daemon and of each other's way. Each request gets exactly one reply, also if its helper dies.
// The block service's slots need no helper. No method blocks.
class StorageHelpers {
 public:
  explicit StorageHelpers(HostRuntimeOptions options);

  // Call take_replies() whenever it is readable.
  int get_poll_descriptor() const { return poller_.get_descriptor(); }
  void send_request(storage_pb::Request request);
  std::vector<storage_pb::Reply> take_replies();

 private:
  struct Helper {
    FileDescriptor socket;
    std::unique_ptr<HelperProcess> process;
    std::set<std::uint64_t> request_ids;  // Those without a reply.
  };

  Helper start_helper(const storage_pb::Request& request);
  // Fails the helper's requests.
  void end_helper(Helper& helper, const std::string& reason);
  void send_shard_request(const storage_pb::Request& request);
  void post_reply(storage_pb::Reply reply);

  HostRuntimeOptions options_;
  EventPoller poller_;
  std::map<std::uint64_t, Helper> helpers_;                     // By datastore id.
  std::map<std::uint32_t, std::unique_ptr<SlotStore>> shards_;  // By index.
  TaskQueue reply_tasks_;                                       // Each appends to replies_.
  std::vector<storage_pb::Reply> replies_;
};

// Runs one request in a new helper, which lies beside the running executable. Blocks.
Result<storage_pb::Reply> run_storage_request(const storage_pb::Request& request, Duration timeout);

}  // namespace qfence
