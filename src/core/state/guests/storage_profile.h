#pragma once

#include <cstdint>

namespace qfence {

// Why no confirmed storage fence covers everything that an instance writes.
enum class FenceGap : std::uint8_t {
  kNone,
  // These follow from the definition.
  kStateOutsideDisks,  // UEFI variables, TPM state, a shared directory or a host device.
  kShareableDisk,
  kImageChain,   // A block job's target or a backing image, which no inspection lists.
  kNamedServer,  // An NBD server that need not be one of the shards.
  kNoDisk,       // The guest may write to storage that it reaches by itself.
  // These also depend on the datastores.
  kUndeclaredStorage,
  kUnfencedDatastore,
  kMixedStorage,  // Disks on both the block service and datastores.
  // These also depend on the instance.
  kUninspected,
  kAdoption,
  kGuestProblem,
  kMigration,
  kNoShardSlots,
  kUnconfirmedFence,
};

// What one definition of a VM writes.
struct StorageProfile {
  bool uses_shards = false;       // A disk is on a shard of the host's block service.
  bool uses_other_disks = false;  // A disk is not.
  FenceGap gap = FenceGap::kNone;
};

}  // namespace qfence
