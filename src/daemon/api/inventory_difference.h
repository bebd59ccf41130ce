#pragma once

// What an operator's command changes, for its response and its dry run.

#include <string>
#include <vector>

#include "core/log/applied_change.h"
#include "core/state/cluster_state.h"
#include "formats/json/json.h"

namespace qfence {

struct FieldChange {
  std::string_view kind;  // "vm", "rule", "datastore", "host" or "cluster".
  std::string name;
  std::string field;
  std::string old_json;
  std::string new_json;
};

struct DefinitionChanges {
  std::vector<std::string> added;
  std::vector<std::string> updated;
  std::size_t unchanged_count = 0;
};

struct InventoryDifference {
  DefinitionChanges vms;
  DefinitionChanges rules;
  DefinitionChanges datastores;
  std::vector<FieldChange> fields;  // Of the updated definitions.
  std::vector<std::string> pruned_vms;
  std::vector<std::string> selected_vms;
};

InventoryDifference compare_inventory(const ClusterState& state,
                                      const cluster_pb::ApplyVms& command);
InventoryDifference compare_selection(const ClusterState& state,
                                      const cluster_pb::ChangeVms& command);
// Returns the members of a JSON object. For 100,000 VMs, a tree would take longer than the change.
std::string format_difference(const InventoryDifference& difference);

// The running VMs that must leave their host because of the rules in `command`.
std::vector<std::string> list_displaced_vms(const ClusterState& state,
                                            const cluster_pb::Command& command);
std::vector<std::string> list_displaced_vms(const AppliedChange& change);

}  // namespace qfence
