#include "core/agent/migration_pacer.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/agent/supervisor_messages.h"
#include "core/state/migration_limits.h"

namespace qfence {
namespace {

constexpr double kMinMibPerSecond = 1;  // The least that libvirt accepts.
constexpr double kMaxMibPerSecond = 65'536;
// The shares of late datagrams from which the rate falls by kMildBackoff and kSevereBackoff.
constexpr double kMildLateShare = 0.2;
constexpr double kSevereLateShare = 0.8;
constexpr double kMildBackoff = 0.85;
constexpr double kSevereBackoff = 0.6;
// Between these multiples of the speed at the latest congestion, the rate rises by kSlowGrowth.
constexpr double kSlowRangeBegin = 0.85;
constexpr double kSlowRangeEnd = 1.25;
constexpr double kSlowGrowth = 1.03;
constexpr double kFastGrowth = 1.5;
// Even a host's highest slot count of such migrations sends less than its least one could.
constexpr double kCongestedMibPerSecond = kMigrationStreamMibPerSecond / 4.0;
constexpr Duration kRecentRateLifetime = 30s;

bool is_paced(const ClusterState& state, const Host& host, const Vm& vm) {
  return state.has_feature_version(3) && vm.host == host.id && vm.target_host.is_set() &&
         !vm.spec->libvirt_xml().empty() &&
         (vm.migration_phase == MigrationPhase::kPreparing ||
          vm.migration_phase == MigrationPhase::kSending);
}

}  // namespace

void RateController::set_rate(double rate_mib_s) {
  rate_mib_s_ = std::clamp(rate_mib_s, kMinMibPerSecond, limit_mib_s_);
}

void RateController::set_limit(std::uint32_t limit_mib_s) {
  limit_mib_s_ = limit_mib_s != 0 ? limit_mib_s : kMaxMibPerSecond;
  set_rate(rate_mib_s_ != 0 ? rate_mib_s_ : kFixedMigrationMibPerSecond);
}

void RateController::handle_sample(const PathSample& sample, double speed_mib_s) {
  const double late_share = static_cast<double>(sample.late_count) /
                            static_cast<double>(sample.late_count + sample.timely_count);
  // One late datagram is no congestion, also in a short window.
  const bool is_late = sample.late_count > 1 && late_share >= kMildLateShare;
  const bool was_backing_off = std::exchange(is_backing_off_, is_late);
  if (is_late) {
    const double speed = speed_mib_s > 0 ? std::min(speed_mib_s, rate_mib_s_) : rate_mib_s_;
    congestion_mib_s_ = was_backing_off ? congestion_mib_s_ : speed;
    set_rate(speed * (late_share >= kSevereLateShare ? kSevereBackoff : kMildBackoff));
    is_congested_ |= *congestion_mib_s_ < kCongestedMibPerSecond;
    return;
  }
  // An idle migration has not tested its rate.
  if (speed_mib_s == 0 || rate_mib_s_ > 2 * speed_mib_s + kMinMibPerSecond) {
    return;
  }
  if (!congestion_mib_s_) {
    set_rate(2 * rate_mib_s_);
  } else if (const double begin = kSlowRangeBegin * *congestion_mib_s_; rate_mib_s_ < begin) {
    set_rate(std::min(kFastGrowth * rate_mib_s_, begin));
  } else {
    set_rate(rate_mib_s_ *
             (rate_mib_s_ < kSlowRangeEnd * *congestion_mib_s_ ? kSlowGrowth : kFastGrowth));
  }
  is_congested_ &= rate_mib_s_ < 2 * kCongestedMibPerSecond;
}

MigrationPace RateController::get_pace() const {
  return {static_cast<std::uint32_t>(std::lround(rate_mib_s_)), is_congested_};
}

bool MigrationPacer::handle_samples(const std::vector<PathSample>& samples) {
  return std::exchange(samples_, samples) != samples;
}

std::map<VmId, MigrationPace> MigrationPacer::update_paces(const ClusterState& state,
                                                           const Host* host,
                                                           const ReportFinder& find_report,
                                                           MonotonicTime now) {
  const std::map<VmId, Migration> previous = std::exchange(migrations_, {});
  std::map<VmId, MigrationPace> paces;
  if (host == nullptr) {
    return paces;
  }
  for (const VmId id : *host->vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (!is_paced(state, *host, vm)) {
      continue;
    }
    const auto entry = previous.find(id);
    Migration& migration = migrations_[id] =
        entry != previous.end() && entry->second.target_epoch == vm.highest_epoch
            ? entry->second
            : Migration{vm.highest_epoch, vm.target_host, now,
                        now < recent_controller_end_ ? recent_controller_ : RateController()};
    migration.controller.set_limit(vm.migration_bandwidth_mib_s);
    const auto sample = std::ranges::find(samples_, migration.target, &PathSample::host);
    const InstanceReport* report = find_report(id, vm.epoch);
    if (sample != samples_.end() && sample->end_time > migration.sample_time && report != nullptr) {
      migration.sample_time = sample->end_time;
      migration.controller.handle_sample(*sample,
                                         decode_supervisor_status(*report).migration_mib_s());
      recent_controller_ = migration.controller;
      recent_controller_end_ =
          migration.controller.has_backed_off() ? now + kRecentRateLifetime : now;
    }
    paces[id] = migration.controller.get_pace();
  }
  return paces;
}

std::vector<HostId> MigrationPacer::list_targets() const {
  std::set<HostId> targets;
  for (const auto& [id, migration] : migrations_) {
    targets.insert(migration.target);
  }
  return {targets.begin(), targets.end()};
}

}  // namespace qfence
