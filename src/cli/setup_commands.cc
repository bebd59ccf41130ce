// Commands that set up and check a cluster, its members and their keys.

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/invocation.h"
#include "cli/setup/backup_sources.h"
#include "cli/setup/doctor.h"
#include "cli/setup/epoch_floor_file.h"
#include "cli/setup/founding.h"
#include "cli/setup/host_directory.h"
#include "cli/setup/join.h"
#include "cli/setup/key_rotation.h"
#include "config/daemon_config.h"
#include "core/state/disks/restored_disks.h"
#include "core/state/migration/old_backups.h"
#include "core/state/restore.h"

namespace qfence::cli {
namespace {

Status write_cluster(const Invocation& invocation,
                     const std::optional<cluster_pb::Backup>& backup) {
  Result<ClusterDescription> description = load_cluster_description(invocation.get_string("FILE"));
  QFENCE_RETURN_IF_ERROR(description);
  const std::string directory = invocation.get_string("--output");
  std::vector<std::string> warnings;
  const WarningSink report_warning = [&](std::string_view warning) {
    print_notice("warning: " + warnings.emplace_back(warning));
  };
  const Result<ClusterState> state =
      create_cluster(std::move(*description), backup, directory, report_warning);
  QFENCE_RETURN_IF_ERROR(state);
  if (const Status status = backup ? write_epoch_floor(invocation.get_string("--backup"),
                                                       state->get_data().epoch_floor.get_value())
                                   : Status();
      !status) {
    report_warning("the epochs of a later restore depend on its clock: " + status.error().message);
  }
  invocation.print_result(
      {{"cluster_id", state->get_cluster_id()},
       {"host_count", state->get_hosts().size()},
       {"vm_count", state->get_vms().size()},
       {"warnings", warnings}},
      fmt::format("Created cluster {1} with {2} voters and {3} VMs.\n"
                  "From {0}/hosts/NAME, move qfenced.toml and keys into that host's /etc/qfence,\n"
                  "rename state to its /var/lib/qfence, and start qfenced.\n"
                  "The cluster starts once qfenced has run on every host.\n"
                  "Then run: qfence --config {0}/client.toml status\n",
                  directory, state->get_cluster_name(), state->get_hosts().size(),
                  state->get_vms().size()));
  return {};
}

Status initialize_cluster(Invocation& invocation) {
  return write_cluster(invocation, std::nullopt);
}

Status restore_cluster(Invocation& invocation) {
  if (!invocation.has_argument("--old-hosts-are-stopped")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the restored cluster cannot fence the old one, so a VM could run twice; "
                      "power off every old host, then pass --old-hosts-are-stopped");
  }
  Result<cluster_pb::Backup> backup = read_backup_file(invocation.get_string("--backup"));
  if (!backup) {
    return make_error(ErrorCode::kInvalidArgument, "--backup {}: {}",
                      invocation.get_string("--backup"), backup.error().message);
  }
  if (const std::vector<std::string> names = list_unclaimable_vms(*backup);
      !names.empty() && !invocation.has_argument("--old-state-is-erased")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the storage of {} cannot be claimed, so old hosts that regain power would "
                      "start a second copy; erase the state directory of every old host, then pass "
                      "--old-state-is-erased",
                      format_names(names));
  }
  for (const std::string& name : invocation.get_list("--disable")) {
    const auto spec = std::ranges::find(*backup->mutable_vms(), name, &cluster_pb::VmSpec::name);
    if (spec == backup->mutable_vms()->end()) {
      return make_error(ErrorCode::kInvalidArgument, "--disable: the backup has no VM {}", name);
    }
    spec->set_enabled(false);
  }
  if (!invocation.has_argument("--trust-backup-disks")) {
    if (const std::vector<std::string> names = disable_unverifiable_vms(*backup); !names.empty()) {
      print_notice(fmt::format(
          "warning: these VMs are restored as disabled, because their storage cannot show whether "
          "their disks changed after the backup: {}; check each with `qfence disk list` and run "
          "`qfence vm enable`, or restore with --trust-backup-disks",
          format_names(names, names.size())));
    }
  }
  if (!invocation.has_argument("--trust-backup-states")) {
    if (const std::vector<std::string> names = deactivate_unrecorded_vms(*backup); !names.empty()) {
      print_notice(
          "warning: no VM starts by itself, because a backup of 0.5.0 or earlier does not show "
          "which ones had failed or awaited their adoption; enable each that may run, or restore "
          "with --trust-backup-states");
    }
  }
  const Result<std::uint64_t> epoch_floor = read_epoch_floor(invocation.get_string("--backup"));
  QFENCE_RETURN_IF_ERROR(epoch_floor);
  backup->set_highest_epoch(std::max(backup->highest_epoch(), *epoch_floor));
  return write_cluster(invocation, *backup);
}

