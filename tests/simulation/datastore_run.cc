#include "simulation/datastore_run.h"

#include <array>

#include "base/instrumentation.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "simulation/progress_checker.h"
#include "simulation/simulated_storage.h"
#include "simulation/stability_checker.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

cluster_pb::DatastoreSpec make_scsi_spec(Random& random) {
  cluster_pb::DatastoreSpec spec;
  spec.set_name("SCSI");
  spec.set_type(cluster_pb::DatastoreSpec::SCSI);
  spec.set_path("/dev/mapper/lun");
  spec.set_volume_group("vms");
  spec.set_trust_abort(random.draw_percent(50));
  return spec;
}

class DatastoreRun {
 public:
  explicit DatastoreRun(const SimulationOptions& options) : cluster_(options) {
    environment_.handle_storage_request = [this](const storage_pb::Request& request,
                                                 const StorageReplyHandler& respond) {
      storages_.at(request.datastore() - 1).handle_request(request, respond);
    };
  }

  std::uint64_t run_faults() {
    settle_cluster(cluster_, {}, "the start");
    add_vms();
    const std::size_t kind = random_.draw_index(6);
    environment_.trace_event("FAULT on datastores, kind {}", kind);
    if (kind == 0) {
      recover_without_drain();
    } else if (kind == 1) {
      interrupt_datastore();
    } else if (kind == 2) {
      lose_datastore();
    } else {
      disturb_fences();
    }
    return random_.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  void add_vms() {
    cluster_pb::Command command;
    for (const SimulatedStorage& storage : storages_) {
      *command.mutable_apply_vms()->add_datastores() = storage.get_spec();
    }
    for (std::size_t index = 0; index < 2 * cluster_.get_options().host_count; ++index) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(fmt::format("vm{}", index), 512);
      spec.set_libvirt_xml(make_domain_xml(storages_.at(index % 2).get_spec(), spec.name()));
      spec.set_max_restart(100);
    }
    const Status status =
        cluster_.wait_for_outcome(cluster_.submit_change(cluster_.find_leader(), command));
    QFENCE_REQUIRE(status.has_value(), "progress: {}", status.error().message);
    wait_for_barriers("the registration");
  }

  void wait_for_barriers(std::string_view cause) {
    cluster_.advance_time(15s);
    settle_cluster(cluster_, {}, cause);
    const auto has_barriers = [&] {
      const ClusterState& state = cluster_.get_state();
      return !has_storage_fences(state) &&
             std::ranges::all_of(state.get_vms(),
                                 std::bind_front(has_storage_barrier, std::cref(state)));
    };
    QFENCE_REQUIRE(cluster_.run_until(has_barriers, 120s),
                   "progress: after {}, a storage fence is unconfirmed or a VM has one barrier",
                   cause);
  }

  const Vm& draw_vm() {
    return *cluster_.get_state().find_vm(
        VmId(1 + random_.draw_index(cluster_.get_state().get_vms().size())));
  }

  void recover_without_drain() {
    const Vm vm = draw_vm();
    const bool needs_drain =
        !storages_.back().get_spec().trust_abort() &&
        vm.spec->libvirt_xml() == make_domain_xml(storages_.back().get_spec(), vm.get_name());
    cluster_.get_host(vm.host).cut_power();
    const auto is_fenced = [&] {
      return cluster_.get_state().find_host(vm.host)->state == HostState::kFenced;
    };
    const auto is_started = [&] { return cluster_.get_state().find_vm(vm.id)->epoch != vm.epoch; };
    QFENCE_REQUIRE(cluster_.run_until(is_fenced, 120s) &&
                       cluster_.run_until(is_started, needs_drain ? 15s : 5s),
                   "progress: {} waits for the drain time despite the storage fence",
                   vm.get_name());
    settle_cluster(cluster_, make_host_set({vm.host}), "a power loss");
  }

  // A path failover on one host, or an outage everywhere whose ends are up to 20 s apart.
  void interrupt_datastore() {
    StabilityChecker checker(cluster_);
    SimulatedStorage& storage = storages_.at(random_.draw_index(2));
    const Duration outage = random_.draw_percent(50) ? random_.draw_duration(0s, 100s) : 0s;
    for (const HostId host : cluster_.get_voters()) {
      storage.cut_host(host,
                       outage + (random_.draw_percent(50) ? 20s : random_.draw_duration(0s, 20s)));
    }
    cluster_.advance_time(outage + 60s);
    checker.require_stability("an interruption of a datastore");
  }

