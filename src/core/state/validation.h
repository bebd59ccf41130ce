#pragma once

// Limits, defaults and the checks that need no cluster state.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "core/state/records.pb.h"

namespace qfence {

inline constexpr std::size_t kMaxNameLength = 63;
inline constexpr std::size_t kMaxHostCount = 2048;
inline constexpr std::size_t kMaxVmCount = 100'000;
inline constexpr std::size_t kMaxRuleCount = 10'000;
// Of the `vms` of an affinity or anti-affinity rule, of `after`, and of an affinity group.
inline constexpr std::size_t kMaxRulePeerCount = 256;
inline constexpr std::size_t kMaxTokenCount = 1024;
inline constexpr std::size_t kMaxLibvirtXmlBytes = 65'536;
inline constexpr std::size_t kMaxCredentialBytes = 65'536;
inline constexpr std::size_t kMaxIdempotencyKeyBytes = 128;
inline constexpr std::uint64_t kMaxMemoryMib = 1U << 30U;
inline constexpr std::uint32_t kMaxVcpus = 1'000'000;
inline constexpr std::uint32_t kMaxPriority = 1000;
// Leaves a 1 s watchdog device 1 s for the write of its slot.
inline constexpr std::uint32_t kMinFailoverDelayMs = 4500;
inline constexpr std::uint32_t kRecommendedFailoverDelayMs = 10'000;
inline constexpr std::uint32_t kMinHoldMs = 1000;
inline constexpr std::uint32_t kMaxHoldMs = 7 * 24 * 3'600'000;
// Ids index tables and bitmaps, and are never reused.
inline constexpr std::uint64_t kMaxId = 100'000'000;
// Adding a duration to a time up to this bound cannot overflow.
inline constexpr std::int64_t kMaxTimeMs = std::int64_t{1} << 53;

// `field` names the value in the error message, for example "VM name".
Status validate_name(std::string_view field, std::string_view name);
Status validate_range(std::string_view field, std::uint64_t value, std::uint64_t minimum,
                      std::uint64_t maximum);
Status validate_tags(const google::protobuf::RepeatedPtrField<std::string>& tags);
// Checks each field by itself. validate_vm_spec() also checks their combination.
Status validate_vm_fields(const cluster_pb::VmSpec& spec);
// The fields that only a libvirt VM may have.
Status validate_vm_kind(const cluster_pb::VmSpec& spec, bool is_libvirt);
// Both of the above.
Status validate_vm_spec(const cluster_pb::VmSpec& spec);
Status validate_host_spec(const cluster_pb::HostSpec& spec);
Status validate_rule(const cluster_pb::Rule& rule);
// Checks the fields that are set.
Status validate_settings(const cluster_pb::Settings& settings);
// Below feature version 3, max_migrations_per_host has no automatic value.
Status validate_fixed_migration_limits(const cluster_pb::Settings& settings);
Status validate_rack_settings(const cluster_pb::RackSettings& rack);

// Sets each unset optional field, except `enabled`, to its default.
cluster_pb::VmSpec fill_vm_defaults(cluster_pb::VmSpec spec);
cluster_pb::Settings get_default_settings();
// Below feature version 3, the default.
std::int64_t get_recovery_objective_ms(const cluster_pb::Settings& settings);
// Adds the settings that feature version 3 introduces.
void set_version_3_defaults(cluster_pb::Settings& settings);

}  // namespace qfence