Status add_host(Invocation& invocation) {
  constexpr std::uint64_t kDefaultTimeToLiveS = 900;
  constexpr std::uint64_t kMaxTimeToLiveS = 86400;
  const Result<std::uint64_t> memory_mib = invocation.get_integer("--memory-mib", 0);
  QFENCE_RETURN_IF_ERROR(memory_mib);
  const Result<std::uint64_t> vcpus = invocation.get_integer("--vcpus", 0);
  QFENCE_RETURN_IF_ERROR(vcpus);
  const Result<std::uint64_t> ttl_s =
      invocation.get_integer("--ttl-s", kDefaultTimeToLiveS, kMaxTimeToLiveS);
  QFENCE_RETURN_IF_ERROR(ttl_s);
  const Result<ClientConfig> config = invocation.load_config();
  QFENCE_RETURN_IF_ERROR(config);

  cluster_pb::HostSpec host;
  host.set_name(invocation.get_string("NAME"));
  host.set_rack(invocation.get_string("--rack"));
  host.set_is_witness(invocation.has_argument("--witness"));
  for (const std::string& address : invocation.get_list("--address")) {
    host.add_addresses(address);
  }
  host.set_api_address(invocation.get_string("--api-address"));
  host.set_memory_mib(*memory_mib);
  host.set_vcpus(*vcpus);
  const Result<std::string> token = invite_host(*config, host, std::chrono::seconds(*ttl_s));
  QFENCE_RETURN_IF_ERROR(token);
  invocation.print_result({{"token", *token}, {"ttl_s", *ttl_s}},
                          fmt::format("Run this on {} within {} s:\n\nqfence host join {}\n",
                                      host.name(), *ttl_s, *token));
  return {};
}

Status join_host(Invocation& invocation) {
  std::string token = invocation.get_string("TOKEN");
  if (token == "-") {
    std::cin >> token;
  }
  const std::filesystem::path directory =
      invocation.has_argument("--directory")
          ? std::filesystem::path(invocation.get_string("--directory"))
          : std::filesystem::path(kDefaultDaemonConfigPath).parent_path();
  std::vector<std::string> settings = invocation.get_list("--set");
  for (const std::string key : {"listen", "storage"}) {
    if (invocation.has_argument("--" + key)) {
      settings.push_back(format_assignment(key, invocation.get_list("--" + key)));
    }
  }
  const Result<std::optional<Duration>> timeout = invocation.get_request_timeout();
  QFENCE_RETURN_IF_ERROR(timeout);
  const Result<std::string> name = join_cluster(token, directory, settings, *timeout);
  QFENCE_RETURN_IF_ERROR(name);
  const std::string config_path = directory / kDaemonConfigName;
  invocation.print_result(
      {{"host", *name}, {"config", config_path}},
      fmt::format("Host {} is a voter. Review {}, and start qfenced.\n", *name, config_path));
  return {};
}

Status rotate_keys(Invocation& invocation) {
  if (invocation.has_argument("--ca") && invocation.has_argument("HOST")) {
    return make_error(ErrorCode::kInvalidArgument, "--ca rotates every host's key; omit HOST");
  }
  const Result<ClientConfig> config = invocation.load_config();
  QFENCE_RETURN_IF_ERROR(config);
  const Result<RotationResult> result =
      invocation.has_argument("--ca")
          ? replace_authority(*config, print_notice)
          : rotate_host_keys(*config, invocation.get_list("HOST"), print_notice);
  QFENCE_RETURN_IF_ERROR(result);
  if (!result->failures.empty()) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "rotated the keys of {} hosts; the old keys of these may still work, so run "
                      "the command again:\n{}",
                      result->rotated_hosts.size(), fmt::join(result->failures, "\n"));
  }
  invocation.print_result(
      {{"rotated_hosts", result->rotated_hosts}},
      fmt::format("Rotated the keys of {} hosts.\n", result->rotated_hosts.size()));
  return {};
}

