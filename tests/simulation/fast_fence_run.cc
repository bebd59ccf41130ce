#include "simulation/fast_fence_run.h"

#include "base/instrumentation.h"
#include "base/slot.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "simulation/progress_checker.h"
#include "simulation/short_lease_progress.h"
#include "simulation/simulated_storage.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

cluster_pb::DatastoreSpec make_iscsi_spec(IscsiTargetKind kind) {
  cluster_pb::DatastoreSpec spec;
  spec.set_name("iSCSI");
  spec.set_type(cluster_pb::DatastoreSpec::SCSI);
  spec.set_path("/dev/mapper/lun");
  spec.set_volume_group("vms");
  spec.set_slot_volume("/dev/vms/slots");
  spec.set_fast_fence(kind != IscsiTargetKind::kUnfitLio);
  return spec;
}

class FastFenceRun {
 public:
  explicit FastFenceRun(const SimulationOptions& options) : cluster_(options) {
    environment_.handle_storage_request =
        std::bind_front(&SimulatedStorage::handle_request, &storage_);
    if (is_iscsi_) {
      storage_.set_iscsi_target(target_);
    }
  }

  std::uint64_t run_faults() {
    settle_cluster(cluster_, {}, "the start");
    cluster_pb::Command command;
    *command.mutable_apply_vms()->add_datastores() = storage_.get_spec();
    cluster_.commit_change(cluster_.find_leader(), command);
    cluster_.advance_time(10s);
    for (const HostId host : cluster_.get_voters()) {
      add_vm(host);
    }
    settle_cluster(cluster_, {}, "the registration");
    cluster_.advance_time(20s);
    const Vm vm = *cluster_.get_state().find_vm(VmId(1 + random_.draw_index(vm_count_)));
    if (is_iscsi_ && random_.draw_percent(30)) {
      target_.add_unknown_session(vm.host);
    }
    if (random_.draw_percent(30)) {
      storage_.lose_next_fence_reply();
    }
    const std::size_t kind = random_.draw_index(is_iscsi_ ? 6 : 4);
    environment_.trace_event("FAULT on {}, kind {}, host {}", storage_.get_spec().name(), kind,
                             vm.host);
    if (kind <= 1) {
      lose_wins(vm.host);
    } else if (kind == 2) {
      rejoin_before_fence(vm.host);
    } else if (kind == 3) {
      cut_power(vm);
    } else if (kind == 4) {
      hang_guest(vm);
    } else {
      exhaust_ranges(vm.host);
    }
    cluster_.get_host(vm.host).start_processes();
    cluster_.advance_time(70s);
    settle_cluster(cluster_, {}, "faults of a fast fence");
    return random_.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  void add_vm(HostId host) {
    cluster_pb::Command command;
    cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
        make_vm_spec(fmt::format("vm{}", vm_count_++), 512);
    spec.set_libvirt_xml(make_domain_xml(storage_.get_spec(), spec.name()));
    spec.set_max_restart(100);
    spec.add_initial_hosts(make_host_spec(host).name());
    QFENCE_REQUIRE(cluster_.run_until([&] { return cluster_.find_leader().is_set(); }, kP3Limit),
                   "progress: no leader is elected");
    cluster_.commit_change(cluster_.find_leader(), command);
  }

  const Host& get_host(HostId id) { return *cluster_.get_state().find_host(id); }

  // The host believes that it has the long lease, so only the fence stops its guests.
  void lose_wins(HostId host) {
    environment_.slots.set_rollback_percent(100);
    storage_.set_fault_percent(random_.draw_element<std::size_t>({0, 30}));
    storage_.set_fence_delay(random_.draw_element<Duration>({0s, 3s}));
    cluster_.partition_hosts({host}, 60s);
    cluster_.advance_time(60s);
    environment_.slots.set_rollback_percent(0);
    storage_.set_fault_percent(0);
  }

  // The last step of the fence reaches the storage after the host has a guest again.
  void rejoin_before_fence(HostId host) {
    const Incarnation incarnation = get_host(host).incarnation;
    storage_.set_fence_delay(random_.draw_duration(0s, 90s));
    cluster_.get_host(host).cut_power();
    cluster_.advance_time(random_.draw_duration(0s, 20s));
    cluster_.get_host(host).start_processes();
    QFENCE_REQUIRE(
        cluster_.run_until([&] { return get_host(host).incarnation > incarnation; }, kP3Limit),
        "progress: host {} does not join again", host);
    cluster_.advance_time(5s);
    add_vm(host);
    cluster_.advance_time(30s);
    storage_.set_fence_delay(0s);
  }

  // The guest's last writes stay in flight for longer than the short lease.
  void cut_power(const Vm& vm) {
    const bool is_early = is_on_short_lease(cluster_, get_host(vm.host));
    cluster_.get_host(vm.host).cut_power();
    const auto is_started = [&] { return cluster_.get_state().find_vm(vm.id)->epoch != vm.epoch; };
    QFENCE_REQUIRE(cluster_.run_until(is_started, is_early ? 22s : kP3Limit),
                   "progress: {} waits for the long lease", vm.get_name());
    if (is_early && is_iscsi_) {
      QFENCE_PROBE("iscsi_early_start");
    }
  }

  // The live host is fenced on the unit alone. Only its reset ends the guest.
  void hang_guest(const Vm& vm) {
    for (const VmId id : cluster_.get_state().get_vm_ids(vm.host)) {
      environment_.vm_faults[cluster_.get_state().find_vm(id)->get_name()] = {
          .survives_kill = true, .has_queued_write = true};
    }
    storage_.cut_host(vm.host, 60s);
    cluster_.advance_time(60s);
    cluster_.get_host(vm.host).cut_power();
    cluster_.advance_time(60s);
    environment_.vm_faults.clear();
  }

  // Each hold ends a generation.
  void exhaust_ranges(HostId id) {
    cluster_pb::Command command;
    command.mutable_hold_hosts()->add_selectors(make_host_spec(id).name());
    command.mutable_hold_hosts()->set_duration_ms(1000);
    const auto is_enabled = [&] { return is_on_short_lease(cluster_, get_host(id)); };
    for (std::size_t count = 0; count < 2 * kSlotRangeSize && is_enabled(); ++count) {
      const Host host = get_host(id);
      const auto extents = list_slot_extents(
          *get_datastores(cluster_.get_state()).slot_volumes.find(1), id, host.incarnation);
      QFENCE_REQUIRE(
          std::ranges::count(extents, get_slot_range(host.short_lease.generation.get_value()),
                             &cluster_pb::SlotExtent::range) == 1,
          "progress: generation {} has no slot extent", host.short_lease.generation);
      cluster_.commit_change(cluster_.find_leader(), command);
      cluster_.advance_time(2s);
      QFENCE_REQUIRE(cluster_.run_until(is_enabled, kP3Limit),
                     "progress: host {} stays on the long lease", id);
    }
  }

  SimulatedCluster cluster_;
  Environment& environment_ = cluster_.get_environment();
  Random& random_ = environment_.random;
  bool is_iscsi_ = random_.draw_percent(65);
  IscsiTargetKind kind_ = random_.draw_element<IscsiTargetKind>(
      {IscsiTargetKind::kLio, IscsiTargetKind::kLio, IscsiTargetKind::kLio,
       IscsiTargetKind::kUnfitLio, IscsiTargetKind::kOther});
  SimulatedIscsiTarget target_{cluster_, kind_};
  SimulatedStorage storage_{cluster_, is_iscsi_ ? make_iscsi_spec(kind_) : make_nfs_spec()};
  std::size_t vm_count_ = 0;
};

}  // namespace

std::uint64_t run_fast_fence_faults(std::uint64_t seed, std::size_t host_count, bool is_tracing) {
  return FastFenceRun({.seed = seed,
                       .host_count = host_count,
                       .lease = 30s,
                       .failover_delay = 4500ms,
                       .pauses_on_lease_loss = true,
                       .device_countdown = 1s,
                       .is_tracing = is_tracing})
      .run_faults();
}

}  // namespace qfence
