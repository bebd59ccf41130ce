#pragma once

// The documents about recoveries and incidents.

#include <string_view>

#include "daemon/api/cluster_summary.h"
#include "daemon/api/recovery_summary.h"
#include "daemon/api/responses.h"

namespace qfence {

// The field "recovery" of the status.
Json encode_recovery_counts(const ClusterSummary& summary, const RecoverySummary& recovery);
// The field "down_vms" of the status: the first few VMs that are not back, with their reasons.
Json encode_down_vms(const ClusterView& view, const RecoverySummary& recovery);

HttpResponse render_incident_list(const ClusterView& view);
// `id` is a number, or "latest".
Result<HttpResponse> render_incident(const ClusterView& view, std::string_view id);

}  // namespace qfence
