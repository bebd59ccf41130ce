// Drives the planner through a rack's drain, return and refill in a fluid model of the network.
// Each page is sent once. A migration shares its two hosts' links max-min fairly, and sends at most
// one stream's speed. The racks' uplinks are no bottleneck.

#include <algorithm>
#include <map>
#include <ranges>

#include "core/placement/speculation.h"
#include "core/state/migration_limits.h"
#include "experiments.h"

namespace qfence {
namespace {

constexpr double kReactionSeconds = 0.1;  // From an event until the next plan.

struct Transfer {
  std::array<std::pair<HostId, bool>, 2> links;  // The flag is set for an incoming link.
  double setup_seconds = kMigrationSetupSeconds;
  double remaining_mib = 0;
  double mib_s = 0;
};

class MigrationModel {
 public:
  explicit MigrationModel(ClusterModel& cluster)
      : cluster_(cluster),
        state_(cluster.get_state()),
        link_mib_s_(get_link_mib_s(*state_.get_hosts().begin())) {}

  void print_run(std::string_view label) {
    double seconds = 0;
    while (true) {
      do {
        while (report_progress() > 0) {
        }
      } while (!cluster_.run_planner().commands.empty());
      if (transfers_.empty()) {
        break;
      }
      share_links();
      seconds += advance_to_next_event();
    }
    double busiest_mib = 1;
    double total_mib = 0;
    for (const double mib : std::views::values(link_mib_)) {
      busiest_mib = std::max(busiest_mib, mib);
      total_mib += mib / 2;
    }
    const double link_seconds = busiest_mib / link_mib_s_;
    fmt::print("{} {} {:.0f} {:.0f} {:.0f} {:.0f} {:.2f}\n", label, move_count_, total_mib / 1024,
               seconds, link_seconds, largest_mib_ / kMigrationStreamMibPerSecond,
               seconds / link_seconds);
    std::fflush(stdout);
  }

 private:
  // Returns the number of reports.
  int report_progress() {
    int count = 0;
    for (const VmState vm_state : {VmState::kMigrating, VmState::kStarting, VmState::kStopping}) {
      for (const VmId id : state_.list_vm_ids(vm_state)) {
        const Vm vm = *state_.find_vm(id);
        for (const HostId host : {vm.host, vm.target_host}) {
          const auto desired = host.is_set() ? state_.get_desired_instance(host, id) : std::nullopt;
          const InstanceReport report =
              make_successful_report(id, desired.value_or(DesiredInstance()));
          if (desired && state_.is_report_needed(host, report) &&
              (desired->goal != InstanceGoal::kSend || finish_transfer(vm))) {
            cluster_.report_instance(state_.find_host(host)->get_name(), vm.get_name(),
                                     report.phase, report.stop_cause);
            ++count;
          }
        }
      }
    }
    return count;
  }

  // Begins the transfer if it is new. Returns false while it has data left.
  bool finish_transfer(const Vm& vm) {
    const auto mib = static_cast<double>(vm.get_size().memory_mib);
    const Transfer& transfer =
        transfers_
            .try_emplace(vm.id, Transfer{.links = {{{vm.host, false}, {vm.target_host, true}}},
                                         .remaining_mib = mib})
            .first->second;
    if (transfer.remaining_mib > 0) {
      return false;
    }
    for (const auto& link : transfer.links) {
      link_mib_[link] += mib;
    }
    largest_mib_ = std::max(largest_mib_, mib);
    ++move_count_;
    transfers_.erase(vm.id);
    return true;
  }

