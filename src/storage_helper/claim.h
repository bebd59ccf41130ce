#pragma once

// A cluster's claim on a datastore: the record "CLUSTER_ID TOKEN", which a takeover extends by
// " RESTORE_EPOCH PREVIOUS_CLUSTER_ID...". A cluster that was replaced by a restore finds a foreign
// id, and so kills its guests and starts none. The token tells apart two file systems that are
// mounted at the same path.
//
// The token ends with the mark "@CLUSTER_ID". A takeover by version 0.5.0 keeps only the token, so
// the mark tells it from a copy of another cluster's claim.

#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "core/storage/storage_helper.pb.h"

namespace qfence {

struct ClaimRecord {
  std::string location;                                      // For error messages.
  std::function<Result<std::optional<std::string>>()> read;  // nullopt if it does not exist.
  // Atomic. Without may_replace, it succeeds and changes nothing if the record exists.
  std::function<Status(const std::string& content, bool may_replace)> write;
  // False if the location may be an empty mount point.
  std::function<bool()> is_mounted = [] { return true; };
};

// Makes the claim or takes it over if `request` permits that, and sets reply.claim_token.
Status check_claim(const ClaimRecord& record, const storage_pb::Request& request,
                   storage_pb::Reply& reply);

// `owner` completes "it is claimed by ...".
tl::unexpected<Error> make_foreign_claim_error(const std::string& owner);

}  // namespace qfence
