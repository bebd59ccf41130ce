#include "core/state/migration_limits.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

namespace qfence {
namespace {

constexpr std::uint32_t kAssumedLinkMbitPerSecond = 10'000;
// Each migration occupies about one core on both hosts.
constexpr std::size_t kMaxMigrationSlotCount = 8;

}  // namespace

double get_link_mib_s(const Host& host) {
  constexpr double kMibPerMbit = 1e6 / 8 / (1 << 20);
  return kMibPerMbit * (host.link_mbit_s != 0 ? host.link_mbit_s : kAssumedLinkMbitPerSecond);
}

std::size_t get_migration_slot_count(const ClusterState& state, const Host& host) {
  if (const std::size_t limit = state.get_settings().max_migrations_per_host(); limit != 0) {
    return limit;
  }
  // One more, so that the link stays busy while a target is launched.
  const auto stream_count =
      static_cast<std::size_t>(std::ceil(get_link_mib_s(host) / kMigrationStreamMibPerSecond));
  return std::clamp(stream_count + 1, kMinMigrationSlotCount, kMaxMigrationSlotCount);
}

// The longest of one migration, one host's link, one host's slots and the cluster's slots.
std::int64_t estimate_migration_ms(const ClusterState& state,
                                   std::span<const PlannedMigration> migrations,
                                   std::uint32_t cluster_limit) {
  const std::uint32_t limit = state.get_settings().migration_bandwidth_mib_s();
  const double stream_mib_s =
      std::min(limit != 0 ? limit : UINT32_MAX, kMigrationStreamMibPerSecond);
  struct LinkTimes {
    double link_seconds = 0;
    double slot_seconds = 0;
  };
  std::map<std::pair<HostId, bool>, LinkTimes> links;  // The flag is set for an incoming link.
  double cluster_seconds = 0;
  double seconds = 0;
  for (const PlannedMigration& migration : migrations) {
    const auto mib = static_cast<double>(migration.memory_mib);
    const double stream_seconds = kMigrationSetupSeconds + mib / stream_mib_s;
    cluster_seconds += stream_seconds / std::max(1U, cluster_limit);
    for (const HostId id : {migration.source, migration.destination}) {
      if (!id.is_set()) {
        continue;
      }
      const Host& host = *state.find_host(id);
      LinkTimes& times = links[{id, id == migration.destination}];
      times.link_seconds += mib / (kUsableLinkShare * get_link_mib_s(host));
      times.slot_seconds +=
          stream_seconds / static_cast<double>(get_migration_slot_count(state, host));
      seconds = std::max(
          {seconds, stream_seconds, cluster_seconds, times.link_seconds, times.slot_seconds});
    }
  }
  return std::llround(1000 * seconds);
}

void set_fixed_migration_limits(cluster_pb::Settings& settings) {
  settings.set_migration_bandwidth_mib_s(kFixedMigrationMibPerSecond);
  settings.set_max_migrations_per_host(2);
  settings.set_max_migrations_per_cluster(4);
}

void set_automatic_migration_limits(cluster_pb::Settings& settings) {
  settings.set_migration_bandwidth_mib_s(0);
  settings.set_max_migrations_per_host(0);
  settings.set_max_migrations_per_cluster(kMaxMigrationsPerCluster);
}

void keep_fixed_migration_limits(cluster_pb::Settings& settings) {
  cluster_pb::Settings merged;
  set_fixed_migration_limits(merged);
  merged.MergeFrom(settings);
  settings = std::move(merged);
}

}  // namespace qfence
