#pragma once

#include "cli/inventory/inventory.h"
#include "cli/invocation.h"

namespace qfence::cli {

// Applies `inventory`, with --prune and --dry-run, and returns the API's response. One request
// stores all or nothing. An inventory that exceeds a request is sent in batches, whose responses
// are merged; docs/inventory.md states what holds then.
Result<Json> upload_inventory(Invocation& invocation, const Inventory& inventory);

}  // namespace qfence::cli
