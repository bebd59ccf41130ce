#pragma once

// The definition of a datastore: its limits, its defaults, and the disks that it holds.

#include <cstddef>
#include <string>

#include "base/result.h"
#include "core/state/datastore.pb.h"
#include "core/state/records.pb.h"

namespace qfence {

inline constexpr std::size_t kMaxDatastoreCount = 256;
// A host reports the loss of storage this long after the last successful probe.
inline constexpr std::int64_t kStorageDetectionMs = 5000;
// Above a multipath failover, which takes up to 20 s with the defaults of open-iscsi.
inline constexpr std::uint32_t kDefaultFailureTimeoutMs = 30'000;
// The problem that a SCSI datastore lists from fencing=false until it can be removed.
inline constexpr const char* kPendingReleaseProblem =
    "the hosts have yet to release its reservation";

Status validate_datastore_spec(const cluster_pb::DatastoreSpec& spec);
// fast_fence defaults to that of `stored`, so that an inventory does not undo `datastore test`.
cluster_pb::DatastoreSpec fill_datastore_defaults(
    cluster_pb::DatastoreSpec spec, const cluster_pb::DatastoreSpec* stored = nullptr);

// `identity` is a WritableDisk::identity.
bool contains_disk(const cluster_pb::DatastoreSpec& spec, const std::string& identity);
// The name of the volume of spec.volume_group that `path` denotes. Empty if it denotes none.
std::string get_group_volume_name(const cluster_pb::DatastoreSpec& spec, const std::string& path);
// Whether `path` is spec.slot_volume, in either of the notations of LVM.
bool is_slot_volume(const cluster_pb::DatastoreSpec& spec, const std::string& path);
// Whether one disk could belong to both.
bool are_overlapping(const cluster_pb::DatastoreSpec& first,
                     const cluster_pb::DatastoreSpec& second);
// Whether a logical unit's id has the vendor of Linux's LIO target.
bool is_lio_unit_id(const std::string& id);
// Why a second datastore on the logical unit of the datastore owner_name is unusable.
std::string describe_shared_unit(const std::string& owner_name);
// `selector` is an element of spec.hosts: a host, a rack or "all".
bool matches_host(const std::string& selector, const cluster_pb::HostSpec& host);
// Whether spec.hosts selects `host`.
bool includes_host(const cluster_pb::DatastoreSpec& spec, const cluster_pb::HostSpec& host);

}  // namespace qfence
