#pragma once

// The JSON forms of failover_summary.h.

#include "daemon/api/failover_summary.h"
#include "daemon/api/http/http_message.h"
#include "formats/json/json.h"

namespace qfence {

Json encode_host_failover(const ClusterView& view, const Host& host);
// Each group of hosts or VMs has at most max_name_count names.
Json encode_failover(const ClusterView& view, const FailoverSummary& summary,
                     std::size_t max_name_count);
// Also has the racks and the holds.
HttpResponse render_failover(const ClusterView& view);

}  // namespace qfence
