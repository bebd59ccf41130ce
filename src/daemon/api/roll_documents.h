#pragma once

// The progress and the preview of a rolling maintenance. Each costs O(VMs) or more.

#include "daemon/api/cluster_view.h"
#include "daemon/api/http/http_message.h"

namespace qfence {

// The roll, with what its next step waits for and what prevents that step.
HttpResponse render_roll(const ClusterView& view);
HttpResponse render_roll_preview(const ClusterView& view, const cluster_pb::StartRoll& command);

}  // namespace qfence