  // Raises all rates together, and fixes those of each link that becomes full.
  void share_links() {
    const std::uint32_t limit = state_.get_settings().migration_bandwidth_mib_s();
    const double stream_mib_s = limit != 0 ? limit : kMigrationStreamMibPerSecond;
    std::vector<Transfer*> rising;
    for (Transfer& transfer : std::views::values(transfers_)) {
      if (transfer.setup_seconds <= 0) {
        rising.push_back(&transfer);
      }
    }
    std::map<std::pair<HostId, bool>, double> fixed_mib_s;
    while (!rising.empty()) {
      std::map<std::pair<HostId, bool>, int> counts;
      for (const Transfer* transfer : rising) {
        std::ranges::for_each(transfer->links, [&](const auto& link) { ++counts[link]; });
      }
      for (Transfer* transfer : rising) {
        transfer->mib_s = stream_mib_s;
        for (const auto& link : transfer->links) {
          transfer->mib_s = std::min(
              transfer->mib_s, (kUsableLinkShare * link_mib_s_ - fixed_mib_s[link]) / counts[link]);
        }
      }
      const double lowest = std::ranges::min(rising, {}, &Transfer::mib_s)->mib_s;
      std::erase_if(rising, [&](const Transfer* transfer) {
        const bool is_fixed = transfer->mib_s <= lowest * 1.000001;
        for (const auto& link : transfer->links) {
          fixed_mib_s[link] += is_fixed ? transfer->mib_s : 0;
        }
        return is_fixed;
      });
    }
  }

  double advance_to_next_event() {
    const auto get_seconds = [](const Transfer& transfer) {
      return transfer.setup_seconds > 0 ? transfer.setup_seconds
                                        : transfer.remaining_mib / transfer.mib_s;
    };
    const double seconds = kReactionSeconds + std::ranges::min(std::views::values(transfers_) |
                                                               std::views::transform(get_seconds));
    for (Transfer& transfer : std::views::values(transfers_)) {
      transfer.setup_seconds -= seconds;
      transfer.remaining_mib -= seconds * transfer.mib_s;
    }
    cluster_.advance_time(static_cast<std::int64_t>(1000 * seconds));
    return seconds;
  }

  ClusterModel& cluster_;
  const ClusterState& state_;
  double link_mib_s_;
  std::map<VmId, Transfer> transfers_;
  std::map<std::pair<HostId, bool>, double> link_mib_;
  double largest_mib_ = 0;
  int move_count_ = 0;
};

void measure_fleet(const ExperimentOptions& options, const Fleet& fleet, int link_gbit_s,
                   const std::string& label) {
  ClusterModel cluster = start_fleet(fleet);
  for (const cluster_pb::HostSpec& host : fleet.hosts) {
    cluster.submit_for_host("report_hypervisor", host.name(),
                            fmt::format("is_responsive: true link_mbit_s: {}", 1000 * link_gbit_s));
  }
  cluster_pb::Command command;
  cluster_pb::Settings& settings = *command.mutable_update_settings()->mutable_settings();
  settings.set_failback_delay_ms(0);
  if (options.uses_fixed_limits) {
    set_fixed_migration_limits(settings);
  }
  cluster.execute(command);

  ClusterModel drained = cluster;
  drained.execute("drain_host { selectors: 'r1' }");
  MigrationModel(drained).print_run(label + " drain");
  drained.execute("undrain_host { selectors: 'r1' restore: true }");
  MigrationModel(drained).print_run(label + " return");

  cluster.fence_rack("r1");
  cluster.settle();
  for (const cluster_pb::HostSpec& host : fleet.hosts) {
    if (host.rack() == "r1") {
      cluster.join_host(host.name());
    }
  }
  cluster.execute("rebalance { mode: LIVE }");
  MigrationModel(cluster).print_run(label + " refill");
}

}  // namespace

void measure_migration_time(const ExperimentOptions& options) {
  fmt::print("full Gbit/s seed job moves GiB seconds busiest-link-s largest-VM-s seconds/link-s\n");
  for (const int percent : options.fill_percents) {
    for (const int link_gbit_s : options.link_gbit_s) {
      for (int index = 0; index < options.fleet_count; ++index) {
        Fleet fleet = options.make_fleet(index, percent / 75.0);
        std::ranges::for_each(fleet.vms, [](auto& vm) { vm.set_live_migration(true); });
        measure_fleet(options, fleet, link_gbit_s,
                      fmt::format("{}% {} {}", percent, link_gbit_s, options.first_seed + index));
      }
    }
  }
}

}  // namespace qfence
