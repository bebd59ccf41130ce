#pragma once

#include "core/storage/image.pb.h"
#include "storage_helper/rbd/ceph_client.h"

namespace qfence {

// Returns an empty string if the image does not exist. Opening it would take ten round trips, and
// librbd copies its whole configuration for each open.
Result<std::string> read_image_id(rados_ioctx_t pool, const std::string& name);

// Serves a query for an image in the client's pool. The label is a key in the omap of the image's
// header object, so it is removed with the image, and no clone inherits it.
Result<storage_pb::ImageFacts> run_rbd_image_query(const CephClient& client,
                                                   const storage_pb::ImageQuery& query);

}  // namespace qfence