Status run_doctor(Invocation& invocation) {
  std::optional<std::filesystem::path> daemon_config;
  if (invocation.has_argument("--daemon-config")) {
    daemon_config = invocation.get_string("--daemon-config");
  } else if (std::error_code error;
             std::filesystem::exists(kDefaultDaemonConfigPath, error) || error) {
    daemon_config = kDefaultDaemonConfigPath;
  }
  Json checks = Json::array();
  std::string text;
  for (const HostCheck& check : run_doctor_checks(invocation.get_client(), daemon_config)) {
    checks.push_back({{"subject", check.subject},
                      {"passed", check.has_passed},
                      {"finding", check.finding},
                      {"remedy", check.resolution}});
    text +=
        fmt::format("{:6}{}: {}\n", check.has_passed ? "ok" : "FAIL", check.subject, check.finding);
    if (!check.has_passed) {
      text += fmt::format("      fix: {}\n", check.resolution);
      invocation.record_negative_result();
    }
  }
  invocation.print_result({{"checks", checks}}, text);
  return {};
}

}  // namespace

std::vector<Command> get_setup_commands() {
  const Parameter description{"FILE", Arity::kRequired, "The cluster description, in TOML"};
  const Parameter output{"--output", Arity::kRequired, "A new or empty directory"};
  return {
      {"cluster",
       "init",
       "Write the keys, configuration and state of a new cluster",
       {description, output},
       initialize_cluster},
      {"cluster",
       "restore",
       "Like init, with the VMs, rules and settings of a backup",
       {description,
        output,
        {"--backup", Arity::kRequired, "The output of `cluster backup`"},
        {"--disable", Arity::kZeroOrMore, "Do not start these VMs, whose disks may have changed"},
        {"--trust-backup-states", Arity::kFlag,
         "Start the HA VMs of a backup of 0.5.0 or earlier: none had failed or awaited adoption"},
        {"--trust-backup-disks", Arity::kFlag,
         "Also start the VMs whose storage cannot show that their disks are current"},
        {"--old-hosts-are-stopped", Arity::kFlag, "Confirm that no host of the old cluster runs"},
        {"--old-state-is-erased", Arity::kFlag,
         "Confirm that the old hosts have no state directory; needed for disks outside "
         "datastores"}},
       restore_cluster},
      {"cluster",
       "rotate-keys",
       "Replace hosts' keys while the cluster runs",
       {{"HOST", Arity::kZeroOrMore, "Default: every host"},
        {"--ca", Arity::kFlag, "Also replace the CA"}},
       rotate_keys},
      {"host",
       "add",
       "Invite a host, and print the command with which it joins",
       {{"NAME", Arity::kRequired, "The new host's name"},
        {"--address", Arity::kOneOrMore, "The IP:PORT of each link"},
        {"--api-address", Arity::kRequired, "The IP:PORT of its HTTP API"},
        {"--rack", Arity::kOptional, "Required, except for a witness"},
        {"--witness", Arity::kFlag, "The host votes, and runs no VM"},
        {"--memory-mib", Arity::kOptional, "Memory for VMs; default: detected"},
        {"--vcpus", Arity::kOptional, "vCPUs for VMs; default: detected"},
        {"--ttl-s", Arity::kOptional, "Lifetime of the token; default 900"}},
       add_host},
      {"host",
       "join",
       "Make this machine a voter, and write its keys and configuration",
       {{"TOKEN", Arity::kRequired, "The token of `host add`, or - to read standard input"},
        {"--directory", Arity::kOptional, "Default: /etc/qfence"},
        {"--listen", Arity::kZeroOrMore,
         "The local IP:PORT of each link, if it is not the advertised one"},
        {"--storage", Arity::kZeroOrMore, "The IP:PORT of each block service shard"},
        {.name = "--set",
         .arity = Arity::kZeroOrMore,
         .help = "Another key of qfenced.toml, as KEY=TOML_VALUE",
         .splits_at_commas = false}},
       join_host},
      {"",
       "doctor",
       "Check this host and the cluster, and say how to fix each finding",
       {{"--daemon-config", Arity::kOptional, "Default: /etc/qfence/qfenced.toml, if it exists"}},
       run_doctor},
  };
}

}  // namespace qfence::cli
