#include "simulation/service_link_run.h"

#include <fmt/ranges.h>

#include "base/instrumentation.h"
#include "simulation/progress_checker.h"
#include "simulation/stability_checker.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

constexpr Duration kServiceLinkTimeout = 45s;  // The default of service_link_timeout_ms.
// No shorter loss may move a VM. The difference covers the detection of the link's return.
constexpr Duration kToleratedLoss = kServiceLinkTimeout - 5s;

class ServiceLinkRun {
 public:
  explicit ServiceLinkRun(const SimulationOptions& options) : cluster_(options) {}

  std::uint64_t run_faults() {
    settle_cluster(cluster_, {}, "the start");
    add_vms();
    const std::string rack = make_host_spec(random_.draw_element(voters_)).rack();
    for (const HostId host : voters_) {
      (make_host_spec(host).rack() == rack ? rack_hosts_ : other_hosts_).push_back(host);
    }
    const auto [cause, inject_fault] = random_.draw_element<std::pair<const char*, Fault>>(
        {{"the loss of a rack's service links", &ServiceLinkRun::cut_service_links_of_rack},
         {"the loss of a rack's service links", &ServiceLinkRun::cut_service_links_of_rack},
         {"a short loss of the service links", &ServiceLinkRun::interrupt_service_links},
         {"the loss of all but one service link", &ServiceLinkRun::cut_other_links},
         {"an outage of all service links", &ServiceLinkRun::cut_service_links_everywhere}});
    environment_.trace_event("FAULT {}: hosts {}", cause, rack_hosts_);
    StabilityChecker checker(cluster_);
    (this->*inject_fault)(checker);
    checker.require_stability(cause);
    return random_.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  using Fault = void (ServiceLinkRun::*)(StabilityChecker&);

  // Only the handover's own limit ends the shutdown of a guest that ignores it.
  void add_vms() {
    cluster_pb::Command command;
    for (std::size_t index = 1; index <= 2 * voters_.size(); ++index) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(fmt::format("vm{}", index), 512);
      spec.set_libvirt_xml("<domain/>");
      spec.set_storage_enforces_epochs(random_.draw_percent(50));
      spec.set_live_migration(random_.draw_percent(50));
      spec.set_shutdown_timeout_ms(to_milliseconds(10min));
      environment_.vm_faults[spec.name()] = {.ignores_shutdown = random_.draw_percent(50),
                                             .hangs_transfer = true};
    }
    cluster_.commit_change(cluster_.find_leader(), command);
    settle_cluster(cluster_, {}, "the registration");
  }

  void cut_service_links_of_rack(StabilityChecker& checker) {
    std::vector<std::string> vms;
    for (const HostId host : rack_hosts_) {
      for (const VmId id : cluster_.get_state().get_vm_ids(host)) {
        vms.push_back(cluster_.get_state().find_vm(id)->get_name());
      }
    }
    if (!vms.empty() && random_.draw_percent(30)) {
      cluster_pb::Command command;  // Its transfer needs the link, and so never ends.
      command.mutable_migrate_vm()->set_vm(random_.draw_element(vms));
      cluster_.commit_change(cluster_.find_leader(), command);
    }
    cut_links(rack_hosts_, service_links_, 1000h);
    schedule_second_fault(kServiceLinkTimeout + 15s);
    cluster_.advance_time(kToleratedLoss);
    checker.require_stability("a service link that was lost for less than its timeout");

    std::ranges::for_each(vms, std::bind_front(&StabilityChecker::exempt_vm, &checker));
    const auto have_all_moved = [&] {
      std::erase_if(vms, [&](const std::string& vm) {
        const WriterRecord* writer = environment_.writes.find_active_writer(vm);
        return writer != nullptr && std::ranges::count(rack_hosts_, writer->host) == 0;
      });
      return vms.empty();
    };
    QFENCE_REQUIRE(cluster_.run_until(have_all_moved, kP3Limit - kToleratedLoss),
                   "P3: two minutes after the loss of its service links, {} has not moved",
                   vms.front());
    QFENCE_PROBE("service_link_handover");
    settle_cluster(cluster_, {}, "a handover");
  }

