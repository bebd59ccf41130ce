#pragma once

// How many live migrations a host's link carries at once. See journal/migration-scheduling.md.

#include <cstddef>
#include <cstdint>
#include <span>

#include "core/state/cluster_state.h"

namespace qfence {

// What one tunnelled migration sends at most on a typical core.
inline constexpr std::uint32_t kMigrationStreamMibPerSecond = 400;
inline constexpr double kMigrationSetupSeconds = 2;  // The target's launch and the switchover.
inline constexpr double kUsableLinkShare = 0.85;  // The rest is lost to headers and to backing off.
// The automatic limit of a host with a slow link, or with a congested migration.
inline constexpr std::size_t kMinMigrationSlotCount = 2;
inline constexpr std::uint32_t kMaxMigrationsPerCluster = 1024;
// The default migration_bandwidth_mib_s below feature version 3.
inline constexpr std::uint32_t kFixedMigrationMibPerSecond = 256;

// A host that reports no speed counts as having 10 Gbit/s.
double get_link_mib_s(const Host& host);
// The limit for the host's outgoing migrations, and likewise for its incoming ones.
std::size_t get_migration_slot_count(const ClusterState& state, const Host& host);

struct PlannedMigration {
  HostId source;
  HostId destination;  // Unset if it is not chosen yet.
  std::int64_t memory_mib = 0;
};
// For guests that use all of their memory and change little of it, on idle links.
std::int64_t estimate_migration_ms(const ClusterState& state,
                                   std::span<const PlannedMigration> migrations,
                                   std::uint32_t cluster_limit);

// The defaults below feature version 3, and from it on.
void set_fixed_migration_limits(cluster_pb::Settings& settings);
void set_automatic_migration_limits(cluster_pb::Settings& settings);
// Adds the limits that settings from below feature version 3 lack. An operator may rely on any of
// them, so none becomes automatic.
void keep_fixed_migration_limits(cluster_pb::Settings& settings);

}  // namespace qfence
