#pragma once

// The messages of supervisor.proto as the InstanceAttributes that the watchdog forwards.

#include <string>

#include "base/host_runtime.h"
#include "core/agent/supervisor.pb.h"
#include "core/state/cluster.pb.h"

namespace qfence {

using supervisor_pb::SupervisorDirectives;
using supervisor_pb::SupervisorStatus;
using FailureKind = supervisor_pb::Failure::Kind;

inline constexpr const char* kStatusAttribute = "status";
inline constexpr const char* kDirectivesAttribute = "directives";

// Also reads the attributes of a supervisor of 0.6.0.
SupervisorStatus decode_supervisor_status(const InstanceReport& report);
// Gives a stop the StopCause and the detail for the kind of its failure.
InstanceReport classify_stop(InstanceReport report);
// `report` is a result of classify_stop().
cluster_pb::ReportInstance::FailureKind get_reported_failure_kind(const InstanceReport& report);

InstanceAttributes encode_directives(const SupervisorDirectives& directives);
// For a supervisor of 0.6.0, whose latest report is `report`.
InstanceAttributes encode_version_2_directives(const SupervisorDirectives& directives,
                                               const InstanceReport& report);

}  // namespace qfence