  // Two losses that together exceed the timeout, 10 s apart. A daemon that is down for most of that
  // gap misses the link's return, which is a known issue. Only then is the gap longer.
  void interrupt_service_links(StabilityChecker& /*checker*/) {
    schedule_second_fault(kServiceLinkTimeout);
    for (int count = 0; count < 2; ++count) {
      const Duration duration = random_.draw_duration(30s, kToleratedLoss);
      cut_links(rack_hosts_, service_links_, duration);
      const TrueTime return_time = environment_.get_time() + duration;
      cluster_.advance_time(duration + 10s);
      if (downtime_start_ < return_time + 2s && downtime_end_ > return_time + 7s) {
        QFENCE_PROBE("service_link_return_missed");
        cluster_.advance_time(downtime_end_ - return_time);
      }
    }
  }

  void cut_other_links(StabilityChecker& /*checker*/) {
    LinkSet links = kEveryLink;
    links.reset(service_links_[0] ? 0 : 1);
    cut_links(random_.draw_percent(70) ? rack_hosts_ : voters_, links, 1000h);
    schedule_second_fault(kServiceLinkTimeout);
    cluster_.advance_time(kServiceLinkTimeout + 15s);
  }

  // The rack loses the links first and regains them last, each time by less than the timeout.
  void cut_service_links_everywhere(StabilityChecker& /*checker*/) {
    const Duration lead = random_.draw_duration(0s, kToleratedLoss);
    const Duration outage = random_.draw_duration(15s, 60s);
    const Duration lag = random_.draw_duration(0s, kToleratedLoss);
    cut_links(rack_hosts_, service_links_, lead + outage + lag);
    schedule_second_fault(lead + outage + lag);
    cluster_.advance_time(lead);
    for (const HostId host : other_hosts_) {
      cut_links({host}, service_links_, outage + random_.draw_duration(0s, lag));
    }
    cluster_.advance_time(outage + lag + 15s);
  }

  // The switch of `hosts` fails, or only its uplink, in both directions or in either one.
  void cut_links(const std::vector<HostId>& hosts, LinkSet links, Duration duration) {
    NetworkFault fault{.hosts = make_host_set(hosts),
                       .peers = random_.draw_percent(50) ? ~make_host_set(hosts) : ~HostSet(),
                       .is_one_way = random_.draw_percent(30),
                       .end_time = environment_.get_time() + duration,
                       .links = links};
    if (random_.draw_percent(50)) {
      std::swap(fault.hosts, fault.peers);
    }
    environment_.trace_event("hosts {} lose links {} for {} ms, one_way={}", hosts,
                             links.to_string(), to_milliseconds(duration), fault.is_one_way);
    environment_.network.add_fault(fault);
  }

  // A fault that by itself stops no VM: packet loss, or the restart or a short pause of a daemon.
  void schedule_second_fault(Duration max_delay) {
    environment_.scheduler.schedule_task(random_.draw_duration(0s, max_delay), [this] {
      const HostId leader = cluster_.find_leader();
      const HostId id =
          leader.is_set() && random_.draw_percent(50) ? leader : random_.draw_element(voters_);
      SimulatedHost& host = cluster_.get_host(id);
      const Duration duration = random_.draw_duration(1ms, cluster_.get_options().lease / 4);
      const std::size_t kind = random_.draw_index(4);
      environment_.trace_event("FAULT kind {} on host {}", kind, id);
      if (kind != 0 && std::ranges::count(rack_hosts_, id) > 0) {
        downtime_start_ = environment_.get_time();
        downtime_end_ = downtime_start_ + duration;
      }
      if (kind == 0) {
        environment_.network.add_fault({.hosts = make_host_set({id}),
                                        .loss_percent = 10,
                                        .duplicate_percent = 5,
                                        .jitter = 20ms,
                                        .end_time = environment_.get_time() + 30s});
      } else if (kind == 1) {
        host.get_daemon().pause_process(duration);
      } else {
        host.get_daemon().kill_process();
        environment_.scheduler.schedule_task(duration, [&host] { host.start_processes(); });
      }
    });
  }

  SimulatedCluster cluster_;
  Environment& environment_ = cluster_.get_environment();
  Random& random_ = environment_.random;
  const LinkSet service_links_ = cluster_.get_options().service_links;
  const std::vector<HostId> voters_ = cluster_.get_voters();
  std::vector<HostId> rack_hosts_;
  std::vector<HostId> other_hosts_;
  TrueTime downtime_start_{};  // Of a daemon of rack_hosts_.
  TrueTime downtime_end_{};
};

}  // namespace

std::uint64_t run_service_link_faults(SimulationOptions options) {
  Random random(options.seed);
  options.service_links = random.draw_element<LinkSet>({0b01, 0b10, 0b11});
  options.link_count = options.service_links.count() + 1;
  return ServiceLinkRun(options).run_faults();
}

}  // namespace qfence
