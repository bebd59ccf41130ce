#pragma once

#include "core/state/guests/definition_summary.h"
#include "core/state/summary.pb.h"

namespace qfence {

void encode_summary(const DefinitionSummary& summary, cluster_pb::StoredSummary& stored);
Result<SummaryPointer> decode_summary(const cluster_pb::StoredSummary& stored);

}  // namespace qfence
