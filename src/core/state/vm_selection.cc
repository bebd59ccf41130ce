#include "core/state/vm_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <set>
#include <string>
#include <unordered_set>

#include "core/state/rules/destinations.h"
#include "core/state/token_scope.h"
#include "core/state/transaction.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::ChangeVms;

// These bound the time of one entry: a pattern visits every VM, and a move every host.
constexpr std::size_t kMaxPatternCount = 16;
constexpr std::size_t kMaxMoveCount = 256;

bool is_move(const ChangeVms& command) {
  return command.action() == ChangeVms::RELOCATE || command.action() == ChangeVms::MIGRATE;
}

// The fields that have explicit presence are the policies. The others describe one VM's hardware.
Status validate_shared_fields(const cluster_pb::VmSpec& spec) {
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  cluster_pb::VmSpec::GetReflection()->ListFields(spec, &fields);
  for (const auto* field : fields) {
    if (!field->has_presence() && field->number() != cluster_pb::VmSpec::kTagsFieldNumber) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} cannot be set on a selection; set it on one VM, or apply an inventory",
                        field->name());
    }
  }
  return {};
}

Status validate_vm_changes(const ChangeVms& command) {
  const ChangeVms::Action action = command.action();
  if (action == ChangeVms::ACTION_UNSPECIFIED || !ChangeVms::Action_IsValid(action)) {
    return make_error(ErrorCode::kInvalidArgument, "action is missing or unknown");
  }
  if (command.vms().empty() && !command.has_tag()) {
    return make_error(ErrorCode::kInvalidArgument, "specify VM names, a pattern or a tag");
  }
  const bool has_fields = command.fields().ByteSizeLong() > 0 || !command.add_tags().empty() ||
                          !command.remove_tags().empty();
  if (has_fields != (action == ChangeVms::SET) ||
      (command.force() && action != ChangeVms::DISABLE) ||
      (!command.to().empty() && !is_move(command)) ||
      (command.has_bandwidth_mib_s() && action != ChangeVms::MIGRATE)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "set needs fields, add_tags or remove_tags, and no other action takes them; "
                      "only disable takes force, a move `to`, and migrate bandwidth_mib_s");
  }
  QFENCE_RETURN_IF_ERROR(validate_tags(command.scope_tags()));
  QFENCE_RETURN_IF_ERROR(validate_tags(command.add_tags()));
  QFENCE_RETURN_IF_ERROR(validate_tags(command.remove_tags()));
  QFENCE_RETURN_IF_ERROR(validate_tags(command.fields().tags()));
  return validate_shared_fields(command.fields());
}

// Unlike fnmatch(), it does not depend on the locale, so every replica gets the same result.
bool matches_pattern(std::string_view name, std::string_view pattern) {
  std::uint64_t lengths = 1;  // Bit n: the pattern so far matches the first n characters of name.
  static_assert(kMaxNameLength < 64);
  for (const char symbol : pattern) {
    std::uint64_t next_lengths = symbol == '*' ? lengths : 0;
    for (std::size_t index = 0; index < name.size(); ++index) {
      if (symbol == '*' || symbol == '?' || symbol == name[index]) {
        const std::uint64_t prefixes = symbol == '*' ? next_lengths : lengths;
        next_lengths |= (prefixes & (std::uint64_t{1} << index)) << 1;
      }
    }
    lengths = next_lengths;
  }
  return ((lengths >> name.size()) & 1) != 0;
}

Status add_matching_vms(const ClusterState& state, const std::string& pattern,
                        std::vector<VmId>& ids) {
  std::string name = pattern;
  std::ranges::replace_if(name, [](char letter) { return letter == '*' || letter == '?'; }, 'x');
  QFENCE_RETURN_IF_ERROR(validate_name("pattern, with x for each * and ?,", name));
  bool has_match = false;
  for (const Vm& vm : state.get_vms()) {
    if (!vm.is_removed && (pattern == "*" || matches_pattern(vm.get_name(), pattern))) {
      ids.push_back(vm.id);
      has_match = true;
    }
  }
  return has_match ? Status() : make_error(ErrorCode::kNotFound, "no VM matches {}", pattern);
}

cluster_pb::Command make_single_vm_command(const ChangeVms& command, const std::string& name) {
  cluster_pb::Command single;
  if (command.action() == ChangeVms::ENABLE) {
    single.mutable_enable_vm()->set_vm(name);
  } else if (command.action() == ChangeVms::DISABLE) {
    single.mutable_disable_vm()->set_vm(name);
    single.mutable_disable_vm()->set_force(command.force());
  } else if (command.action() == ChangeVms::RELEASE) {
    single.mutable_release_vm()->set_vm(name);
  } else if (command.action() == ChangeVms::CANCEL_MIGRATION) {
    single.mutable_cancel_migration()->set_vm(name);
  } else if (command.action() == ChangeVms::RESTART) {
    single.mutable_restart_vm()->set_vm(name);
  } else if (command.action() == ChangeVms::RELOCATE) {
    single.mutable_relocate_vm()->set_vm(name);
    single.mutable_relocate_vm()->set_to(command.to());
  } else {
    single.mutable_migrate_vm()->set_vm(name);
    single.mutable_migrate_vm()->set_to(command.to());
    if (command.has_bandwidth_mib_s()) {
      single.mutable_migrate_vm()->set_bandwidth_mib_s(command.bandwidth_mib_s());
    }
  }
  return single;
}

}  // namespace

