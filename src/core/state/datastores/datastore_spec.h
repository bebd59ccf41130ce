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
cluster_pb::DatastoreSpec fill_datastore_defaults(cluster_pb::DatastoreSpec spec);

// `identity` is a WritableDisk::identity.
bool contains_disk(const cluster_pb::DatastoreSpec& spec, const std::string& identity);
// Whether one disk could belong to both.
bool are_overlapping(const cluster_pb::DatastoreSpec& first,
                     const cluster_pb::DatastoreSpec& second);
// Why a second datastore on the logical unit of the datastore owner_name is unusable.
std::string describe_shared_unit(const std::string& owner_name);
// `selector` is an element of spec.hosts: a host, a rack or "all".
bool matches_host(const std::string& selector, const cluster_pb::HostSpec& host);
// Whether spec.hosts selects `host`.
bool includes_host(const cluster_pb::DatastoreSpec& spec, const cluster_pb::HostSpec& host);

}  // namespace qfence
