#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/os/event_poller.h"
#include "core/storage/storage_helper.pb.h"
#include "daemon/host/helper_process.h"

namespace qfence {

// Runs one helper process for each datastore, so that hung storage and its libraries stay out of
// the daemon and of each other's way. Each request gets exactly one reply, also if its helper dies.
// No method blocks.
class StorageHelpers {
 public:
  // An empty program_directory selects that of the running executable.
  explicit StorageHelpers(const std::filesystem::path& program_directory);

  // Call take_replies() whenever it is readable.
  int get_poll_descriptor() const { return poller_.get_descriptor(); }
  void send_request(const storage_pb::Request& request);
  std::vector<storage_pb::Reply> take_replies();

 private:
  struct Helper {
    FileDescriptor socket;
    std::unique_ptr<HelperProcess> process;
    std::set<std::uint64_t> request_ids;  // Those without a reply.
  };

  Helper start_helper(const cluster_pb::DatastoreSpec& spec);

  std::filesystem::path program_directory_;
  EventPoller poller_;
  std::map<std::uint64_t, Helper> helpers_;  // By datastore id.
};

}  // namespace qfence
