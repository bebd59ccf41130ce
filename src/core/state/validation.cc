#include "core/state/validation.h"

#include <algorithm>
#include <initializer_list>
#include <unordered_set>
#include <utility>

#include "base/links.h"
#include "base/text.h"
#include "core/lease/timers.h"
#include "core/state/migration_limits.h"
#include "core/state/readiness/ready_check.h"
#include "core/state/rules/rule_set.h"
#include "core/state/service_links.h"

namespace qfence {
namespace {

// Twice the time in which a host detects the loss of its storage.
constexpr std::uint32_t kMinGuestTimeoutMs = 10'000;
using cluster_pb::Rule;
using cluster_pb::Settings;
using NameList = google::protobuf::RepeatedPtrField<std::string>;

constexpr std::uint64_t kHourMs = 3'600'000;
constexpr std::uint32_t kDefaultRecoveryObjectiveMs = 120'000;
constexpr std::uint32_t kMaxRetryCount = 1000;
constexpr std::size_t kMaxTagCount = 32;
constexpr std::size_t kMaxAddressCount = 8;
constexpr std::size_t kMaxAddressLength = 300;

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

bool is_name_character(char character) {
  return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
}

Status require(bool condition, std::string_view message) {
  return condition ? Status() : make_error(ErrorCode::kInvalidArgument, "{}", message);
}

// Returns the first error of `checks`, prefixed with the object that it concerns.
Status combine_checks(std::string_view kind, std::string_view name,
                      std::initializer_list<Status> checks) {
  for (const Status& check : checks) {
    if (!check) {
      return make_error(check.error().code, "{} {}: {}", kind, name, check.error().message);
    }
  }
  return {};
}

Status validate_names(std::string_view field, const NameList& names, std::size_t min_count,
                      std::size_t max_count) {
  if (const std::size_t count = names.size(); count < min_count || count > max_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} entries; expected {} to {}", field,
                      count, min_count, max_count);
  }
  std::unordered_set<std::string_view> distinct_names;
  for (auto element = names.begin(); element != names.end(); ++element) {
    const std::string& name = *element;
    QFENCE_RETURN_IF_ERROR(validate_name(field, name));
    // A short list needs no allocation.
    if (std::cmp_less_equal(names.size(), kMaxTagCount)
            ? std::find(names.begin(), element, name) != element
            : !distinct_names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument, "{} lists {} twice", field, name);
    }
  }
  return {};
}

Status validate_address(std::string_view field, const std::string& address) {
  if (address.empty() || address != sanitize_text(address, kMaxAddressLength)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} \"{}\" must have 1 to {} printable ASCII characters", field,
                      sanitize_text(address, kMaxAddressLength), kMaxAddressLength);
  }
  return {};
}

Status validate_addresses(const cluster_pb::HostSpec& spec) {
  QFENCE_RETURN_IF_ERROR(
      validate_range("address count", spec.addresses_size(), 0, kMaxAddressCount));
  for (const std::string& address : spec.addresses()) {
    QFENCE_RETURN_IF_ERROR(validate_address("address", address));
  }
  return spec.api_address().empty() ? Status()
                                    : validate_address("api_address", spec.api_address());
}

Status validate_failover_delay_ms(std::uint32_t delay_ms) {
  if (const std::int64_t max_delay_ms = to_milliseconds(kMaximumLease);
      delay_ms != 0 && (delay_ms < kMinFailoverDelayMs || delay_ms > max_delay_ms)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "failover_delay_ms={} must be between {} and {}, or 0 for the long lease",
                      delay_ms, kMinFailoverDelayMs, max_delay_ms);
  }
  return {};
}

}  // namespace

Status validate_name(std::string_view field, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, is_name_character)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} \"{}\" is invalid: use 1 to {} ASCII letters, digits, '.', '_' or '-', "
                      "starting with a letter or a digit",
                      field, sanitize_text(name, kMaxNameLength + 1), kMaxNameLength);
  }
  return {};
}

Status validate_range(std::string_view field, std::uint64_t value, std::uint64_t minimum,
                      std::uint64_t maximum) {
  if (value < minimum || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{}={} must be between {} and {}", field, value,
                      minimum, maximum);
  }
  return {};
}

Status validate_tags(const NameList& tags) { return validate_names("tags", tags, 0, kMaxTagCount); }

