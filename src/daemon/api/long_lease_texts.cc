#include "daemon/api/long_lease_texts.h"

namespace qfence {

LongLeaseText describe_long_lease(cluster_pb::LongLeaseCause::Kind cause) {
  using cluster_pb::LongLeaseCause;
  switch (cause) {
    case LongLeaseCause::FEATURE_VERSION:
      return {"feature_version", "the cluster's upgrade is unfinished",
              "upgrade or remove the hosts that `qfence status` names"};
    case LongLeaseCause::NO_FAILOVER_DELAY:
      return {"no_failover_delay", "failover_delay_ms is 0",
              "set it with `qfence cluster set` or `qfence rack set`"};
    case LongLeaseCause::NOT_ONLINE:
      return {"not_online", "it is not online"};
    case LongLeaseCause::KILL_MODE:
      return {"kill_mode", "on_lease_loss is kill", "run `qfence cluster set on_lease_loss=pause`"};
    case LongLeaseCause::DISARMED:
      return {"disarmed", "it is disarmed", "run `qfence cluster arm`"};
    case LongLeaseCause::LEAVING:
      return {"leaving", "it is shutting down"};
    case LongLeaseCause::DATASTORE_WITHOUT_SLOT:
      return {"datastore_without_slot", "a guest writes a datastore that has no slots",
              "give an iSCSI datastore a zeroed volume with `qfence datastore set --slot-volume`, "
              "or keep the VMs of such datastores on hosts of their own"};
    case LongLeaseCause::DATASTORE_UNAVAILABLE:
      return {"datastore_unavailable", "a guest's datastore is unavailable",
              "`qfence datastore show` has the error"};
    case LongLeaseCause::HELD:
      return {"held", "it is held", "`qfence host unhold` ends the hold before it expires"};
    case LongLeaseCause::LEASE_TOO_SHORT:
      return {"lease_too_short", "the short lease would not be shorter than lease_ms"};
    case LongLeaseCause::NO_SLOT_STORE:
      return {"no_slot_store", "it has no storage with slots",
              "declare the Ceph pool, NFSv4 mount or iSCSI unit with `qfence datastore add`, the "
              "last with --slot-volume, or list the block service in qfenced.toml"};
    case LongLeaseCause::LATE_RENEWALS:
      return {"late_renewals", "its renewals are late, or its last long lease has not run down",
              "if this lasts for longer than lease_ms, check the cluster links for loss and delay"};
    case LongLeaseCause::NO_STORAGE_FILTER:
      return {"no_storage_filter", "its watchdog has no storage filter",
              "run `qfence doctor` on that host", /*is_fault=*/true};
    case LongLeaseCause::UNSAFE_FREEZE:
      return {"unsafe_freeze", "a pause would kill a guest or reset the host",
              "move the guests that have such storage to hosts of their own"};
    case LongLeaseCause::SLOT_FAILED:
      return {"slot_failed", "its slot cannot be written in time",
              "repair that storage or the path to it", /*is_fault=*/true};
    case LongLeaseCause::UNSTABLE:
      return {"unstable", "it has left the short lease too often",
              "check the cluster links and the storage latency; its watchdog logs each reason",
              /*is_fault=*/true};
    default:
      return {"starting", "its watchdog has not begun the short lease yet",
              "if this lasts, drain the host and restart qfence-watchdog, which may predate 0.7.0"};
  }
}

LongLeaseText describe_long_lease(FenceGap gap) {
  switch (gap) {
    case FenceGap::kStateOutsideDisks:
      return {"state_outside_disks",
              "it writes UEFI variables without a path, TPM state, a shared directory or a host "
              "device",
              "remove that device, make its state transient, or name the image in <nvram>"};
    case FenceGap::kShareableDisk:
      return {"shareable_disk", "it has a shareable disk",
              "remove <shareable/> if no other VM uses the disk"};
    case FenceGap::kBlockJob:
      return {"block_job", "it has a block job", "finish or abort the job"};
    case FenceGap::kUnfencedNvram:
      return {"unfenced_nvram", "no storage fence covers its UEFI variables",
              "keep them on an NFSv4 datastore, or in the Ceph pool of one of its disks"};
    case FenceGap::kUnfencedBackingImage:
      return {"unfenced_backing_image", "no storage fence covers one of its backing images",
              "move that image to an NFSv4 datastore, use an RBD clone, or flatten the disk"};
    case FenceGap::kNamedServer:
      return {"named_server", "a disk names an NBD server that is not known to enforce epochs",
              "list that address under `storage` in qfenced.toml, and set storage_enforces_epochs"};
    case FenceGap::kNoDisk:
      return {"no_disk",
              "it has no writable disk, so it may use storage that qfence does not know"};
    case FenceGap::kUndeclaredStorage:
      return {"undeclared_storage", "a disk is on no datastore",
              "declare its storage with `qfence datastore add`"};
    case FenceGap::kUnfencedDatastore:
      return {"unfenced_datastore", "a disk is on a datastore without a confirmed fence",
              "move it to a Ceph, NFSv4 or SCSI datastore with fencing=true"};
    case FenceGap::kMixedStorage:
      return {"mixed_storage", "it has disks on both the block service and a datastore",
              "move them to one of the two"};
    case FenceGap::kUninspected:
      return {"uninspected", "its instance has not been inspected for a storage fence",
              "if it is running, `qfence datastore show` has the details"};
    case FenceGap::kAdoption:
      return {"adoption", "its adoption is not confirmed"};
    case FenceGap::kGuestProblem:
      return {"guest_problem", "its domain has a problem", "`qfence vm show` names it"};
    case FenceGap::kMigration:
      return {"migration", "it is migrating to that host"};
    case FenceGap::kNoShardSlots:
      return {"no_shard_slots", "its host has no slot on the block service",
              "list the shards under `storage` in its qfenced.toml"};
    case FenceGap::kUnconfirmedFence:
      return {"unconfirmed_fence", "its storage fence is not confirmed",
              "`qfence datastore show` has the error"};
    case FenceGap::kNone:
      break;
  }
  return {};
}

}  // namespace qfence
