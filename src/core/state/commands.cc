#include "core/state/commands.h"

#include <fmt/ranges.h>

#include "base/text.h"

namespace qfence {
namespace {

using cluster_pb::Command;

std::string describe_move(const std::string& vm, const std::string& destination) {
  return destination.empty() ? vm : vm + " to " + destination;
}

std::string describe_inventory(const cluster_pb::ApplyVms& command) {
  if (command.vms_size() == 1 && command.rules().empty() && !command.prune()) {
    return command.vms(0).name();
  }
  return fmt::format("{} VMs, {} rules{}", command.vms_size(), command.rules_size(),
                     command.prune() ? ", prune" : "");
}

std::string get_raw_subject(const Command& command) {
  switch (command.kind_case()) {
    case Command::kApplyVms:
      return describe_inventory(command.apply_vms());
    case Command::kRemoveVm:
      return command.remove_vm().vm();
    case Command::kEnableVm:
      return command.enable_vm().vm();
    case Command::kDisableVm:
      return command.disable_vm().vm();
    case Command::kRelocateVm:
      return describe_move(command.relocate_vm().vm(), command.relocate_vm().to());
    case Command::kMigrateVm:
      return describe_move(command.migrate_vm().vm(), command.migrate_vm().to());
    case Command::kRestartVm:
      return command.restart_vm().vm();
    case Command::kChangeVms:
      return command.change_vms().ShortDebugString();
    case Command::kSetHost:
      return command.set_host().ShortDebugString();
    case Command::kRecordRefusal:
      return command.record_refusal().request();
    case Command::kRecordNotification:
      return command.record_notification().error();
    case Command::kExpectDisk:
      return fmt::format("{} {} {}", command.expect_disk().vm(), command.expect_disk().target(),
                         command.expect_disk().path());
    case Command::kConfirmDisks:
      return command.confirm_disks().vm();
    case Command::kReleaseVm:
      return command.release_vm().vm();
    case Command::kCancelMigration:
      return command.cancel_migration().vm();
    case Command::kSetRule:
      return command.set_rule().rule().name();
    case Command::kRemoveRule:
      return command.remove_rule().name();
    case Command::kSetDatastore:
      return command.set_datastore().datastore().name();
    case Command::kRemoveDatastore:
      return command.remove_datastore().name();
    case Command::kDrainHost:
      return fmt::format("{}{}{}", command.drain_host().host(),
                         fmt::join(command.drain_host().selectors(), " "),
                         command.drain_host().force() ? ", force" : "");
    case Command::kStartRoll:
      return command.start_roll().ShortDebugString();
    case Command::kChangeRoll:
      return command.change_roll().ShortDebugString();
    case Command::kUndrainHost:
      return fmt::format("{}{}", command.undrain_host().host(),
                         fmt::join(command.undrain_host().selectors(), " "));
    case Command::kSetRack:
      return command.set_rack().ShortDebugString();
    case Command::kHoldHosts:
      return fmt::format("{} for {} ms", fmt::join(command.hold_hosts().selectors(), " "),
                         command.hold_hosts().duration_ms());
    case Command::kEndHold:
      return fmt::format("{}", fmt::join(command.end_hold().selectors(), " "));
    case Command::kAddHost:
      return command.add_host().host().name();
    case Command::kRetireHost:
      return command.retire_host().host();
    case Command::kRemoveHost:
      return command.remove_host().host();
    case Command::kSetLease:
      return fmt::format("lease_ms: {}", command.set_lease().lease_ms());
    case Command::kUpdateSettings:
      return command.update_settings().settings().ShortDebugString();
    case Command::kConfirmPoweredOff:
      return command.confirm_powered_off().host();
    case Command::kCreateApiToken:
      return command.create_api_token().token().name();
    case Command::kRemoveApiToken:
      return command.remove_api_token().name();
    case Command::kSetHostCredentials:
      return command.set_host_credentials().host();
    default:
      return {};
  }
}

}  // namespace

bool is_operator_command(const Command& command) {
  return command.kind_case() != Command::KIND_NOT_SET && command.kind_case() < Command::kJoin;
}

bool is_evaluated_by_leader(const Command& command) {
  return is_operator_command(command) || command.has_report_guest() || command.has_claim_images() ||
         command.has_release_images() || command.has_refresh_summaries();
}

bool is_configuration_command(const Command& command) {
  return command.has_add_host() || command.has_remove_host() || command.has_set_lease() ||
         command.update_settings().settings().has_trust_intact_disks() ||
         command.has_raise_feature_version();
}

std::string get_operation_name(const Command& command) {
  const auto* field = Command::descriptor()->FindFieldByNumber(command.kind_case());
  return field != nullptr ? field->name() : "";
}

std::string describe_subject(const Command& command) {
  return sanitize_text(get_raw_subject(command));
}

Command make_report_command(HostId host, Incarnation incarnation, const InstanceReport& report) {
  Command command;
  cluster_pb::ReportInstance& fields = *command.mutable_report_instance();
  fields.set_host(host.get_value());
  fields.set_incarnation(incarnation.get_value());
  fields.set_vm(report.vm.get_value());
  fields.set_epoch(report.epoch.get_value());
  fields.set_phase(static_cast<std::uint32_t>(report.phase));
  fields.set_stop_cause(static_cast<std::uint32_t>(report.stop_cause));
  if (!report.detail.empty()) {
    fields.set_detail(sanitize_text(report.detail));
  }
  return command;
}

}  // namespace qfence
