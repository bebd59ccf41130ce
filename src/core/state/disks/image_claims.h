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

// Whether the VM's current start is its first with one of its top images.
bool has_unwritten_top_image(const cluster_pb::VmDisks& disks);
// Whether the VM's start must wait for an inspection of the VMs whose images have no keys. A
// recovery or a move does not: its VM has been the writer of its images all along.
bool begins_to_write(const ClusterState& state, const Vm& vm);

// Fails if another VM writes `image`, or has read it as a backing image.
Status check_new_writer(const ClusterState& state, VmId vm, const cluster_pb::Image& image);
// Fails if `image`, as a top image of `disks`, would lack writes that went to its successor.
Status check_current_image(const ClusterState& state, const cluster_pb::VmDisks& disks,
                           const cluster_pb::Image& image);

// Whether `host` runs on the machine that has the local `image`.
bool is_on_local_machine(const ClusterState& state, const cluster_pb::Image& image,
                         const Host& host);

Status apply_command(Transaction& transaction, const cluster_pb::ClaimImages& command);
Status apply_command(Transaction& transaction, const cluster_pb::ReleaseImages& command);

}  // namespace qfence
