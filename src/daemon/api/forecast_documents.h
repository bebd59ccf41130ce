#pragma once

// The forecast in the JSON documents. See docs/forecast.md.

#include "core/placement/what_if.h"
#include "daemon/api/cluster_view.h"
#include "daemon/api/fleet_forecast.h"
#include "formats/json/json.h"

namespace qfence {

Json encode_fleet_forecast(const FleetForecast& forecast);

// The forecast of one predicted failure. Construct it on the background thread.
class PlanForecast {
 public:
  PlanForecast(const ClusterView& view, const FailurePrediction& prediction);

  // Adds nothing for a VM that no fence would release.
  void add_vm_fields(VmId vm, Json& row) const;
  Json encode_summary() const;

 private:
  std::int64_t objective_ms_;
  std::vector<VmForecast> forecasts_;
  std::unordered_map<VmId, std::size_t> indexes_;
};

}  // namespace qfence
