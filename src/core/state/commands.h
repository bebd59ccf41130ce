#pragma once

#include <string>

#include "base/host_runtime.h"
#include "core/state/cluster.pb.h"

namespace qfence {

bool is_operator_command(const cluster_pb::Command& command);
// The commands whose effect travels as a state delta. The others are frequent, and must stay small.
bool is_evaluated_by_leader(const cluster_pb::Command& command);
// The commands that must travel in a Raft configuration entry.
bool is_configuration_command(const cluster_pb::Command& command);
// The field name in Command, such as "enable_vm"; empty for an unknown command.
std::string get_operation_name(const cluster_pb::Command& command);
// What an operator command names, for the audit trail. Never a secret.
std::string describe_subject(const cluster_pb::Command& command);

cluster_pb::Command make_report_command(HostId host, Incarnation incarnation,
                                        const InstanceReport& report);

}  // namespace qfence
