#include "simulation/workload.h"

namespace qfence {

Workload::Workload(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.get_environment().random) {
  const std::size_t vm_count = cluster.get_options().host_count * (1 + random_.draw_index(4));
  for (std::size_t index = 1; index <= vm_count; ++index) {
    cluster_pb::VmSpec& spec = specs_.emplace_back(
        make_vm_spec(fmt::format("vm{}", index), 1024U << random_.draw_index(4)));
    spec.set_vcpus(1U << random_.draw_index(4));
    spec.set_priority(random_.draw_element<std::uint32_t>({100, 500, 900}));
    spec.set_storage_enforces_epochs(random_.draw_percent(70));
    spec.set_live_migration(random_.draw_percent(50));
    if (random_.draw_percent(15)) {
      spec.set_libvirt_xml("<domain/>");
      spec.set_shutdown_timeout_ms(1000);
    }
  }
}

cluster_pb::Command Workload::make_inventory_command() const {
  cluster_pb::Command command;
  command.mutable_apply_vms()->mutable_vms()->Add(specs_.begin(), specs_.end());
  return command;
}

void Workload::submit_random_request() {
  const HostId via = random_.draw_element(cluster_.get_voters());
  if (random_.draw_percent(25)) {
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