Status validate_vm_fields(const cluster_pb::VmSpec& spec) {
  QFENCE_RETURN_IF_ERROR(validate_name("VM name", spec.name()));
  const bool is_adopted = !spec.adopt_host().empty();
  return combine_checks(
      "VM", spec.name(),
      {validate_range("memory_mib", spec.memory_mib(), 1, kMaxMemoryMib),
       validate_range("vcpus", spec.vcpus(), 1, kMaxVcpus),
       validate_range("priority", spec.priority(), 0, kMaxPriority),
       validate_range("max_restart", spec.max_restart(), 0, kMaxRetryCount),
       validate_range("max_relocate", spec.max_relocate(), 0, kMaxRetryCount),
       validate_range("boot_ms", spec.boot_ms(), 0, kHourMs),
       validate_range("write_interval_ms", spec.write_interval_ms(),
                      spec.has_write_interval_ms() ? 1 : 0, kHourMs),
       validate_range("shutdown_timeout_ms", spec.shutdown_timeout_ms(), 0, kHourMs),
       validate_range("guest_timeout_ms", spec.guest_timeout_ms(),
                      spec.guest_timeout_ms() == 0 ? 0 : kMinGuestTimeoutMs, kHourMs),
       validate_range("guest_restart_interval_ms", spec.guest_restart_interval_ms(), 0,
                      24 * kHourMs),
       validate_range("libvirt_xml length", spec.libvirt_xml().size(), 0, kMaxLibvirtXmlBytes),
       validate_names("initial_hosts", spec.initial_hosts(), 0, kMaxHostCount),
       validate_tags(spec.tags()), validate_readiness_fields(spec),
       is_adopted ? validate_name("adopt_host", spec.adopt_host()) : Status()});
}

Status validate_vm_kind(const cluster_pb::VmSpec& spec, bool is_libvirt) {
  return is_libvirt
             ? Status()
             : combine_checks("VM", spec.name(),
                              {require(spec.adopt_host().empty(), "adopt_host needs libvirt_xml"),
                               validate_stand_in_check(spec)});
}

Status validate_vm_spec(const cluster_pb::VmSpec& spec) {
  QFENCE_RETURN_IF_ERROR(validate_vm_fields(spec));
  return validate_vm_kind(spec, !spec.libvirt_xml().empty());
}

Status validate_host_spec(const cluster_pb::HostSpec& spec) {
  QFENCE_RETURN_IF_ERROR(validate_name("host name", spec.name()));
  return combine_checks(
      "host", spec.name(),
      {spec.is_witness() && spec.rack().empty() ? Status() : validate_name("rack", spec.rack()),
       require(spec.rack() != spec.name(), "a host and a rack must not share a name"),
       require(spec.rack() != "all" && spec.name() != "all", "the name \"all\" is reserved"),
       validate_range("memory_mib", spec.memory_mib(), 0, kMaxMemoryMib),
       validate_range("vcpus", spec.vcpus(), 0, kMaxVcpus),
       validate_range("credentials length", spec.credentials().size(), 0, kMaxCredentialBytes),
       validate_names("labels", spec.labels(), 0, kMaxTagCount), validate_addresses(spec)});
}

Status validate_rule(const Rule& rule) {
  QFENCE_RETURN_IF_ERROR(validate_name("rule name", rule.name()));
  const bool is_location =
      rule.kind() == Rule::REQUIRED_LOCATION || rule.kind() == Rule::PREFERRED_LOCATION;
  const bool is_order = rule.kind() == Rule::START_AFTER;
  return combine_checks(
      "rule", rule.name(),
      {require(rule.kind() != Rule::KIND_UNSPECIFIED && Rule::Kind_IsValid(rule.kind()),
               "kind is missing or unknown"),
       is_location || is_order
           ? validate_names("vms", rule.vms(), rule.tags().empty() ? 1 : 0, kMaxVmCount)
           : validate_names("vms", rule.vms(), rule.tags().empty() ? 2 : 0,
                            is_spread_rule(rule) ? kMaxVmCount : kMaxRulePeerCount),
       require(is_location == (rule.hosts_size() + rule.racks_size() + rule.labels_size() > 0),
               rule.labels().empty()
                   ? "a location rule needs hosts or racks, and no other kind takes them"
                   : "only a location rule takes labels"),
       validate_names("labels", rule.labels(), 0, kMaxTagCount),
       require(is_order == (rule.after_size() + rule.after_tags_size() > 0),
               "a start_after rule needs `after`, and no other kind takes it"),
       validate_names("after_tags", rule.after_tags(), 0, kMaxTagCount), validate_tags(rule.tags()),
       validate_names("hosts", rule.hosts(), 0, kMaxHostCount),
       validate_names("racks", rule.racks(), 0, kMaxHostCount),
       validate_names("after", rule.after(), 0, kMaxRulePeerCount)});
}

