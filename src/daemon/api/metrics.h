#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "daemon/api/analyzer.h"
#include "daemon/api/cluster_view.h"

namespace qfence {

// The Prometheus text of docs/monitoring.md. No series exists for each host or for each running VM,
// so scraping every host does not cost O(hosts^2). `headroom` and `forecast` may be null.
std::string render_metrics(const ClusterView& view, const HeadroomPointer& headroom,
                           const FleetForecast* forecast, std::size_t problem_vm_count,
                           const std::map<int, std::uint64_t>& response_counts);

}  // namespace qfence
