#pragma once

#include "base/result.h"
#include "core/storage/image.pb.h"

namespace qfence {

// Serves a query for any image outside an RBD datastore. Blocks while its storage hangs.
Result<storage_pb::ImageFacts> run_image_query(const storage_pb::ImageQuery& query);

}  // namespace qfence