void edit_names(google::protobuf::RepeatedPtrField<std::string>& names,
                const google::protobuf::RepeatedPtrField<std::string>& added_names,
                const google::protobuf::RepeatedPtrField<std::string>& removed_names) {
  const auto is_removed = [&](const std::string& name) {
    return std::ranges::count(removed_names, name) > 0;
  };
  names.erase(std::remove_if(names.begin(), names.end(), is_removed), names.end());
  if (added_names.empty()) {
    return;
  }
  std::set<std::string> present_names(names.begin(), names.end());
  for (const std::string& name : added_names) {
    if (present_names.insert(name).second) {
      *names.Add() = name;
    }
  }
}

cluster_pb::VmSpec make_changed_fields(const Vm& vm, const ChangeVms& command) {
  cluster_pb::VmSpec fields = vm.get_latest_spec().get_fields();
  if (!command.fields().tags().empty()) {
    fields.clear_tags();
  }
  fields.MergeFrom(command.fields());
  edit_names(*fields.mutable_tags(), command.add_tags(), command.remove_tags());
  if (fields.ready_check().empty()) {
    fields.clear_ready_check();
  }
  return fields;
}

bool has_tag(const Vm& vm, std::string_view tag) {
  return std::ranges::count(vm.spec->tags(), tag) > 0;
}

bool is_name_pattern(std::string_view text) {
  return text.find_first_of("*?") != std::string_view::npos;
}

Result<std::vector<VmId>> select_vms(const ClusterState& state,
                                     const std::vector<std::string>& names,
                                     std::optional<std::string_view> tag) {
  QFENCE_RETURN_IF_ERROR(tag ? validate_name("tag", *tag) : Status());
  QFENCE_RETURN_IF_ERROR(validate_range(
      "number of patterns", std::ranges::count_if(names, is_name_pattern), 0, kMaxPatternCount));
  std::vector<VmId> ids;
  QFENCE_RETURN_IF_ERROR(names.empty() ? add_matching_vms(state, "*", ids) : Status());
  for (const std::string& name : names) {
    QFENCE_RETURN_IF_ERROR(is_name_pattern(name) ? add_matching_vms(state, name, ids)
                                                 : resolve_vm(state, name).map([&](const Vm* vm) {
                                                     ids.push_back(vm->id);
                                                   }));
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  std::erase_if(ids, [&](VmId id) { return tag && !has_tag(*state.find_vm(id), *tag); });
  if (ids.empty()) {
    return make_error(ErrorCode::kNotFound, "no selected VM has the tag {}", tag.value_or(""));
  }
  return ids;
}

Result<std::vector<VmId>> select_vms(const ClusterState& state, const ChangeVms& command) {
  QFENCE_RETURN_IF_ERROR(validate_vm_changes(command));
  Result<std::vector<VmId>> ids =
      select_vms(state, {command.vms().begin(), command.vms().end()},
                 command.has_tag() ? std::optional<std::string_view>(command.tag()) : std::nullopt);
  QFENCE_RETURN_IF_ERROR(ids);
  if (!command.scope_tags().empty()) {
    const std::unordered_set<std::string_view> names(command.vms().begin(), command.vms().end());
    std::erase_if(*ids, [&](VmId id) {
      const Vm& vm = *state.find_vm(id);
      return !is_in_scope(vm, command.scope_tags()) && !names.contains(vm.get_name());
    });
    if (ids->empty()) {
      return make_error(ErrorCode::kNotFound, "no selected VM has one of the token's tags: {}",
                        fmt::join(command.scope_tags(), ", "));
    }
  }
  if (command.action() == ChangeVms::CANCEL_MIGRATION) {
    std::erase_if(*ids, [&](VmId id) { return state.find_vm(id)->state != VmState::kMigrating; });
    if (ids->empty()) {
      return make_error(ErrorCode::kConflict, "no selected VM is migrating");
    }
  }
  if (is_move(command) && ids->size() > kMaxMoveCount) {
    return make_error(ErrorCode::kTooLarge, "cannot move {} VMs at once; the limit is {}",
                      ids->size(), kMaxMoveCount);
  }
  return ids;
}

std::vector<cluster_pb::Command> expand_vm_changes(const ClusterState& state,
                                                   const ChangeVms& command,
                                                   const std::vector<VmId>& ids) {
  std::vector<cluster_pb::Command> commands;
  std::set<VmId> moved_vms;
  if (const Host* destination = state.find_host(command.to())) {
    std::ranges::copy_if(ids, std::inserter(moved_vms, moved_vms.end()), [&](VmId id) {
      return state.find_vm(id)->get_final_host() == destination->id;
    });
  }
  for (const VmId id : ids) {
    const Vm& vm = *state.find_vm(id);
    if (!moved_vms.contains(id)) {
      commands.push_back(make_single_vm_command(command, vm.get_name()));
      if (is_move(command)) {
        const std::vector<VmId> group = list_vms_moving_with(state, vm);
        moved_vms.insert(group.begin(), group.end());
      }
    }
  }
  return commands;
}

std::vector<VmId> list_pruned_vms(const ClusterState& state, const cluster_pb::ApplyVms& command) {
  std::vector<VmId> ids;
  if (!command.prune()) {
    return ids;
  }
  std::unordered_set<std::string_view> names;
  for (const cluster_pb::VmSpec& spec : command.vms()) {
    names.insert(spec.name());
  }
  for (const Vm& vm : state.get_vms()) {
    if (!vm.is_removed && !names.contains(vm.get_name())) {
      ids.push_back(vm.id);
    }
  }
  return ids;
}

}  // namespace qfence
