#pragma once

// Conversions between single records and their stored form.

#include "core/state/snapshot.pb.h"
#include "core/state/state_data.h"

namespace qfence {

void encode_record(const Vm& vm, cluster_pb::StoredVm& stored);
void encode_record(const Host& host, cluster_pb::StoredHost& stored);
void encode_record(const ClusterMetadata& metadata, cluster_pb::StoredMetadata& stored);
void encode_record(const AuditRecord& record, cluster_pb::StoredAuditRecord& stored);
void encode_record(const IdempotencyRecord& record, cluster_pb::StoredOutcome& stored);

// Each checks the record by itself, not its references to others.
Result<Vm> decode_record(const cluster_pb::StoredVm& stored);
Result<Host> decode_record(const cluster_pb::StoredHost& stored);
Result<ClusterMetadata> decode_record(const cluster_pb::StoredMetadata& stored);
AuditRecord decode_record(const cluster_pb::StoredAuditRecord& stored);
IdempotencyRecord decode_record(const cluster_pb::StoredOutcome& stored);

}  // namespace qfence
