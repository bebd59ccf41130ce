#pragma once

#include <string>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/os/socket_address.h"

namespace qfence {

// Checks that some shard of the block service answers. It keeps one connection in NBD's option
// phase, so that a round costs one small request. No method blocks.
class BlockServiceProbe {
 public:
  // Precondition: `shards` is not empty.
  BlockServiceProbe(std::vector<SocketAddress> shards, std::size_t first_shard_index)
      : shards_(std::move(shards)), shard_index_(first_shard_index) {}

  // Returns whether the previous round was answered, and starts the next one.
  bool run_round();

 private:
  void connect_to_next_shard();

  std::vector<SocketAddress> shards_;
  std::size_t shard_index_;
  FileDescriptor socket_;
  bool has_greeting_ = false;
  int pending_round_count_ = 0;
};

}  // namespace qfence
