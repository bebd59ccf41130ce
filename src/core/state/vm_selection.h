#pragma once

// Which VMs a command for several VMs concerns, and what it does to each.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

// For tags and labels. Removes first, and adds no duplicate.
void edit_names(google::protobuf::RepeatedPtrField<std::string>& names,
                const google::protobuf::RepeatedPtrField<std::string>& added_names,
                const google::protobuf::RepeatedPtrField<std::string>& removed_names);
bool has_tag(const Vm& vm, std::string_view tag);
// Whether `text` has a wildcard: * or ?.
bool is_name_pattern(std::string_view text);

// Ascending by id. Refuses a name, pattern or tag that selects no VM.
Result<std::vector<VmId>> select_vms(const ClusterState& state,
                                     const std::vector<std::string>& names,
                                     std::optional<std::string_view> tag);
// Also validates `command`.
Result<std::vector<VmId>> select_vms(const ClusterState& state,
                                     const cluster_pb::ChangeVms& command);
// What a SET makes of the VM's latest spec, without libvirt_xml.
cluster_pb::VmSpec make_changed_fields(const Vm& vm, const cluster_pb::ChangeVms& command);
// The commands that carry out `command` on `ids`: one for each affinity group that is not at the
// destination of a move, and otherwise one for each VM. Precondition: it is no SET or REMOVE.
std::vector<cluster_pb::Command> expand_vm_changes(const ClusterState& state,
                                                   const cluster_pb::ChangeVms& command,
                                                   const std::vector<VmId>& ids);
// The VMs that command.prune removes.
std::vector<VmId> list_pruned_vms(const ClusterState& state, const cluster_pb::ApplyVms& command);

}  // namespace qfence
