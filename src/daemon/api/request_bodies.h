#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/state/cluster.pb.h"
#include "daemon/api/responses.h"

namespace qfence {

// An empty body means "{}".
Status parse_body(std::string_view body, google::protobuf::Message& message);

struct ParsedInventory {
  cluster_pb::ApplyVms command;
  std::vector<ErrorDetail> invalid_vms;  // The command must not be submitted unless this is empty.
};

// Validates each element of "vms" by itself, so that one response names every bad one.
Result<ParsedInventory> parse_inventory_body(std::string_view body);

// Returns the selectors of {"fail": [...]}.
Result<std::vector<std::string>> parse_plan_body(std::string_view body);

}  // namespace qfence
