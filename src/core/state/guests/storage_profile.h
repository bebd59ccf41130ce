#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace qfence {

// Why no confirmed storage fence covers everything that an instance writes.
enum class FenceGap : std::uint8_t {
  kNone,
  // These follow from the definition.
  kStateOutsideDisks,  // TPM state, a shared directory, a host device or unnamed UEFI variables.
  kShareableDisk,
  kBlockJob,     // No inspection lists its target.
  kNamedServer,  // An NBD server that gets no epoch, or is none of its host's shards.
  kNoDisk,       // The guest may write to storage that it reaches by itself.
  // These also depend on the datastores.
  kUndeclaredStorage,
  kUnfencedDatastore,
  kMixedStorage,  // Disks on both the block service and datastores.
  kUnfencedNvram,
  kUnfencedBackingImage,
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
  bool uses_shards = false;       // A disk is on a shard, if each of named_servers is one.
  bool uses_other_disks = false;  // A disk is not.
  FenceGap gap = FenceGap::kNone;
  std::vector<std::string> named_servers;  // The addresses in the <host> of its NBD disks.
  // These are WritableDisk identities.
  std::string nvram_image;                  // Of find_sole_nvram_image().
  std::vector<std::string> backing_images;  // Those that a block commit can write.
};

}  // namespace qfence
