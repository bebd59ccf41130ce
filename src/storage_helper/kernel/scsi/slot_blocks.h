#pragma once

// The format of a slot volume; core/state/datastores/slot_volume.h has the protocol.
//
// The volume's first block is its label. Extent N begins at (N + 1) * kSlotExtentBytes, with a
// header, a block for probes, and the blocks `alive` and `marked` of each generation of its range.
// Every block is either zero or has the one content that its position and owner determine, so a
// write is idempotent, and anything else is another program's data, which is never overwritten.

#include "base/slot.h"
#include "storage_helper/kernel/scsi/block_device.h"

namespace qfence {

inline constexpr std::size_t kSlotExtentBytes = (2 + 2 * kSlotRangeSize) * kBlockBytes;

class SlotBlocks {
 public:
  // `location` is VolumeLocation::get_name(). A copy elsewhere thus has a foreign label.
  SlotBlocks(BlockDevice& device, const std::string& cluster_id, const std::string& location);

  // Returns false if the first block is zero, and fails if it has other content.
  Result<bool> has_label();
  // Returns the offset of a part of the range that is not zero, or nullopt.
  Result<std::optional<std::uint64_t>> find_data(std::uint64_t offset, std::uint64_t end_offset);
  // Precondition: the whole volume is zero.
  Status write_label() { return device_.write_block(0, label_); }

  // `side` is kAlive for a host's slot writer, and kMarked for the leader. A side learns its own
  // victory only from the operation that writes it, and both may lose.
  Result<SlotValues> execute_operations(const std::vector<SlotOperation>& operations,
                                        SlotWinner side);

 private:
  Result<SlotValue> execute_operation(const SlotOperation& operation, SlotWinner side);

  BlockDevice& device_;
  std::string label_;
};

}  // namespace qfence
