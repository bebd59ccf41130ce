#include "daemon/api/responses.h"

#include <nlohmann/json.hpp>

#include "base/http_errors.h"

namespace qfence {

HttpResponse make_json_response(const Json& document) {
  return {.body = dump_json(document) + '\n'};
}

HttpResponse make_error_response(const Error& error, const std::vector<ErrorDetail>& details) {
  Json detail_array = Json::array();
  for (const ErrorDetail& detail : details) {
    detail_array.push_back(
        {{"field", detail.field}, {"index", detail.index}, {"message", detail.message}});
  }
  const HttpError& http_error = find_http_error(&HttpError::code, error.code);
  HttpResponse response = make_json_response(
      {{"error",
        {{"code", http_error.name},
         {"outcome", error.code == ErrorCode::kUnknownOutcome ? "unknown" : "refused"},
         {"message", error.message},
         {"details", std::move(detail_array)}}}});
  response.status = http_error.status;
  if (error.code == ErrorCode::kOverloaded) {
    response.headers.emplace_back("Retry-After", "1");
  } else if (error.code == ErrorCode::kUnauthenticated) {
    response.headers.emplace_back("WWW-Authenticate", "Bearer");
  }
  return response;
}

HttpResponse make_error_response(const Error& error) { return make_error_response(error, {}); }

HttpResponse make_invalid_vms_response(int vm_count, const std::vector<ErrorDetail>& details) {
  const std::string message = fmt::format("{} of {} VMs are invalid; vms[{}]: {}", details.size(),
                                          vm_count, details.front().index, details.front().message);
  return make_error_response({ErrorCode::kInvalidArgument, message}, details);
}

HttpResponse make_change_response(const ChangeReceipt& receipt) {
  Json document = {{"revision", receipt.revision.get_value()}, {"warnings", receipt.warnings}};
  if (receipt.is_check_skipped) {
    document["headroom_check_skipped"] = true;
  }
  if (receipt.is_dry_run) {
    document["dry_run"] = true;
  }
  if (receipt.is_replayed) {
    document["replayed"] = true;
  }
  if (!receipt.moved_vms.empty()) {
    document["moved"] = receipt.moved_vms;
  }
  if (!receipt.preview.moving_vms.empty()) {
    document["moving_vms"] = receipt.preview.moving_vms;
  }
  if (!receipt.preview.stopping_vms.empty()) {
    document["stopping_vms"] = receipt.preview.stopping_vms;
  }
  if (receipt.returning_vms) {
    document["returning_vms"] = *receipt.returning_vms;
  }
  if (!receipt.token.empty() && !receipt.is_dry_run) {
    document["token"] = receipt.token;
  }
  HttpResponse response = make_json_response(document);
  if (receipt.difference) {
    response.body.insert(response.body.rfind('}'), ',' + format_difference(*receipt.difference));
  }
  return response;
}

}  // namespace qfence
