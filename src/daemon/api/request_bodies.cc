#include "daemon/api/request_bodies.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

using IndexByName = std::unordered_map<std::string_view, std::size_t>;

Status parse_vm(const Json& element, std::size_t index, IndexByName& indexes,
                cluster_pb::VmSpec& spec) {
  QFENCE_RETURN_IF_ERROR(convert_from_json(element, spec));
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
  ParsedInventory inventory;
  IndexByName indexes;
  std::size_t vm_count = 0;
  const Result<Json> document = parse_json_elements(body, "vms", [&](const Json& element) {
    const std::size_t index = vm_count++;
    if (index >= kMaxVmCount) {
      return;
    }
    if (const Status status = parse_vm(element, index, indexes, *inventory.command.add_vms());
        !status) {
      inventory.invalid_vms.push_back({index, status.error().message});
    }
  });
  QFENCE_RETURN_IF_ERROR(document);
  if (vm_count > kMaxVmCount) {
    return make_error(ErrorCode::kTooLarge, "vms has {} elements; the limit is {}", vm_count,
                      kMaxVmCount);
  }
  QFENCE_RETURN_IF_ERROR(convert_from_json(*document, inventory.command));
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