Status validate_settings(const Settings& settings) {
  Settings merged = get_default_settings();
  merged.MergeFrom(settings);
  return combine_checks(
      "cluster", "settings",
      {validate_lease_ms(merged.lease_ms()), validate_failover_delay_ms(merged.failover_delay_ms()),
       validate_range("on_lease_loss", merged.on_lease_loss(), 0, Settings::LeaseLossAction_MAX),
       validate_range("renewal_mode", merged.renewal_mode(), 0, Settings::RenewalMode_MAX),
       validate_range("max_starts_per_host", merged.max_starts_per_host(), 0, kMaxVmCount),
       validate_range("max_starts_per_cluster", merged.max_starts_per_cluster(), 0, kMaxVmCount),
       validate_range("max_boots_per_datastore", merged.max_boots_per_datastore(), 0, kMaxVmCount),
       validate_range("recovery_objective_ms", get_recovery_objective_ms(merged), 1000,
                      24UL * kHourMs),
       validate_range("boot_window_ms", merged.boot_window_ms(), 0, kHourMs),
       validate_range("io_drain_ms", merged.io_drain_ms(), 0, kHourMs),
       validate_range("migration_timeout_ms", merged.migration_timeout_ms(), 1000, 24UL * kHourMs),
       validate_range("max_migrations_per_cluster", merged.max_migrations_per_cluster(), 0,
                      kMaxMigrationsPerCluster),
       validate_range("failback_delay_ms", merged.failback_delay_ms(), 0, 24UL * kHourMs),
       validate_service_links(merged, kMaxLinkCount),
       validate_range("service_link_timeout_ms", merged.service_link_timeout_ms(), 5000, kHourMs),
       validate_range("max_migrations_per_host", merged.max_migrations_per_host(), 0, 64)});
}

Status validate_fixed_migration_limits(const Settings& settings) {
  return combine_checks(
      "cluster", "settings",
      {validate_range("max_migrations_per_host", settings.max_migrations_per_host(), 1, 64)});
}

Status validate_rack_settings(const cluster_pb::RackSettings& rack) {
  QFENCE_RETURN_IF_ERROR(validate_name("rack", rack.name()));
  return combine_checks("rack", rack.name(),
                        {validate_failover_delay_ms(rack.failover_delay_ms())});
}

cluster_pb::VmSpec fill_vm_defaults(cluster_pb::VmSpec spec) {
  const bool is_libvirt = !spec.libvirt_xml().empty();
  cluster_pb::VmSpec filled;
  filled.set_priority(500);
  filled.set_ha(true);
  filled.set_max_restart(5);
  filled.set_max_relocate(2);
  filled.set_write_interval_ms(250);
  filled.set_live_migration(is_libvirt);
  filled.set_shutdown_timeout_ms(is_libvirt ? 30'000 : 0);
  if (is_libvirt) {
    filled.mutable_libvirt_xml()->swap(*spec.mutable_libvirt_xml());
  }
  filled.MergeFrom(spec);
  if (filled.ready_check().empty()) {
    filled.clear_ready_check();
  }
  return filled;
}

std::int64_t get_recovery_objective_ms(const Settings& settings) {
  return settings.has_recovery_objective_ms() ? settings.recovery_objective_ms()
                                              : kDefaultRecoveryObjectiveMs;
}

void set_version_3_defaults(Settings& settings) {
  settings.set_recovery_objective_ms(kDefaultRecoveryObjectiveMs);
  settings.set_failover_delay_ms(0);
  settings.set_failback_delay_ms(300'000);
  set_automatic_migration_limits(settings);
  settings.set_boot_admission(true);
  settings.set_max_boots_per_datastore(0);
}

Settings get_default_settings() {
  Settings settings;
  settings.set_lease_ms(45'000);
  settings.set_on_lease_loss(Settings::PAUSE);
  settings.set_renewal_mode(Settings::AUTOMATIC);
  settings.set_admission_control(false);
  settings.set_preemption(false);
  settings.set_max_starts_per_host(0);
  settings.set_max_starts_per_cluster(0);
  settings.set_boot_window_ms(0);
  settings.set_io_drain_ms(10'000);
  set_fixed_migration_limits(settings);
  settings.set_migration_timeout_ms(kHourMs);
  settings.set_service_link_timeout_ms(45'000);
  settings.set_auto_rebalance(false);
  return settings;
}

}  // namespace qfence
