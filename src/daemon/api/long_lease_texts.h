#pragma once

// How the API names and explains what keeps a host or a VM on the long lease.

#include <string_view>

#include "core/state/guests/storage_profile.h"
#include "core/state/short_lease.pb.h"

namespace qfence {

struct LongLeaseText {
  std::string_view name;  // Stable, for programs.
  std::string_view reason;
  std::string_view resolution;  // Empty if it ends by itself, or nothing can be done.
  bool is_fault = false;        // Something is broken, rather than configured or in progress.
};

LongLeaseText describe_long_lease(cluster_pb::LongLeaseCause::Kind cause);
LongLeaseText describe_long_lease(FenceGap gap);

}  // namespace qfence
