#pragma once

#include <string>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/os/socket_address.h"
#include "base/time.h"

namespace qfence {

// Makes a restored cluster's claim on each shard of the block service, also on one where it starts
// no VM. No method blocks.
class BlockServiceClaimer {
 public:
  explicit BlockServiceClaimer(const std::vector<std::string>& addresses);

  // Call at least once a second. Does nothing unless epoch_floor is that of a restored cluster.
  void claim_shards(std::uint64_t epoch_floor, MonotonicTime now);

 private:
  struct Shard {
    SocketAddress address;
    FileDescriptor socket;
    std::string input;
    MonotonicTime retry_time;
    Duration retry_interval = 2s;

    // Returns whether the shard has acknowledged the claim.
    bool advance_claim(std::uint64_t epoch, MonotonicTime now);
  };

  std::vector<Shard> unclaimed_shards_;
};

}  // namespace qfence
