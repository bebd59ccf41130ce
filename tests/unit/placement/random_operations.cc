#include "unit/placement/random_operations.h"

namespace qfence {

RandomOperations::RandomOperations(std::uint64_t seed) : random_(seed), cluster_(draw_hosts()) {
  for (int index = 1; index <= 16; ++index) {
    cluster_.add_vm(fmt::format("vm-{}", index), {512 << draw_number(0, 4), draw_number(1, 4)},
                    100 * draw_number(1, 3));
  }
}

std::int64_t RandomOperations::draw_number(std::int64_t minimum, std::int64_t maximum) {
  return std::uniform_int_distribution<std::int64_t>(minimum, maximum)(random_);
}

std::string RandomOperations::draw_vm() { return fmt::format("'vm-{}'", draw_number(1, 20)); }

std::string RandomOperations::draw_host() {
  return fmt::format("r{}-h{}", draw_number(1, 3), draw_number(1, 2));
}

std::vector<cluster_pb::HostSpec> RandomOperations::draw_hosts() {
  std::vector<cluster_pb::HostSpec> hosts = make_uniform_hosts(3, 2, {});
  for (cluster_pb::HostSpec& host : hosts) {
    host.set_memory_mib(4096 * draw_number(1, 4));
    host.set_vcpus(4 * draw_number(1, 4));
  }
  return hosts;
}

std::string RandomOperations::draw_rule() {
  const std::int64_t kind =
      draw_number(cluster_pb::Rule::REQUIRED_LOCATION, cluster_pb::Rule::Kind_MAX);
  const std::string operands =
      kind <= cluster_pb::Rule::PREFERRED_LOCATION
          ? fmt::format("hosts: '{}' racks: 'r{}'", draw_host(), draw_number(1, 3))
          : fmt::format("{}: {}", kind == cluster_pb::Rule::START_AFTER ? "after" : "vms",
                        draw_vm());
  return fmt::format("set_rule {{ rule {{ name: 'rule-{}' kind: {} vms: {} {} }} }}",
                     draw_number(1, 10), kind, draw_vm(), operands);
}

std::string RandomOperations::draw_request() {
  switch (draw_number(0, 14)) {
    case 0:
      return fmt::format(
          "apply_vms {{ vms {{ name: {} memory_mib: {} vcpus: {} priority: {} ha: {} "
          "live_migration: {} "
          "libvirt_xml: '{}' max_restart: 1 initial_hosts: '{}' }} }}",
          draw_vm(), 512 << draw_number(0, 4), draw_number(1, 4), 100 * draw_number(1, 3),
          draw_number(0, 4) != 0, draw_number(0, 1), draw_number(0, 1) == 0 ? "" : "<domain/>",
          draw_host());
    case 1:
      return fmt::format("{} {{ vm: {} }}", draw_number(0, 3) == 0 ? "remove_vm" : "disable_vm",
                         draw_vm());
    case 2:
    case 3:
      return fmt::format("enable_vm {{ vm: {} }}", draw_vm());
    case 4:
      return fmt::format("relocate_vm {{ vm: {} to: '{}' }}", draw_vm(),
                         draw_number(0, 1) == 0 ? "" : draw_host());
    case 5:
      return fmt::format("migrate_vm {{ vm: {} }}", draw_vm());
    case 6:
    case 7:
      return fmt::format("{} {{ host: '{}' }}",
                         draw_number(0, 3) == 0 ? "drain_host" : "undrain_host", draw_host());
    case 8:
      return fmt::format(
          "update_settings {{ settings {{ preemption: {} max_starts_per_host: {} "
          "max_starts_per_cluster: {} boot_window_ms: {} }} }}",
          draw_number(0, 2) == 0, draw_number(0, 2), 2 * draw_number(0, 1),
          1000 * draw_number(0, 1));
    case 9:
      return fmt::format("remove_rule {{ name: 'rule-{}' }}", draw_number(1, 10));
    case 10:
      return fmt::format("rebalance {{ mode: {} }}", draw_number(0, 2));
    case 11:
      return fmt::format("undrain_host {{ selectors: 'r{}' restore: true }}", draw_number(1, 3));
    default:
      return draw_rule();
  }
}

void RandomOperations::apply_host_event() {
  const std::string name = draw_host();
  const HostState state = cluster_.get_host(name).state;
  const std::int64_t choice = draw_number(0, 11);
  if (state == HostState::kFenced) {
    cluster_.join_host(name);
  } else if (state == HostState::kRevoked) {
    cluster_.fence_host(name);
  } else if (choice <= 1) {
    cluster_.revoke_host(name);
  } else if (choice == 2) {
    cluster_.mark_host_unreachable(name);
  } else if (choice == 3) {
    cluster_.get_health().lagging_hosts.insert(cluster_.get_host(name).id);
  } else if (choice <= 5) {
    cluster_.submit_for_host("leave", name, fmt::format("cancel: {}", draw_number(0, 2) != 0));
  } else if (choice <= 9) {
    cluster_.submit_for_host("report_storage", name,
                             fmt::format("is_reachable: {}", draw_number(0, 3) != 0));
  } else {
    cluster_.get_health() = {};
  }
}

void RandomOperations::apply_instance_event() {
  const Host host = cluster_.get_host(draw_host());
  for (const VmId id : *host.vm_ids) {
    if (cluster_.get_state().get_desired_instance(host.id, id) && draw_number(0, 2) == 0) {
      cluster_.report_instance(host.get_name(), cluster_.get_state().find_vm(id)->get_name(),
                               static_cast<InstancePhase>(draw_number(1, 4)),
                               static_cast<StopCause>(draw_number(1, 5)));
    }
  }
}

void RandomOperations::apply_next_operation() { apply_operation(draw_number(0, 11)); }

void RandomOperations::apply_external_event() { apply_operation(draw_number(0, 8)); }

void RandomOperations::apply_operation(std::int64_t choice) {
  if (choice <= 3) {
    cluster_.submit(draw_request());
  } else if (choice <= 5) {
    apply_host_event();
  } else if (choice == 6) {
    apply_instance_event();
  } else if (choice == 7) {
    cluster_.advance_time(draw_number(1, 5000));
  } else if (choice == 8) {
    cluster_.run_agents();
  } else {
    cluster_.run_planner();
  }
}

void RandomOperations::heal_and_settle() {
  cluster_.get_health() = {};
  for (const Host& host : ChunkedTable(cluster_.get_state().get_hosts())) {
    if (host.state == HostState::kRevoked) {
      cluster_.fence_host(host.get_name());
    }
    if (host.state != HostState::kOnline) {
      cluster_.join_host(host.get_name());
    }
    cluster_.submit_for_host("leave", host.get_name(), "cancel: true");
    cluster_.submit_for_host("report_storage", host.get_name(), "is_reachable: true");
  }
  cluster_.settle();
  while (const auto replan_time_ms = cluster_.run_planner().replan_time_ms) {
    cluster_.advance_time(*replan_time_ms - cluster_.get_time_ms());
    cluster_.settle();
  }
}

}  // namespace qfence
