#pragma once

#include <string>

#include "base/result.h"
#include "core/storage/image.pb.h"

namespace qfence {

// Serves `query` for the export `name` of the block service. Fails if a shard that may have its
// image does not answer within 10 s.
Result<storage_pb::ImageFacts> query_shard_label(const storage_pb::ImageQuery& query,
                                                 const std::string& name);

}  // namespace qfence
