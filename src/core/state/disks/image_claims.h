#pragma once

// Which VM may open which image.

#include "core/state/transaction.h"

namespace qfence {

enum class ClaimNeed : std::uint8_t {
  kNone,        // The records already say all that the claim does.
  kBackground,  // QEMU may open the images; only their alias keys, format or can_hold_label differ.
  kCommit,      // QEMU may open them once the claim is committed.
};

// Returns the error with which `state` would refuse `claim`. Below feature version 3 there is no
// record, so it returns kNone.
Result<ClaimNeed> check_image_claim(const ClusterState& state,
                                    const cluster_pb::ClaimImages& claim);

// Fails if the VM of `disks` must not have `image`, because of another VM's record.
Status check_other_users(const ClusterState& state, const cluster_pb::VmDisks& disks,
                         const cluster_pb::Image& image);

Status apply_command(Transaction& transaction, const cluster_pb::ClaimImages& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReleaseImages& command);

}  // namespace qfence
