#pragma once

// The documents that answer a change or report an error.

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "daemon/api/change_preview.h"
#include "daemon/api/http/http_message.h"
#include "daemon/api/inventory_difference.h"
#include "formats/json/json.h"

namespace qfence {

// One bad element of a bulk request.
struct ErrorDetail {
  std::size_t index = 0;
  std::string message;
  std::string_view field = "vms";  // The request's array that `index` refers to.
};

struct ChangeReceipt {
  LogIndex revision;
  std::vector<std::string> warnings;
  bool is_dry_run = false;
  bool is_check_skipped = false;  // `warnings` may lack one about the headroom.
  bool is_replayed = false;  // An earlier request with the same idempotency key made the change.
  std::optional<InventoryDifference> difference;
  std::vector<std::string> moved_vms;      // Those that violate a rule because of the change.
  std::optional<HostsByVm> returning_vms;  // Of an undrain with restore.
  ChangePreview preview;                   // Of a dry run.
  std::string token;                       // The secret of a new API token.
};

HttpResponse make_json_response(const Json& document);
HttpResponse make_error_response(const Error& error, const std::vector<ErrorDetail>& details);
// Precondition: `details` is not empty.
HttpResponse make_invalid_vms_response(int vm_count, const std::vector<ErrorDetail>& details);
HttpResponse make_change_response(const ChangeReceipt& receipt);

}  // namespace qfence
