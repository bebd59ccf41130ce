#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/os/socket_address.h"
#include "slots/slot_store.h"

namespace qfence {

struct BlockSlotStoreOptions {
  std::string cluster_id;
  std::uint32_t shard_index = 0;
  SocketAddress address;
  std::filesystem::path tls_directory;  // Empty disables TLS.
};

// The slots on one shard of the block service.
std::unique_ptr<SlotStore> make_block_slot_store(BlockSlotStoreOptions options);

}  // namespace qfence