  void lose_datastore() {
    StabilityChecker checker(cluster_);
    const Vm vm = draw_vm();
    const ClusterState before = cluster_.get_state();
    const std::vector<DatastoreId>& ids = get_required_datastores(before, vm);
    SimulatedStorage& storage = storages_.at(ids.front().get_value() - 1);
    // Multipath with no_path_retry=queue, so only a fence of the live host lets the VMs move.
    const bool is_queueing = &storage == &storages_.back() && random_.draw_percent(70);
    for (const VmId id : before.get_vm_ids(vm.host)) {
      if (get_required_datastores(before, *before.find_vm(id)) == ids) {
        checker.exempt_vm(before.find_vm(id)->get_name());
        environment_.vm_faults[before.find_vm(id)->get_name()] = {.survives_kill = is_queueing,
                                                                  .has_queued_write = is_queueing};
      }
    }
    const TrueTime return_time = environment_.get_time() + 90s;
    storage.cut_host(vm.host, 90s);
    const auto has_moved = [&] {
      const WriterRecord* writer = environment_.writes.find_active_writer(vm.get_name());
      return writer != nullptr && writer->host != vm.host;
    };
    QFENCE_REQUIRE(cluster_.run_until(has_moved, 60s),
                   "P3: {} stays on a host without its datastore", vm.get_name());
    cluster_.advance_time(30s);
    checker.require_stability("the loss of one datastore");
    if (has_closed_attachment(cluster_.get_state(), vm.host)) {
      cluster_.advance_time(random_.draw_duration(0s, return_time + 10s - environment_.get_time()));
      checker.require_stability("a closed attachment");
      reattach_host(vm.host);
    }
  }

  // A host that was fenced on a datastore needs a new incarnation, which an operator's drain gives
  // it.
  void reattach_host(HostId id) {
    StabilityChecker checker(cluster_);
    checker.exempt_host(id);
    const Incarnation incarnation = cluster_.get_state().find_host(id)->incarnation;
    cluster_pb::Command command;
    command.mutable_drain_host()->set_host(make_host_spec(id).name());
    // A drain gives up a VM whose migration fails twice, so the operator repeats it.
    const auto is_empty = [&] { return cluster_.get_state().get_vm_ids(id).empty(); };
    for (int attempt = 0; attempt < 20; ++attempt) {
      cluster_.commit_change(cluster_.find_leader(), command);
      if (cluster_.run_until(is_empty, 30s)) {
        break;
      }
    }
    constexpr Duration kExitTimeout = 180s;  // Of killed guests that can write nothing.
    const auto has_rejoined = [&] {
      cluster_.get_host(id).start_processes();  // Only a reset ends its killed guests.
      return cluster_.get_state().find_host(id)->incarnation > incarnation &&
             !has_closed_attachment(cluster_.get_state(), id);
    };
    QFENCE_REQUIRE(cluster_.run_until(has_rejoined, kExitTimeout + kP3Limit),
                   "progress: drained host {} keeps its closed attachment", id);
    QFENCE_PROBE("closed_attachment_revoked");
    wait_for_barriers("the drain of a host with a closed attachment");
    checker.require_stability("the drain of a host with a closed attachment");
  }

  // A power loss leaves writes in flight for the whole drain time, so a wrong confirmation breaks
  // P1.
  void disturb_fences() {
    const Duration lease = cluster_.get_options().lease;
    for (SimulatedStorage& storage : storages_) {
      storage.set_fault_percent(random_.draw_element<std::size_t>({0, 5, 30}));
    }
    for (int step = 0; step < 12; ++step) {
      const HostId leader = cluster_.find_leader();
      inject_fault(leader.is_set() && random_.draw_percent(30)
                       ? leader
                       : random_.draw_element(cluster_.get_voters()),
                   random_.draw_duration(0s, 2 * lease + 10s));
      cluster_.advance_time(
          random_.draw_duration(0s, random_.draw_percent(30) ? 100ms : 2 * lease));
    }
    for (SimulatedStorage& storage : storages_) {
      storage.set_fault_percent(0);
    }
    cluster_.advance_time(2 * lease + 70s);
    try {
      wait_for_barriers("faults of storage fences");
    } catch (const OverrideRequired&) {
      environment_.trace_event("too many hosts lost their power at once");
    }
  }

  void inject_fault(HostId id, Duration duration) {
    SimulatedHost& host = cluster_.get_host(id);
    const std::size_t kind = random_.draw_index(8);
    environment_.trace_event("FAULT kind {} on host {} for {} ms", kind, id,
                             to_milliseconds(duration));
    if (kind <= 1) {
      host.cut_power();
    } else if (kind == 2) {
      cluster_.partition_hosts({id}, duration);
    } else if (kind == 3) {
      host.get_daemon().kill_process();
    } else if (kind == 4) {
      host.get_daemon().pause_process(duration);
    } else if (kind == 5) {
      host.get_watchdog().crash_vm();
    } else if (kind == 6) {
      storages_.at(random_.draw_index(2)).cut_host(id, duration);
    } else {
      // The host fails at any step of the path's registration, whose command arrives late.
      storages_.back().add_path(id);
      cluster_.advance_time(random_.draw_duration(0s, 3s));
      storages_.back().cut_host(id, duration);
      cluster_.advance_time(1s);
      host.cut_power();
    }
    environment_.scheduler.schedule_task(duration, [&host] { host.start_processes(); });
  }

  SimulatedCluster cluster_;
  Environment& environment_ = cluster_.get_environment();
  Random& random_ = environment_.random;
  // In the order of their ids.
  std::array<SimulatedStorage, 2> storages_{
      {{cluster_, make_rbd_spec()}, {cluster_, make_scsi_spec(random_)}}};
};

}  // namespace

std::uint64_t run_datastore_faults(const SimulationOptions& options) {
  return DatastoreRun(options).run_faults();
}

}  // namespace qfence
