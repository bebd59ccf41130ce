#pragma once

// The second barrier on datastores. A host inspects each instance, Revoke requests a fence of the
// inspected ones, and a confirmed fence replaces their drain time. spec/ has the models.
//
// Invariant: a VM starts before the end of its drain time only if the storage rejects its previous
// instance on each of its disks. When in doubt, a fence is unconfirmed: a wrong confirmation would
// defeat both barriers.

#include "core/state/transaction.h"

namespace qfence {

Datastore& get_mutable_datastore(Transaction& transaction, DatastoreId id);

// The unshared disks, and the UEFI variables, that the current definition of `vm` writes on
// `datastore`.
std::vector<std::string> list_inspected_disks(const ClusterState& state, const Vm& vm,
                                              const Datastore& datastore);
// Whether one of `images` has none of the clients that are recorded for the instance of `vm`.
bool has_reopened_image(const ClusterState& state, const Vm& vm,
                        const google::protobuf::RepeatedPtrField<cluster_pb::RbdImage>& images);
Status record_inspection(Transaction& transaction, DatastoreId id, HostId host,
                         const cluster_pb::ReportDatastore::Instance& report);
// Call when the guest has had devices that the state never learned. A disk that was detached and
// attached again has a new Ceph client, so the instance has no barrier until its next inspection.
void discard_rbd_inspection(Transaction& transaction, const Vm& vm);
// Call when the feature version reaches 3, below which no inspection lists the UEFI variables.
void discard_inspections_without_nvram(Transaction& transaction);
// Call when `host` is revoked, while its attachments still exist.
void request_storage_fences(Transaction& transaction, HostId host);
// A killed QEMU cannot exit while multipath queues its writes. Fences the online `host` on the lost
// logical units of such instances, and counts each one as stopped once all of its units exclude it.
// The host never registers there again in this incarnation, so a late preemption harms nobody.
void fence_hung_instances(Transaction& transaction, HostId host);
Status apply_fence_result(Transaction& transaction, DatastoreId id, HostId reporter,
                          const cluster_pb::ReportDatastore::FenceResult& result);

// Whether the logical unit's id is one of Linux's LIO target, which answers PREEMPT AND ABORT with
// GOOD and still executes the commands that it has accepted. spec.trust_abort is then ignored.
bool is_lio_unit(const Datastore& datastore);
bool is_abort_trusted(const Datastore& datastore);
bool has_storage_fences(const ClusterState& state);
bool has_closed_attachment(const ClusterState& state, HostId host);
// Whether the host of `vm` is being fenced on a datastore of `vm`, and no attempt has failed.
bool awaits_storage_fence(const ClusterState& state, const Vm& vm);
// Whether a fence would miss the instance of `vm` unless it is inspected before its first write.
bool awaits_inspection(const ClusterState& state, const Vm& vm);
// Whether the storage could exclude the current instance of `vm`, if its host were revoked.
bool has_storage_barrier(const ClusterState& state, const Vm& vm);
// Whether a fence is confirmed on each datastore of the instance of `vm` on a revoked host.
bool is_instance_excluded(const ClusterState& state, const Vm& vm);
// How long `vm` waits for the writes of its instance on a host that is being fenced.
std::int64_t get_fence_io_drain_ms(const ClusterState& state, const Vm& vm);

}  // namespace qfence
