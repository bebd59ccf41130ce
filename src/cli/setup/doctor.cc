#include "cli/setup/doctor.h"

#include <nlohmann/json.hpp>

#include "cli/setup/cluster_checks.h"
#include "cli/setup/credential_client.h"
#include "cli/setup/datastore_checks.h"
#include "config/configured_keyring.h"
#include "core/lease/timers.h"

namespace qfence {
namespace {

// What the checks of a host need to know about its cluster.
struct ClusterFacts {
  Duration lease = kDefaultLease;
  std::vector<std::string> vm_names;
  security_pb::KeyInventory keys;  // Empty without a quorum.
  std::vector<HostCheck> checks;
  bool has_datastores = false;
  bool pauses_on_lease_loss = true;
};

// These pass: check_cluster() fails for a VM that no other host can start.
void add_readiness_checks(const Json& vms, std::vector<HostCheck>& checks) {
  constexpr std::size_t kMaxListedVmCount = 10;
  std::size_t restricted_count = 0;
  for (const Json& vm : vms) {
    if (!vm.at("obstacles").empty() && ++restricted_count <= kMaxListedVmCount) {
      checks.push_back(
          {"readiness", true,
           fmt::format("VM {} can start on {} hosts; {}", vm.at("name").get<std::string>(),
                       vm.at("host_count").dump(), vm.at("obstacles").front().get<std::string>())});
    }
  }
  if (restricted_count > kMaxListedVmCount) {
    checks.push_back(
        {"readiness", true,
         fmt::format("{} VMs cannot start on, or migrate to, every host; run `qfence vm check`",
                     restricted_count)});
  }
}

Result<ClusterFacts> inspect_cluster(bool is_on_host, ApiClient* client) {
  const Result<Json> status = client->fetch_freshest_status();
  QFENCE_RETURN_IF_ERROR(status);
  const Result<Json> hosts = client->fetch_json({.target = "/v1/hosts?stale=true"});
  QFENCE_RETURN_IF_ERROR(hosts);
  const Result<Json> vms = client->fetch_json({.target = "/v1/vms?stale=true"});
  QFENCE_RETURN_IF_ERROR(vms);
  ClusterFacts facts{.lease = from_milliseconds(status->at("lease_ms").get<std::int64_t>()),
                     .checks = check_cluster(*status, hosts->at("hosts"))};
  facts.pauses_on_lease_loss = status->value("on_lease_loss", "kill") == "pause";
  for (const Json& vm : vms->at("vms")) {
    facts.vm_names.push_back(vm.at("name"));
  }
  if (status->contains("datastores")) {
    const Result<Json> datastores = client->fetch_json({.target = "/v1/datastores?stale=true"});
    QFENCE_RETURN_IF_ERROR(datastores);
    std::ranges::move(check_datastores(*datastores, facts.lease), std::back_inserter(facts.checks));
    if (is_on_host) {
      std::ranges::move(check_ceph_timeouts(*datastores), std::back_inserter(facts.checks));
    }
    const Result<Json> readiness = client->fetch_json({.target = "/v1/readiness?stale=true"});
    QFENCE_RETURN_IF_ERROR(readiness);
    add_readiness_checks(readiness->at("vms"), facts.checks);
    for (const Json& blocker : readiness->at("migration_obstacles")) {
      facts.checks.push_back({"migration path", false, blocker,
                              "check libvirtd's listener and certificates, and the firewall"});
    }
    facts.has_datastores = !datastores->at("datastores").empty();
  }
  // The keys need a leader. check_cluster() has reported a cold start that elects none.
  if (const Json& quorum = status->at("quorum");
      quorum.at("has_quorum") == true && quorum.at("cold_start").is_null()) {
    const Result<security_pb::KeyInventory> inventory = fetch_key_inventory(*client);
    if (!inventory && is_transient_error(inventory.error())) {
      facts.checks.push_back({"quorum", false, inventory.error().message,
                              "run `qfence status`, and resolve its warnings"});
      return facts;
    }
    QFENCE_RETURN_IF_ERROR(inventory);
    facts.checks.push_back(check_key_rotation(*inventory));
    facts.keys = *inventory;
  }
  return facts;
}

HostCheck check_keys(const DaemonConfig& config, const security_pb::KeyInventory& inventory) {
  using std::filesystem::perms;
  const Result<KeyringPointer> keyring = load_configured_keyring(config);
  if (!keyring) {
    return {"keys", false, keyring.error().message,
            "run as the user of qfenced; if the keys are lost, remove the host and add it again"};
  }
  const std::string directory = config.keys_directory;
  if ((std::filesystem::status(directory).permissions() & (perms::group_all | perms::others_all)) !=
      perms::none) {
    return {"keys", false, "other users have access to " + directory,
            "run `chmod -R go= " + directory + "`"};
  }
  const std::string& name = (*keyring)->get_own_member().name();
  const auto entry =
      std::ranges::find(inventory.hosts(), name, &security_pb::KeyInventory::Entry::name);
  if (entry != inventory.hosts().end() &&
      std::ranges::none_of((*keyring)->get_own_keys(), [&](const HostKey& key) {
        return is_key_current(entry->credentials(), key.id);
      })) {
    return {"keys", false, fmt::format("the key of {} in {} is revoked", name, directory),
            "restore a keys directory from after the last rotation, or remove the host and add it "
            "again"};
  }
  return {"keys", true, "this host has the private key of " + name};
}

HostCheck check_state_directory(const std::filesystem::path& directory) {
  constexpr std::uintmax_t kMinimumFreeMib = 256;
  std::error_code error;
  const std::uintmax_t free_mib = std::filesystem::space(directory, error).available >> 20U;
  if (error) {
    return {"state", false, fmt::format("{}: {}", directory.string(), error.message()),
            "correct state_directory, or start qfenced, which creates it and recovers from peers"};
  }
  const bool has_passed = free_mib >= kMinimumFreeMib;
  return {"state", has_passed, fmt::format("{} has {} MiB free", directory.string(), free_mib),
          has_passed ? "" : fmt::format("free at least {} MiB", kMinimumFreeMib)};
}

std::vector<HostCheck> check_local_host(const std::filesystem::path& config_path,
                                        const ClusterFacts& facts) {
  const Result<DaemonConfig> config = load_daemon_config(config_path);
  if (!config) {
    return {{"configuration", false, config.error().message, "correct " + config_path.string()}};
  }
  std::vector<HostCheck> checks{check_keys(*config, facts.keys),
                                check_state_directory(config->state_directory)};
  if (std::optional<HostRuntimeOptions> options = config->runtime) {
    options->host_name = "doctor";
    std::ranges::move(run_host_checks(*options, facts.lease,
                                      derive_lease_timers(facts.lease).stop_budget, facts.vm_names),
                      std::back_inserter(checks));
    if (!facts.pauses_on_lease_loss) {
      std::erase_if(checks,
                    [](const HostCheck& check) { return check.subject == "storage-filter"; });
    }
    if (facts.has_datastores && options->storage_addresses.empty() &&
        options->storage_probe_paths.empty()) {
      std::erase_if(checks, [](const HostCheck& check) { return check.subject == "storage"; });
    }
  }
  return checks;
}

}  // namespace

std::vector<HostCheck> run_doctor_checks(
    const Result<ApiClient*>& client,
    const std::optional<std::filesystem::path>& daemon_config_path) {
  Result<ClusterFacts> facts =
      client.and_then(std::bind_front(inspect_cluster, daemon_config_path.has_value()));
  if (!facts) {
    facts = ClusterFacts{.checks = {{"cluster", false, facts.error().message,
                                     "start qfenced, and check the client configuration"}}};
  }
  if (daemon_config_path) {
    std::ranges::move(check_local_host(*daemon_config_path, *facts),
                      std::back_inserter(facts->checks));
  }
  return facts->checks;
}

}  // namespace qfence
