#include "core/agent/supervisor_messages.h"

#include <array>
#include <cstdlib>

#include "base/text.h"
#include "core/state/guests/guest_texts.h"

namespace qfence {
namespace {

using supervisor_pb::Failure;

// A supervisor of 0.6.0 starts its devices with this text and their sequence number.
constexpr std::string_view kVersion2DevicePrefix = "<domain sequence=\"";

struct FailureMapping {
  FailureKind kind;
  StopCause cause;
  std::string_view version_2_prefix;
};
constexpr std::array<FailureMapping, 3> kFailureMappings{
    {{Failure::DISK_LOCKED, StopCause::kDiskLocked, "[disk locked] "},
     {Failure::STORAGE_UNAVAILABLE, StopCause::kStorageUnavailable, "[storage unavailable] "},
     {Failure::HYPERVISOR_UNAVAILABLE, StopCause::kHypervisorUnavailable,
      "[libvirtd unavailable] "}}};

std::string find_attribute(const InstanceReport& report, const char* key) {
  const auto position = report.attributes.find(key);
  return position == report.attributes.end() ? "" : position->second;
}

SupervisorStatus decode_version_2_status(const InstanceReport& report) {
  SupervisorStatus status;
  cluster_pb::GuestCondition& condition = *status.mutable_condition();
  condition.set_state(sanitize_text(find_attribute(report, "guest_state")));
  condition.set_problem(sanitize_text(find_attribute(report, "problem")));
  condition.set_release(sanitize_text(find_attribute(report, "release")));
  const std::string progress = find_attribute(report, "migration_progress");
  char* separator = nullptr;
  condition.set_migration_transferred_mib(std::strtoull(progress.c_str(), &separator, 10));
  condition.set_migration_remaining_mib(std::strtoull(separator, nullptr, 10));
  status.set_awaits_inspection(report.attributes.contains("inspection"));
  status.set_has_unmanaged_migration(!find_attribute(report, "foreign_migration").empty());
  status.set_devices(find_attribute(report, "devices"));
  if (status.devices().starts_with(kVersion2DevicePrefix)) {
    status.set_device_sequence(
        std::strtoull(&status.devices()[kVersion2DevicePrefix.size()], nullptr, 10));
  }
  return status;
}

}  // namespace

SupervisorStatus decode_supervisor_status(const InstanceReport& report) {
  const auto position = report.attributes.find(kStatusAttribute);
  if (position == report.attributes.end()) {
    return report.attributes.empty() ? SupervisorStatus() : decode_version_2_status(report);
  }
  SupervisorStatus status;
  status.ParseFromString(position->second);
  return status;
}

InstanceReport classify_stop(InstanceReport report) {
  if (report.phase != InstancePhase::kStopped) {
    return report;
  }
  const FailureKind kind = decode_supervisor_status(report).failure_kind();
  for (const FailureMapping& mapping : kFailureMappings) {
    if (report.detail.starts_with(mapping.version_2_prefix)) {
      report.detail.erase(0, mapping.version_2_prefix.size());
      report.stop_cause = mapping.cause;
    } else if (kind == mapping.kind) {
      report.stop_cause = mapping.cause;
    }
  }
  if (kind == Failure::GUEST_HUNG || kind == Failure::UNSAFE) {
    report.detail.insert(
        0, kind == Failure::UNSAFE ? failure_prefix::kUnsafeStart : failure_prefix::kGuestHung);
  }
  return report;
}

cluster_pb::ReportInstance::FailureKind get_reported_failure_kind(const InstanceReport& report) {
  const auto has_kind = [&](FailureKind kind, std::string_view version_2_prefix) {
    return report.phase == InstancePhase::kStopped &&
           (report.attributes.contains(kStatusAttribute)
                ? decode_supervisor_status(report).failure_kind() == kind
                : report.detail.starts_with(version_2_prefix));
  };
  if (has_kind(Failure::UNSAFE, failure_prefix::kUnsafeStart)) {
    return cluster_pb::ReportInstance::UNSAFE_START;
  }
  return has_kind(Failure::GUEST_HUNG, failure_prefix::kGuestHung)
             ? cluster_pb::ReportInstance::GUEST_HUNG
             : cluster_pb::ReportInstance::OTHER;
}

InstanceAttributes encode_directives(const SupervisorDirectives& directives) {
  return {{kDirectivesAttribute, directives.SerializeAsString()}};
}

InstanceAttributes encode_version_2_directives(const SupervisorDirectives& directives,
                                               const InstanceReport& report) {
  constexpr std::array kReleaseSteps{"", "define", "detach"};
  const auto format_flag = [](bool flag) { return flag ? "1" : "0"; };
  InstanceAttributes attributes{
      {"follows_devices", "1"},
      {"follows_job_phases", "1"},
      {"inspection", format_flag(!directives.awaits_inspection())},
      {"restarts_guest", format_flag(directives.restarts_guest())},
      {"lost_storage", format_flag(directives.has_lost_storage())},
      {"guest_timeout_ms", std::to_string(directives.guest_timeout_ms())},
      {"min_uptime_ms", std::to_string(directives.min_uptime_ms())},
      {"pending_images", directives.pending_images()},
      {"source_devices", directives.source_devices()},
      {"cancelled_migration", std::to_string(directives.cancelled_migration_epoch())},
      {"release", kReleaseSteps.at(directives.release_step())}};
  if (const SupervisorStatus status = decode_version_2_status(report);
      directives.has_stored_device_sequence() &&
      directives.stored_device_sequence() == status.device_sequence()) {
    attributes.emplace("devices", status.devices());
  }
  return attributes;
}

}  // namespace qfence
