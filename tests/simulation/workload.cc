#include "simulation/workload.h"

#include <google/protobuf/text_format.h>

#include "base/check.h"
#include "core/state/roll.h"
#include "simulation/simulated_storage.h"

namespace qfence {

Workload::Workload(SimulatedCluster& cluster, WorkloadKind kind)
    : cluster_(cluster), random_(cluster.get_environment().random), kind_(kind) {
  const std::size_t vm_count = cluster.get_options().host_count * (1 + random_.draw_index(4));
  for (std::size_t index = 1; index <= vm_count; ++index) {
    cluster_pb::VmSpec& spec = specs_.emplace_back(
        make_vm_spec(fmt::format("vm{}", index), 1024U << random_.draw_index(4)));
    spec.set_vcpus(1U << random_.draw_index(4));
    spec.set_priority(random_.draw_element<std::uint32_t>({100, 500, 900}));
    spec.set_storage_enforces_epochs(random_.draw_percent(70));
    spec.set_live_migration(random_.draw_percent(50));
    if (kind == WorkloadKind::kSnapshots || random_.draw_percent(15)) {
      spec.set_libvirt_xml("<domain/>");
      spec.set_shutdown_timeout_ms(1000);
    }
    if (const auto& datastore = cluster.get_options().datastore;
        datastore && random_.draw_percent(50)) {
      // The index selects the kind, so that recorded seeds keep their random sequence.
      constexpr std::array kExtraImages{ExtraImage::kNvramElsewhere, ExtraImage::kNvramOnDatastore,
                                        ExtraImage::kBackingImage};
      spec.set_libvirt_xml(make_domain_xml(*datastore, spec.name(),
                                           random_.draw_percent(30)
                                               ? kExtraImages.at(index % kExtraImages.size())
                                               : ExtraImage::kNone));
      spec.set_storage_enforces_epochs(false);
      spec.set_shutdown_timeout_ms(1000);
    }
    if (kind == WorkloadKind::kFleet) {
      spec.add_tags(fmt::format("tag{}", random_.draw_index(3)));
      if (!spec.libvirt_xml().empty()) {
        spec.set_libvirt_xml(
            "<domain><devices><interface type='bridge'><source "
            "bridge='br0'/></interface></devices></domain>");
      }
    }
  }
}

cluster_pb::Command Workload::make_inventory_command() const {
  cluster_pb::Command command;
  command.mutable_apply_vms()->mutable_vms()->Add(specs_.begin(), specs_.end());
  if (const auto& datastore = cluster_.get_options().datastore) {
    *command.mutable_apply_vms()->add_datastores() = *datastore;
  }
  // As `qfence vm export` does. XML that predates a snapshot would be refused.
  for (cluster_pb::VmSpec& spec : *command.mutable_apply_vms()->mutable_vms()) {
    if (const Vm* vm = cluster_.get_state().find_vm(spec.name())) {
      spec.set_libvirt_xml(vm->get_latest_spec().libvirt_xml());
    } else if (cluster_.get_state().has_feature_version(3)) {
      // A removed VM returns with its first image, which a snapshot may have superseded.
      command.mutable_apply_vms()->set_replace_disks(true);
    }
  }
  return command;
}

void Workload::submit_random_request() {
  const HostId via = random_.draw_element(cluster_.get_voters());
  const bool is_fleet_step = kind_ == WorkloadKind::kFleet;
  if (cluster_.get_options().is_upgrade && random_.draw_percent(5)) {
    cluster_pb::Command command;  // The feature gate must refuse it until the upgrade is complete.
    command.mutable_update_settings()->mutable_settings()->set_failover_delay_ms(
        to_milliseconds(cluster_.get_options().failover_delay));
    cluster_.submit_change(via, command);
  }
  if (random_.draw_percent(15)) {
    cluster_.get_host(random_.draw_element(cluster_.get_voters())).get_watchdog().snapshot_guest();
  }
  if (kind_ == WorkloadKind::kSnapshots) {
    schedule_snapshots(via);
    submit_earlier_definition(via);
  }
  if (is_fleet_step && random_.draw_percent(5)) {
    HypervisorStatus status{
        .offers = {"bridge", fmt::format("bridge br{}", random_.draw_index(2))}};
    cluster_.get_host(via).get_daemon().run_on_node(
        [status](Node& node, MonotonicTime /*now*/) { node.handle_hypervisor_status(status); });
  } else if (is_fleet_step && random_.draw_percent(15)) {
    cluster_.submit_change(via, make_maintenance_command());
  } else if (is_fleet_step && random_.draw_percent(50)) {
    cluster_.submit_change(via, make_fleet_command());
  } else if (random_.draw_percent(25)) {
    cluster_.submit_read(via);
  } else if (random_.draw_percent(70)) {
    cluster_.submit_change(via, make_vm_command());
  } else {
    if (key_count_ == 0 || random_.draw_percent(50)) {
      ++key_count_;
      keyed_command_ = make_vm_command();
    }
    cluster_.submit_change(via, keyed_command_, fmt::format("key{}", key_count_));
  }
}

// The state must refuse it if a snapshot has followed. ImageChecker finds the loss otherwise.
void Workload::submit_earlier_definition(HostId via) {
  if (const Vm* vm = cluster_.get_state().find_vm(random_.draw_element(specs_).name())) {
    exported_specs_.push_back(vm->get_latest_spec().make_message());
  }
  if (!exported_specs_.empty() && random_.draw_percent(30)) {
    cluster_pb::Command command;
    *command.mutable_apply_vms()->add_vms() = random_.draw_element(exported_specs_);
    cluster_.submit_change(via, command);
  }
}

// Several reports of a guest's disks are in transit at once, and the guest may then crash.
void Workload::schedule_snapshots(HostId host) {
  Scheduler& scheduler = cluster_.get_environment().scheduler;
  SimulatedWatchdog& watchdog = cluster_.get_host(host).get_watchdog();
  const auto max_interval = random_.draw_element<Duration>({1ms, 20ms, 500ms});
  Duration delay{};
  for (std::size_t count = random_.draw_index(4); count > 0; --count) {
    scheduler.schedule_task(delay, [&watchdog] { watchdog.snapshot_guest(); });
    delay += random_.draw_duration(0s, max_interval);
  }
  if (random_.draw_percent(10)) {
    scheduler.schedule_task(delay, [&watchdog] { watchdog.crash_vm(); });
  }
}

cluster_pb::Command Workload::make_fleet_command() {
  const cluster_pb::HostSpec host = make_host_spec(random_.draw_element(cluster_.get_voters()));
  const std::string vm = random_.draw_element(specs_).name();
  const auto guest =
      std::ranges::find_if(specs_, [](const auto& spec) { return !spec.libvirt_xml().empty(); });
  const std::size_t number = random_.draw_index(3);
  const bool flag = random_.draw_percent(50);
  const auto pattern = random_.draw_element<std::string>(
      {"change_vms <action: ENABLE vms: 'vm*'>",
       "change_vms <action: ENABLE tag: 'tag{number}'>",
       "change_vms <action: DISABLE tag: 'tag{number}' force: {flag}>",
       "change_vms <action: RESTART tag: 'tag{number}'>",
       "change_vms <action: REMOVE vms: '{vm}' tag: 'tag{number}'>",
       "change_vms <action: RELOCATE tag: 'tag{number}'>",
       "change_vms <action: MIGRATE tag: 'tag{number}'>",
       "change_vms <action: MIGRATE vms: 'vm?'>",
       "change_vms <action: MIGRATE tag: 'tag{number}' to: '{host}'>",
       "change_vms <action: SET vms: '{vm}' add_tags: 'tag{number}' remove_tags: 'tag0'>",
       "change_vms <action: SET tag: 'tag{number}' fields <live_migration: {flag}>>",
       "change_vms <action: CANCEL_MIGRATION vms: 'vm*'>",
       "restart_vm <vm: '{vm}'>",
       "release_vm <vm: '{guest}'>",
       "cancel_migration <vm: '{vm}'>",
       "drain_host <selectors: '{rack}' force: {flag}>",
       "undrain_host <selectors: '{rack}' restore: true>",
       "undrain_host <selectors: ['{rack}', '{host}'] restore: {flag}>",
       "rebalance <mode: {number}>",
       "update_settings <settings <auto_rebalance: {flag} max_migrations_per_cluster: {number}>>",
       "apply_vms <hosts <name: '{host}' labels: 'label{flag}'> webhook <url: 'http://{host}'>>",
       "set_webhook <url: 'http://{host}'>",
       "test_webhook <>",
       "remove_webhook <>",
       "record_notification <delivered_count: {number} notified <lacks_host_headroom: {flag}>>",
       "set_host <host: '{host}' labels: 'label{flag}'>",
       "set_rule <rule <name: 'rule0' kind: REQUIRED_LOCATION vms: '{vm}' labels: 'label{flag}'>>",
       "set_rule <rule <name: 'rule1' kind: RACK_SPREAD tags: 'tag{number}'>>",
       "set_rule <rule <name: 'rule2' kind: HOST_ANTI_AFFINITY tags: 'tag{number}'>>",
       "remove_rule <name: 'rule{number}'>"});
  const std::string text = fmt::format(
      fmt::runtime(pattern), fmt::arg("host", host.name()), fmt::arg("rack", host.rack()),
      fmt::arg("vm", vm), fmt::arg("guest", guest != specs_.end() ? guest->name() : vm),
      fmt::arg("number", number), fmt::arg("flag", flag));
  cluster_pb::Command command;
  QFENCE_CHECK(google::protobuf::TextFormat::ParseFromString(text, &command),
               "command {} is malformed", text);
  return command;
}

// Mostly the roll's next step, by one of two runners.
cluster_pb::Command Workload::make_maintenance_command() {
  using cluster_pb::ChangeRoll;
  const ClusterState& state = cluster_.get_state();
  const cluster_pb::Roll* roll = find_roll(state);
  const std::string runner = random_.draw_percent(90) ? "first" : "second";
  cluster_pb::Command command;
  if (state.are_vms_stopped() && random_.draw_percent(70)) {
    command.mutable_start_vms();
  } else if (random_.draw_percent(15)) {
    command.mutable_stop_vms();
  } else if (roll == nullptr) {
    command.mutable_start_roll()->set_runner(runner);
    command.mutable_start_roll()->set_by(random_.draw_percent(50) ? cluster_pb::StartRoll::HOST
                                                                  : cluster_pb::StartRoll::RACK);
  } else {
    ChangeRoll& step = *command.mutable_change_roll();
    step.set_runner(runner);
    for (const Host* host : list_batch_hosts(state, *roll)) {
      if (roll->phase() == cluster_pb::Roll::SERVICING &&
          !contains_host(roll->serviced_hosts(), *host)) {
        step.add_hosts(host->get_name());
      }
    }
    constexpr std::array kSteps{ChangeRoll::DRAIN, ChangeRoll::SERVICE, ChangeRoll::RESTORE,
                                ChangeRoll::FINISH};
    step.set_action(step.hosts().empty() ? kSteps.at(roll->phase()) : ChangeRoll::SERVICED);
    if (roll->runner().empty() || find_roll_failure(state, *roll) || random_.draw_percent(10)) {
      step.set_action(random_.draw_element<ChangeRoll::Action>(
          {ChangeRoll::RESUME, ChangeRoll::RESUME, ChangeRoll::STOP, ChangeRoll::CANCEL}));
    }
  }
  return command;
}

cluster_pb::Command Workload::make_vm_command() {
  const cluster_pb::VmSpec& spec =
      specs_[random_.draw_index(1 + random_.draw_index(specs_.size()))];
  const std::string host = make_host_spec(random_.draw_element(cluster_.get_voters())).name();
  const std::string destination = random_.draw_percent(50) ? host : "";
  const std::size_t percentile = random_.draw_index(100);
  cluster_pb::Command command;
  if (percentile < 25) {
    command.mutable_enable_vm()->set_vm(spec.name());
  } else if (percentile < 35) {
    command.mutable_disable_vm()->set_vm(spec.name());
  } else if (percentile < 60) {
    command.mutable_relocate_vm()->set_vm(spec.name());
    command.mutable_relocate_vm()->set_to(destination);
  } else if (percentile < 78) {
    command.mutable_migrate_vm()->set_vm(spec.name());
    command.mutable_migrate_vm()->set_to(destination);
  } else if (percentile < 82) {
    command.mutable_remove_vm()->set_vm(spec.name());
  } else if (percentile < 91) {
    *command.mutable_apply_vms()->add_vms() = spec;
  } else if (percentile < 92) {
    command.mutable_rebalance()->set_mode(cluster_pb::Rebalance::WITH_RESTARTS);
  } else if (percentile < 94) {
    command.mutable_drain_host()->set_host(host);
    command.mutable_drain_host()->set_force(percentile == 93);
  } else if (percentile < 97) {
    command.mutable_undrain_host()->set_host(host);
    command.mutable_undrain_host()->set_restore(percentile > 94);
  } else if (percentile < 98) {
    cluster_pb::Settings& settings = *command.mutable_update_settings()->mutable_settings();
    settings.set_renewal_mode(random_.draw_percent(30) ? cluster_pb::Settings::AGGREGATED
                                                       : cluster_pb::Settings::ALL_TO_ALL);
    settings.set_preemption(random_.draw_percent(50));
    settings.set_max_starts_per_host(random_.draw_index(3));
    settings.set_admission_control(random_.draw_percent(50));
  } else {
    cluster_pb::Rule& rule = *command.mutable_set_rule()->mutable_rule();
    rule.set_name(fmt::format("rule{}", random_.draw_index(3)));
    rule.set_kind(
        static_cast<cluster_pb::Rule::Kind>(1 + random_.draw_index(cluster_pb::Rule::Kind_MAX)));
    rule.add_vms(spec.name());
    if (rule.kind() <= cluster_pb::Rule::PREFERRED_LOCATION) {
      rule.add_hosts(host);
    } else if (rule.kind() == cluster_pb::Rule::START_AFTER) {
      rule.add_after(random_.draw_element(specs_).name());
    } else {
      rule.add_vms(random_.draw_element(specs_).name());
    }
  }
  return command;
}

}  // namespace qfence
