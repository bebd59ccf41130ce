#include "daemon/api/patch_checks.h"

#include <nlohmann/json.hpp>

#include "core/state/datastores/storage_access.h"
#include "core/state/vm_selection.h"
#include "formats/json/json.h"

namespace qfence {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

bool has_field_value(const Message& message, const FieldDescriptor* field) {
  return field->is_repeated() ? message.GetReflection()->FieldSize(message, field) > 0
                              : message.GetReflection()->HasField(message, field);
}

// Whether `patch` has a value, such as an empty list, that its `parsed` form cannot express.
bool has_empty_field(const Json& patch, const Message& parsed) {
  return std::ranges::any_of(patch.get_ref<const Json::object_t&>(), [&](const auto& item) {
    const FieldDescriptor* field = parsed.GetDescriptor()->FindFieldByName(item.first);
    return field != nullptr && !has_field_value(parsed, field);
  });
}

Status check_patch(const Json& patch, const Message& parsed, const Message& stored,
                   std::string_view resolution) {
  for (const auto& [key, value] : patch.items()) {
    const FieldDescriptor* parsed_field = parsed.GetDescriptor()->FindFieldByName(key);
    const FieldDescriptor* stored_field = stored.GetDescriptor()->FindFieldByName(key);
    if (!value.is_null() && parsed_field != nullptr && stored_field != nullptr &&
        !has_field_value(parsed, parsed_field) && has_field_value(stored, stored_field)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: this request cannot replace the stored value by {}; {}", key,
                        dump_json(value), resolution);
    }
  }
  return {};
}

}  // namespace

bool is_patch_command(const cluster_pb::Command& command) {
  return command.has_set_host() || command.has_update_settings() || command.has_set_lease() ||
         command.change_vms().has_fields() ||
         (command.has_set_datastore() && !command.set_datastore().create_only());
}

Status check_empty_fields(const ClusterState& state, const cluster_pb::Command& command,
                          std::string_view body) {
  if (!is_patch_command(command)) {
    return {};
  }
  const Json patch = parse_json(body).value_or(Json::object());
  if (command.has_set_host()) {
    const Host* host = state.find_host(command.set_host().host());
    return host == nullptr ? Status()
                           : check_patch(patch, command.set_host(), *host->spec,
                                         "use remove_labels (--remove-labels)");
  }
  if (command.has_set_datastore()) {
    const cluster_pb::DatastoreSpec& spec = command.set_datastore().datastore();
    const Datastore* datastore = get_datastores(state).find_datastore(spec.name());
    return datastore == nullptr ? Status()
                                : check_patch(patch, spec, datastore->spec,
                                              "apply an inventory whose datastore omits the field");
  }
  if (command.has_change_vms()) {
    if (!has_empty_field(patch.at("fields"), command.change_vms().fields())) {
      return {};
    }
    for (const VmId id : select_vms(state, command.change_vms()).value_or(std::vector<VmId>())) {
      QFENCE_RETURN_IF_ERROR(
          check_patch(patch.at("fields"), command.change_vms().fields(),
                      state.find_vm(id)->get_latest_spec().get_fields(),
                      "set it on one VM, apply an inventory, or use remove_tags (--remove-tags)"));
    }
    return {};
  }
  if (!command.has_set_lease()) {
    return {};
  }
  cluster_pb::Settings settings;
  settings.set_lease_ms(command.set_lease().lease_ms());
  return check_patch(patch, settings, state.get_settings(), "set lease_ms in a request of its own");
}

}  // namespace qfence
