#pragma once

#include <optional>
#include <string>

#include "cli/requests.h"
#include "core/state/cluster.pb.h"

namespace qfence::cli {

// The value that `qfence vm VERB` gives to `enabled`, if any.
std::optional<bool> get_expected_enabled(const std::string& verb,
                                         const cluster_pb::VmSpec& fields = {});

// Complete when `request` has taken effect for each VM that it selected.
ProgressProbe make_selection_probe(const std::string& verb, const cluster_pb::ChangeVms& request,
                                   const Json& response);

}  // namespace qfence::cli
