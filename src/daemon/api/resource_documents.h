#pragma once

// The JSON documents of VMs, hosts, events and the other records. See docs/api.md.

#include <string>
#include <vector>

#include "daemon/api/cluster_view.h"
#include "daemon/api/disk_documents.h"
#include "daemon/api/event_buffer.h"
#include "daemon/api/http/http_message.h"
#include "daemon/api/page.h"

namespace qfence {

// The VM as a read-only token sees it. Its entity tag reveals nothing about a secret either.
Vm redact_vm(Vm vm);

HttpResponse render_vm(const ClusterView& view, const Vm& vm);
HttpResponse render_vm_explanation(const ClusterView& view, const Vm& vm);
HttpResponse render_vm_list(const ClusterView& view, const Page<Vm>& page);
HttpResponse render_vm_specs(const ClusterView& view, const Page<Vm>& page, bool shows_secrets);
HttpResponse render_disk_list(const ClusterView& view, const Page<ImageRow>& page);
HttpResponse render_host(const ClusterView& view, const Host& host);
HttpResponse render_host_list(const ClusterView& view, const Page<Host>& page);
HttpResponse render_audit_trail(const ClusterView& view, const Page<AuditRecord>& page);
HttpResponse render_settings(const ClusterView& view);
HttpResponse render_webhook(const ClusterView& view);
HttpResponse render_rules(const ClusterView& view);
HttpResponse render_events(const EventBatch& batch, bool is_stale);
// One JSON object a line, preceded by a "gap" event if the batch has a gap.
std::string render_event_lines(const EventBatch& batch);

}  // namespace qfence
