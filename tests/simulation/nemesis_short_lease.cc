// The faults of Nemesis that concern the short lease and its slots.

#include <fmt/ranges.h>

#include "core/state/datastores/storage_access.h"
#include "simulation/nemesis.h"

namespace qfence {

void Nemesis::add_short_lease_faults() {
  const std::vector<FaultKind> kinds = {{"total silence", &Nemesis::silence_hosts},
                                        {"total silence", &Nemesis::silence_hosts},
                                        {"late win", &Nemesis::delay_wins},
                                        {"late win", &Nemesis::delay_wins},
                                        {"late mark", &Nemesis::delay_marks},
                                        {"cut slots", &Nemesis::cut_slot_stores},
                                        {"degrade slots", &Nemesis::degrade_slot_stores},
                                        {"storage outage", &Nemesis::interrupt_slot_stores},
                                        {"break slot writers", &Nemesis::break_slot_writers},
                                        {"erase slots", &Nemesis::erase_slots},
                                        {"change delay", &Nemesis::change_failover_delay},
                                        {"hold", &Nemesis::hold_hosts},
                                        {"confirm off", &Nemesis::confirm_powered_off}};
  std::ranges::copy(random_.draw_subset(kinds, 2 + random_.draw_index(kinds_.size())),
                    std::back_inserter(kinds_));
  if (random_.draw_percent(15)) {
    environment_.trace_event("the stores lose acknowledged wins");
    environment_.slots.set_rollback_percent(90);
    kinds_.insert(kinds_.end(), 1 + kinds_.size() / 3,
                  {"long partition", &Nemesis::outlast_short_lease});
  }
}

// A fault begins up to one renewal interval after the time from which the timers count.
Duration Nemesis::draw_duration_near_timer() {
  const SimulationOptions& options = cluster_.get_options();
  const ShortLeaseTimers timers = get_short_lease_timers(options);
  const auto timer = random_.draw_element<Duration>(
      {2s, timers.get_late_age(), timers.get_freeze_age(),
       timers.length - make_watchdog_config(options.device_countdown).reset_latency,
       options.failover_delay + 1s, options.failover_delay + 1s, timers.length, timers.length + 1s,
       2 * timers.length});
  return std::clamp<Duration>(timer + random_.draw_duration(-700ms, 300ms), 1ms, 2 * options.lease);
}

HostSet Nemesis::draw_slot_stores() {
  std::vector<HostId> stores(cluster_.get_options().daemon.shard_count);
  for (std::uint32_t index = 0; index < stores.size(); ++index) {
    stores[index] = SimulatedSlots::get_address({.shard_index = index});
  }
  for (const Datastore& datastore : get_datastores(cluster_.get_state()).datastores) {
    stores.push_back(SimulatedSlots::get_address({.datastore = datastore.id.get_value()}));
  }
  return make_host_set(random_.draw_subset(stores, random_.draw_percent(50) ? 1 : stores.size()));
}

void Nemesis::silence_hosts(const std::vector<HostId>& hosts, Duration duration) {
  partition_hosts(hosts, duration);
  cluster_.cut_storage(hosts, random_.draw_percent(60) ? duration : draw_duration_near_timer());
}

void Nemesis::outlast_short_lease(const std::vector<HostId>& hosts, Duration duration) {
  partition_hosts(hosts, duration + get_short_lease_timers(cluster_.get_options()).length);
}

// The hosts' requests reach only some stores, around the time of the mark; or their answers do.
void Nemesis::delay_wins(const std::vector<HostId>& hosts, Duration duration) {
  const SimulationOptions& options = cluster_.get_options();
  const Duration mark_delay =
      options.failover_delay + 1s - get_short_lease_timers(options).get_late_age();
  const TrueTime end_time = environment_.get_time() + options.failover_delay + 2s;
  const HostSet stores = draw_slot_stores();
  environment_.slots.get_network().add_fault(
      {.hosts = make_host_set(hosts), .peers = ~stores, .end_time = end_time});
  NetworkFault fault{.hosts = make_host_set(hosts),
                     .peers = stores,
                     .is_one_way = true,
                     .loss_percent = 0,
                     .delay = mark_delay + random_.draw_duration(-1s, 1s),
                     .end_time = end_time};
  if (random_.draw_percent(30)) {
    std::swap(fault.hosts, fault.peers);
  }
  environment_.slots.get_network().add_fault(fault);
  partition_hosts(hosts, std::max(duration, options.failover_delay + 2s));
}

// The marks, or their replies, arrive after the silent hosts have returned. Those may have begun
// another generation by then, and may have failed again.
void Nemesis::delay_marks(const std::vector<HostId>& hosts, Duration duration) {
  const Duration mark_age = cluster_.get_options().failover_delay + 1s;
  const Duration silence = mark_age + random_.draw_duration(0s, 500ms);
  partition_hosts(hosts, silence);
  cluster_.cut_storage(hosts, silence);
  schedule_task(mark_age - 600ms, [this, hosts] {
    NetworkFault fault{.hosts = ~make_host_set(hosts),
                       .peers = draw_slot_stores(),
                       .is_one_way = true,
                       .loss_percent = 0,
                       .duplicate_percent = 50,
                       .delay = random_.draw_duration(500ms, 6s),
                       .end_time = environment_.get_time() + 1500ms};
    if (random_.draw_percent(50)) {
      std::swap(fault.hosts, fault.peers);
    }
    environment_.slots.get_network().add_fault(fault);
  });
  if (random_.draw_percent(50)) {
    schedule_task(silence + random_.draw_duration(0s, 8s),
                  [this, hosts, duration] { partition_hosts(hosts, 2 * duration); });
  }
}

void Nemesis::cut_slot_stores(const std::vector<HostId>& hosts, Duration duration) {
  NetworkFault fault{.hosts = make_host_set(hosts),
                     .peers = draw_slot_stores(),
                     .is_one_way = random_.draw_percent(30),
                     .end_time = environment_.get_time() + duration};
  if (random_.draw_percent(50)) {
    std::swap(fault.hosts, fault.peers);
  }
  environment_.slots.get_network().add_fault(fault);
}

void Nemesis::degrade_slot_stores(const std::vector<HostId>& hosts, Duration duration) {
  const auto maximum = random_.draw_element<Duration>({100ms, 1s, 8s});
  environment_.slots.get_network().add_fault(
      {.hosts = make_host_set(hosts),
       .peers = draw_slot_stores(),
       .loss_percent = random_.draw_element<std::size_t>({0, 10, 50}),
       .duplicate_percent = random_.draw_element<std::size_t>({0, 20, 80}),
       .delay = random_.draw_duration(0s, maximum),
       .jitter = random_.draw_duration(0s, maximum),
       .end_time = environment_.get_time() + 2 * duration});
}

// The stores fail for every host, and return to `hosts` last.
void Nemesis::interrupt_slot_stores(const std::vector<HostId>& hosts, Duration duration) {
  const HostSet stores = draw_slot_stores();
  const TrueTime end_time = environment_.get_time() + duration;
  SimulatedNetwork& network = environment_.slots.get_network();
  network.add_fault({.hosts = stores, .end_time = end_time});
  network.add_fault({.hosts = stores,
                     .peers = make_host_set(hosts),
                     .end_time = end_time + random_.draw_duration(0s, 7s)});
}

void Nemesis::break_slot_writers(const std::vector<HostId>& hosts, Duration duration) {
  const bool hangs = random_.draw_percent(50);
  for (const HostId host : hosts) {
    SimulatedSlotWriters& writers = cluster_.get_host(host).get_watchdog().get_slot_writers();
    hangs ? writers.hang_writers(duration) : writers.crash_writers(duration);
  }
  end_time_ = std::max(end_time_, environment_.get_time() + duration);
}

// Until the log has disabled a generation that was won, nothing may create its slot again.
void Nemesis::erase_slots(const std::vector<HostId>& hosts, Duration duration) {
  partition_hosts(hosts, duration);
  schedule_task(random_.draw_duration(0s, duration), [this, hosts] {
    for (const HostId host : hosts) {
      environment_.slots.erase_slots(host);
    }
  });
}

void Nemesis::change_failover_delay(const std::vector<HostId>& hosts, Duration) {
  const auto delay_ms = random_.draw_element<std::uint32_t>(
      {0, 4500, 4500, 7000, 10000,
       static_cast<std::uint32_t>(to_milliseconds(cluster_.get_options().failover_delay))});
  cluster_pb::Command command;
  if (random_.draw_percent(50)) {
    command.mutable_update_settings()->mutable_settings()->set_failover_delay_ms(delay_ms);
  } else {
    command.mutable_set_rack()->set_name(make_host_spec(hosts.front()).rack());
    if (random_.draw_percent(75)) {
      command.mutable_set_rack()->set_failover_delay_ms(delay_ms);
    }
  }
  submit_command(command);
}

void Nemesis::hold_hosts(const std::vector<HostId>& hosts, Duration duration) {
  const cluster_pb::HostSpec spec = make_host_spec(hosts.front());
  const auto selector = random_.draw_element<std::string>({spec.name(), spec.rack(), "all"});
  cluster_pb::Command command;
  command.mutable_hold_hosts()->add_selectors(selector);
  command.mutable_hold_hosts()->set_duration_ms(to_milliseconds(duration + 1s));
  submit_command(command);
  if (random_.draw_percent(30)) {
    command.mutable_end_hold()->add_selectors(selector);
    schedule_task(duration / 2, [this, command] { submit_command(command); });
  }
}

// The operator is wrong about a host that is only silent. That is safe unless it may be disarmed.
void Nemesis::confirm_powered_off(const std::vector<HostId>& hosts, Duration duration) {
  if (has_disarmed_) {
    return;
  }
  has_confirmed_off_ = true;
  const auto failure = random_.draw_element<Fault>(
      {&Nemesis::cut_power, &Nemesis::silence_hosts, &Nemesis::partition_hosts});
  (this->*failure)({hosts.front()}, duration + 5s);
  cluster_pb::Command command;
  command.mutable_confirm_powered_off()->set_host(make_host_spec(hosts.front()).name());
  schedule_task(random_.draw_duration(0s, 5s), [this, command] { submit_command(command); });
}

}  // namespace qfence
