#pragma once

// The JSON documents that summarize the whole cluster. See docs/api.md.

#include "daemon/api/analyzer.h"
#include "daemon/api/cluster_view.h"
#include "daemon/api/http/http_message.h"

namespace qfence {

// `headroom` and `forecast` may be null.
HttpResponse render_status(const ClusterView& view, const HeadroomPointer& headroom,
                           const FleetForecast* forecast,
                           const std::vector<const Vm*>& problem_vms);
HttpResponse render_recovery(const ClusterView& view);
HttpResponse render_prediction(const ClusterView& view, const FailurePrediction& prediction);

}  // namespace qfence
