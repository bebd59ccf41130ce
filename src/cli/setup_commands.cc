// Commands that create or change keys and membership.

#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/invocation.h"
#include "cluster/founding.h"
#include "setup/founding.h"
#include "system/files.h"

namespace qfence::cli {
namespace {

Status write_cluster(const Invocation& invocation, const std::optional<cluster_pb::Backup>& backup) {
  Result<ClusterDescription> description = load_cluster_description(invocation.get_string("FILE"));
  QFENCE_RETURN_IF_ERROR(description);
  const std::string directory = invocation.get_string("--output");
  const Result<ClusterState> state = create_cluster(std::move(*description), backup, directory);
  QFENCE_RETURN_IF_ERROR(state);
  invocation.print_result(
      {{"cluster_id", state->get_cluster_id()},
       {"host_count", state->get_hosts().size()},
       {"vm_count", state->get_vms().size()}},
      fmt::format("Created cluster {1} with {2} voters and {3} VMs.\n"
                  "Move the content of {0}/hosts/NAME to /etc/qfence on each host, and start "
                  "qfenced.\nThen run: qfence --config {0}/client.toml status\n",
                  directory, state->get_cluster_name(), state->get_hosts().size(),
                  state->get_vms().size()));
  return {};
}

Status initialize_cluster(Invocation& invocation) { return write_cluster(invocation, std::nullopt); }

Status restore_cluster(Invocation& invocation) {
  constexpr std::size_t kMaxBackupBytes = std::size_t{1} << 30;
  if (!invocation.has_argument("--old-hosts-are-stopped")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the restored cluster cannot fence the old one, so a VM could run twice; "
                      "power off every old host, then pass --old-hosts-are-stopped");
  }
  const Result<cluster_pb::Backup> backup =
      read_file(invocation.get_string("--backup"), kMaxBackupBytes).and_then(decode_backup);
  QFENCE_RETURN_IF_ERROR(backup);
  return write_cluster(invocation, *backup);
}

}  // namespace

std::vector<Command> get_setup_commands() {
  const Parameter description{"FILE", Arity::kRequired, "The cluster description, in TOML"};
  const Parameter output{"--output", Arity::kRequired, "A new or empty directory"};
  return {
      {"cluster", "init", "Write the keys, configuration and state of a new cluster",
       {description, output}, initialize_cluster},
      {"cluster", "restore", "Like init, with the VMs, rules and settings of a backup",
       {description, output, {"--backup", Arity::kRequired, "The output of `cluster backup`"},
        {"--old-hosts-are-stopped", Arity::kFlag, "Confirm that no host of the old cluster runs"}},
       restore_cluster},
  };
}

}  // namespace qfence::cli
