#pragma once

#include <functional>
#include <memory>

#include "base/result.h"
#include "core/storage/storage_helper.pb.h"
#include "slots/slot_store.h"

namespace qfence {

// The I/O for one type of datastore. Each method may block for any time, and runs on a thread of
// its own; probe() never runs twice at once. ErrorCode::kSystem and kNotFound mean that the storage
// failed, and any other code that it is misconfigured.
class StorageDriver {
 public:
  virtual ~StorageDriver() = default;

  virtual Status probe(const storage_pb::Request& request, storage_pb::Reply& reply) = 0;
  virtual Status inspect(const storage_pb::Request& request, storage_pb::Reply& reply) = 0;
  virtual Status fence(const storage_pb::Request& request, storage_pb::Reply& reply) = 0;
  // Runs after the reply to a successful fence or inspection, because safety does not depend on it.
  virtual void release_locks(const storage_pb::Request& /*request*/) {}
  virtual Status test(const storage_pb::Request& request, storage_pb::Reply& reply) = 0;
  virtual Status describe(storage_pb::Reply& /*reply*/) { return {}; }
  virtual Result<storage_pb::ImageFacts> query_image(const storage_pb::ImageQuery& /*query*/) {
    return make_error(ErrorCode::kInvalidArgument, "this storage helper resolves no image");
  }
  // Returns nullptr if this type of datastore has no slots. Does not block.
  virtual std::unique_ptr<SlotStore> open_slot_store(const std::string& /*cluster_id*/) {
    return nullptr;
  }
};

using DriverFactory =
    std::function<std::unique_ptr<StorageDriver>(const cluster_pb::DatastoreSpec&)>;

// The main function of a helper: answers the requests on standard input, a SOCK_SEQPACKET socket,
// and exits when its peer closes it. All requests have the same definition.
int run_storage_helper(const DriverFactory& make_driver);

}  // namespace qfence
