#include "cli/setup/cluster_checks.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/setup/failover_checks.h"
#include "security/openssl.h"

namespace qfence {
namespace {

// Fails if `names` is not empty.
HostCheck check_none(const std::string& subject, const std::string& problem,
                     const std::vector<std::string>& names, const std::string& resolution) {
  constexpr std::size_t kMaxListedCount = 8;
  if (names.empty()) {
    return {subject, true, problem + ": none"};
  }
  return {subject, false, problem + ": " + format_names(names, kMaxListedCount), resolution};
}

template <typename Predicate>
std::vector<std::string> select_names(const Json& objects, Predicate matches) {
  std::vector<std::string> names;
  for (const Json& object : objects) {
    if (matches(object)) {
      names.push_back(object.at("name"));
    }
  }
  return names;
}

HostCheck check_quorum(const Json& quorum) {
  const std::string finding =
      fmt::format("{} of {} voters are reached; {} are needed", quorum.at("reached").dump(),
                  quorum.at("voter_count").dump(), quorum.at("needed").dump());
  if (quorum.at("cold_start").is_string()) {
    return {"quorum", false, quorum.at("cold_start"), "start qfenced on the missing hosts"};
  }
  if (quorum.at("has_quorum") == false) {
    return {"quorum", false, finding, "start qfenced on the silent hosts, or repair the network"};
  }
  return {"quorum", true, finding};
}

HostCheck check_voter_count(const Json& hosts) {
  if (hosts.size() < 3) {
    return {"voters", false, fmt::format("{} voters survive no failure", hosts.size()),
            "add hosts or a witness with `qfence host add`, up to at least 3 voters"};
  }
  if (hosts.size() % 2 == 1) {
    return {"voters", true, fmt::format("{} voters cannot split evenly", hosts.size())};
  }
  const std::vector<std::string> witnesses =
      select_names(hosts, [](const Json& host) { return host.at("witness") == true; });
  return {"voters", false,
          fmt::format("an even split of the {} voters stops every VM", hosts.size()),
          witnesses.empty()
              ? "add a witness outside the racks with `qfence host add --witness`"
              : fmt::format("add a host, or run `qfence host remove {}`", witnesses.front())};
}

void add_log_checks(const Json& status, std::vector<HostCheck>& checks) {
  checks.push_back(check_none(
      "state disks", "hosts whose state disk is full or failing",
      status.at("state_disks").at("failing_hosts"),
      "free space or repair the disk; without a majority of working disks no VM is recovered"));
  const Json& version = status.at("feature_version");
  if (version.at("current") != version.at("supported")) {
    checks.push_back({"version", false, "the upgrade is unfinished, so new features are off",
                      "upgrade or remove the hosts that `qfence status` names"});
  }
  const Json& quorum = status.at("quorum");
  if (quorum.at("reached") == quorum.at("needed") &&
      quorum.at("reached") != quorum.at("voter_count")) {
    checks.push_back(
        {"voters", false,
         "the majority is bare: after one more crash, the cluster would wait for an operator",
         "run `qfence host remove` for a host under repair, and add it again afterwards"});
  }
}

HostCheck check_links(const Json& hosts) {
  std::vector<std::string> down_links;
  for (const Json& host : hosts) {
    for (const Json& link : host.at("links")) {
      if (host.at("silent") == false && link.at("up") == false) {
        down_links.push_back(fmt::format("{} ({})", host.at("name").get<std::string>(),
                                         link.at("address").get<std::string>()));
      }
    }
  }
  return check_none("links", "links that are down", down_links,
                    "check the cable, the switch and the firewall; a link needs UDP and TCP");
}

std::vector<HostCheck> check_hosts(const Json& hosts, std::int64_t lease_ms) {
  const auto select_running_hosts = [&](auto matches) {
    return select_names(hosts, [&](const Json& host) {
      return host.at("silent") == false && host.at("witness") == false && matches(host);
    });
  };
  return {
      check_none("hosts", "silent hosts",
                 select_names(hosts, [](const Json& host) { return host.at("silent") == true; }),
                 "start qfenced there or repair their network, or run `qfence host remove`"),
      check_none(
          "hosts", "hosts that vote but cannot run VMs",
          select_running_hosts([](const Json& host) { return host.at("state") != "online"; }),
          "run `qfence doctor` there; the usual cause is the watchdog or libvirt"),
      check_none("capacity", "hosts without memory or vCPUs for VMs",
                 select_running_hosts([](const Json& host) {
                   return host.at("state") == "online" &&
                          (host.at("memory_mib") == 0 || host.at("vcpus") == 0);
                 }),
                 "reserved_memory_mib or reserved_cpus leaves none; run `qfence host set NAME "
                 "--memory-mib N --vcpus N`"),
      check_none(
          "storage", "hosts that lost their storage",
          select_running_hosts([](const Json& host) { return host.at("storage_ok") == false; }),
          "repair their storage network, or correct `storage` in qfenced.toml"),
      check_none("leases", "hosts that recently had less than a quarter of the lease left",
                 select_running_hosts([&](const Json& host) {
                   const Json& slack_ms = host.at("lease_slack_ms");
                   return slack_ms.is_number() && slack_ms < lease_ms / 4;
                 }),
                 "find the congested link, or raise lease_ms"),
      check_links(hosts)};
}

HostCheck check_forecast(const Json& forecast, const std::string& scope) {
  const Json& domain = forecast.at(scope);
  const std::string problem =
      fmt::format("VMs that would miss recovery_objective_ms={} after the loss of their {}",
                  forecast.at("objective_ms").dump(), scope);
  const Json& late_vms = domain.at("late_vms");
  if (late_vms.empty()) {
    return {"forecast", true,
            problem + (domain.at("verdict") == "met"
                           ? ": none"
                           : fmt::format(": unknown, since the boot or the storage of {} is "
                                         "unmeasured; a test failover measures it",
                                         domain.at("unconfirmed_vm_count").dump()))};
  }
  std::vector<std::string> names(domain.at("late_vm_count").get<std::size_t>());
  std::ranges::transform(late_vms, names.begin(), [](const Json& vm) { return vm.at("vm"); });
  const Json& first = late_vms.front();
  return {"forecast", false,
          fmt::format("{}: {}; VM {} would be ready after {} ms: {}", problem, format_names(names),
                      first.at("vm").get<std::string>(), first.at("predicted_ready_ms").dump(),
                      first.at("reason").get<std::string>()),
          fmt::format("`qfence plan --fail {}` shows each VM and the critical path; shorten that, "
                      "or raise recovery_objective_ms",
                      first.at("lost").get<std::string>())};
}

}  // namespace

std::vector<HostCheck> check_cluster(const Json& status, const Json& hosts) {
  std::vector<HostCheck> checks{check_quorum(status.at("quorum")), check_voter_count(hosts)};
  add_log_checks(status, checks);
  std::ranges::move(check_hosts(hosts, status.at("lease_ms")), std::back_inserter(checks));
  checks.push_back(check_none("definitions", "VMs that cannot be recovered safely",
                              status.value("problem_vms", std::vector<std::string>()),
                              "`qfence vm show NAME` names the problem and its resolution"));
  checks.push_back(check_none("services", "VMs that run but are not ready",
                              status.value("unready_vms", std::vector<std::string>()),
                              "`qfence vm explain NAME` tells why its check fails"));
  if (const Json blackout_ms = status.value("tolerated_blackout_ms", Json());
      !blackout_ms.is_null()) {
    const Json network_ms = status.value("tolerated_network_blackout_ms", blackout_ms);
    checks.push_back(
        {"blackout", true,
         fmt::format(
             "VMs run through a blackout of {} ms{}; a longer one {}", blackout_ms.dump(),
             network_ms == blackout_ms
                 ? ""
                 : fmt::format(", or of {} ms while they reach their storage", network_ms.dump()),
             status.at("on_lease_loss") == "pause"
                 ? "pauses them"
                 : "kills them all, so `qfence cluster set on_lease_loss=pause` is recommended")});
  }
  std::ranges::move(check_failover(status), std::back_inserter(checks));
  if (status.at("arming").at("disarmed") == true) {
    checks.push_back({"fencing", false, "the cluster is disarmed, so no VM is recovered",
                      "run `qfence cluster arm`"});
  }
  for (const std::string scope : {"host", "rack"}) {
    // Nothing but more racks lets a cluster survive the loss of its only rack.
    if (!status.at("headroom").is_null() && (scope == "host" || status.at("racks").size() > 1)) {
      checks.push_back(check_none(
          "headroom", scope + "s whose loss is not survivable",
          select_names(status.at("headroom").at(scope).at("shortfalls"),
                       [](const Json&) { return true; }),
          "`qfence plan --fail NAME` shows what is missing; add capacity or voters elsewhere"));
    }
    if (const Json forecast = status.value("forecast", Json());
        !forecast.is_null() && !forecast.at(scope).at("slowest_vm").is_null()) {
      checks.push_back(check_forecast(forecast, scope));
    }
  }
  return checks;
}

HostCheck check_key_rotation(const security_pb::KeyInventory& inventory) {
  if (decode_certificates(inventory.ca_pem()).size() > 1) {
    return {"keys", false, "the cluster still trusts its previous CA",
            "run `qfence cluster rotate-keys --ca` again, with every host up"};
  }
  std::vector<std::string> names;
  for (const auto& host : inventory.hosts()) {
    if (host.credentials().keys_size() > 1) {
      names.push_back(host.name());
    }
  }
  return check_none("keys", "hosts with an unfinished key rotation", names,
                    "run `qfence cluster rotate-keys` again");
}

}  // namespace qfence
