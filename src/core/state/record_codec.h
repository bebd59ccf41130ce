#pragma once

// Conversions between single records and their stored form.

#include "core/state/snapshot.pb.h"
#include "core/state/state_data.h"

namespace qfence {

// Omits the definitions and the history that `vm` shares with `previous`, which may be null.
void encode_record(const Vm& vm, const Vm* previous, bool stores_summaries,
                   cluster_pb::StoredVm& stored);
void encode_record(const Host& host, cluster_pb::StoredHost& stored);
void encode_record(const ClusterMetadata& metadata, cluster_pb::StoredMetadata& stored);
void encode_record(const AuditRecord& record, cluster_pb::StoredAuditRecord& stored);
void encode_record(const IdempotencyRecord& record, cluster_pb::StoredOutcome& stored);

// The scalar fields of the state.
void encode_header(const StateData& data, cluster_pb::Snapshot& stored);
void decode_header(const cluster_pb::Snapshot& stored, StateData& data);

// Each checks the record by itself, not its references to others.
Result<Vm> decode_record(cluster_pb::StoredVm& stored, const Vm* previous);  // Takes its specs.
Result<Host> decode_record(const cluster_pb::StoredHost& stored);
Result<ClusterMetadata> decode_record(const cluster_pb::StoredMetadata& stored);
AuditRecord decode_record(const cluster_pb::StoredAuditRecord& stored);
IdempotencyRecord decode_record(const cluster_pb::StoredOutcome& stored);

}  // namespace qfence
