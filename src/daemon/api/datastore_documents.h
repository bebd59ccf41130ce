#pragma once

// The datastores in the API's documents, warnings and metrics.

#include <map>
#include <string>
#include <vector>

#include "daemon/api/cluster_view.h"
#include "daemon/api/responses.h"

namespace qfence {

struct DatastoreSummary {
  const Datastore* datastore = nullptr;
  // The online hosts that the definition includes, by "available", "lost", "unusable" or "unknown".
  std::map<std::string, std::vector<const Host*>> hosts_by_health;
  std::vector<const Vm*> vms;
  std::vector<const Vm*> unprotected_vms;  // They run, and would wait for the drain time.
  // The fences that have failed, or that are unconfirmed although their host is fenced.
  std::size_t overdue_fence_count = 0;
};

// Takes O(hosts x datastores + VMs on datastores).
std::vector<DatastoreSummary> summarize_datastores(const ClusterState& state);
std::vector<std::string> list_datastore_warnings(const ClusterState& state);

Json encode_datastores(const ClusterState& state);
HttpResponse render_datastores(const ClusterView& view);
Result<HttpResponse> render_datastore(const ClusterView& view, const std::string& name);

}  // namespace qfence
