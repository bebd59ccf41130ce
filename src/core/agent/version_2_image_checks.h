#pragma once

// Until an upgrade from 0.6.0 is complete, the state has no keys. A host then finds another VM's
// file by its label, and compares a device with those that other running VMs name.

#include <vector>

#include "core/state/cluster_state.h"
#include "core/storage/image.pb.h"

namespace qfence {

// Both do nothing from feature version 3.
void add_compared_sources(const ClusterState& state, const Vm& vm,
                          std::vector<storage_pb::ImageQuery>& queries);
// With is_job, the disks of VMs that do not run count too.
Status check_version_2_conflicts(const ClusterState& state, const Vm& vm,
                                 const std::vector<storage_pb::ImageFacts>& images, bool is_job);

}  // namespace qfence
