#include "api/request_bodies.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "cluster/validation.h"
#include "json/proto_json.h"

namespace qfence {
namespace {

using IndexByName = std::unordered_map<std::string_view, std::size_t>;

Status parse_vm(const Json& vms, std::size_t index, IndexByName& indexes,
                cluster_pb::VmSpec& spec) {
  QFENCE_RETURN_IF_ERROR(convert_from_json(vms[index], spec));
  QFENCE_RETURN_IF_ERROR(validate_vm_spec(spec));
  if (const auto [first, is_new] = indexes.emplace(spec.name(), index); !is_new) {
    return make_error(ErrorCode::kInvalidArgument, "VM {} is already defined by vms[{}]",
                      spec.name(), first->second);
  }
  return {};
}

}  // namespace

Status parse_body(std::string_view body, google::protobuf::Message& message) {
  if (body.empty()) {
    return {};
  }
  return parse_json(body).and_then(
      [&](const Json& json) { return convert_from_json(json, message); });
}

Result<ParsedInventory> parse_inventory_body(std::string_view body) {
  Result<Json> document = parse_json(body);
  QFENCE_RETURN_IF_ERROR(document);
  Json vms = Json::array();
  if (const auto field = document->find("vms"); field != document->end() && field->is_array()) {
    vms.swap(*field);
  }
  if (vms.size() > kMaxVmCount) {
    return make_error(ErrorCode::kTooLarge, "vms has {} elements; the limit is {}", vms.size(),
                      kMaxVmCount);
  }
  ParsedInventory inventory;
  QFENCE_RETURN_IF_ERROR(convert_from_json(*document, inventory.command));
  IndexByName indexes;
  for (std::size_t index = 0; index < vms.size(); ++index) {
    if (const Status status = parse_vm(vms, index, indexes, *inventory.command.add_vms());
        !status) {
      inventory.invalid_vms.push_back({index, status.error().message});
    }
  }
  return inventory;
}

Result<std::vector<std::string>> parse_plan_body(std::string_view body) {
  const Result<Json> document = parse_json(body);
  QFENCE_RETURN_IF_ERROR(document);
  const auto selectors = document->find("fail");
  if (selectors == document->end() || document->size() != 1 || !selectors->is_array() ||
      selectors->empty() || selectors->size() > kMaxHostCount ||
      !std::all_of(selectors->begin(), selectors->end(), std::mem_fn(&Json::is_string))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected an object whose only field, fail, lists 1 to {} host or rack names",
                      kMaxHostCount);
  }
  return selectors->get<std::vector<std::string>>();
}

}  // namespace qfence
