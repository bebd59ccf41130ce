// Commands that take and inspect backups.

#include <nlohmann/json.hpp>

#include "base/os/files.h"
#include "cli/command_table.h"
#include "cli/requests.h"
#include "cli/setup/backup_sources.h"
#include "cli/text_format.h"
#include "config/daemon_config.h"
#include "core/state/backup.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

Json summarize_backup(const cluster_pb::Backup& backup) {
  return {{"cluster_name", backup.cluster_name()}, {"cluster_id", backup.cluster_id()},
          {"revision", backup.revision()},         {"wall_time_ms", backup.wall_time_ms()},
          {"host_count", backup.hosts_size()},     {"vm_count", backup.vms_size()},
          {"rule_count", backup.rules_size()},     {"datastore_count", backup.datastores_size()}};
}

std::string describe_backup(const cluster_pb::Backup& backup) {
  return fmt::format("cluster {} at revision {} of {}: {}, {}, {}, {}\n",
                     format_value(backup.cluster_name()), backup.revision(),
                     format_time(backup.wall_time_ms()), format_count(backup.hosts_size(), "host"),
                     format_count(backup.vms_size(), "VM"),
                     format_count(backup.rules_size(), "rule"),
                     format_count(backup.datastores_size(), "datastore"));
}

Status save_backup(const Invocation& invocation, std::string_view bytes,
                   const cluster_pb::Backup& backup, Json result, std::string_view details) {
  const std::string path = invocation.get_string("FILE");
  QFENCE_RETURN_IF_ERROR(write_output_file(path, bytes));
  result.update({{"file", path}, {"byte_count", bytes.size()}});
  result.update(summarize_backup(backup));
  invocation.print_result(result, fmt::format("wrote {} bytes to {}\n{}{}", bytes.size(), path,
                                              describe_backup(backup), details));
  return {};
}

std::string_view describe_completeness(const NewestBackup& newest) {
  if (newest.has_majority(newest.verified_hosts)) {
    return "No acknowledged change is missing.";
  }
  return newest.has_majority(newest.answering_hosts)
             ? "Acknowledged changes may be missing if a host has restarted with an older copy of "
               "its state directory."
             : "That is no majority, so acknowledged changes after this revision may be missing.";
}

// The hosts that still answer may be behind the backup that `path` already holds.
Status protect_newer_backup(const std::string& path, const cluster_pb::Backup& backup) {
  std::error_code error;
  const cluster_pb::Backup existing = std::filesystem::is_regular_file(path, error)
                                          ? read_backup_file(path).value_or(cluster_pb::Backup())
                                          : cluster_pb::Backup();
  if (existing.cluster_id() != backup.cluster_id() || existing.revision() <= backup.revision()) {
    return {};
  }
  // The later entries of a host's log may never have been committed.
  if (const std::string kept_path = fmt::format("{}.{}", path, existing.revision());
      existing.has_source() &&
      std::filesystem::copy_file(path, kept_path, std::filesystem::copy_options::overwrite_existing,
                                 error)) {
    print_notice(fmt::format("warning: {} had a later revision, which is now {}", path, kept_path));
    return synchronize_path(kept_path);
  }
  return make_error(ErrorCode::kConflict,
                    "{} has revision {}, and the hosts that answer have only revision {}; restore "
                    "that file, or specify another",
                    path, existing.revision(), backup.revision());
}

Status back_up_newest_state(const Invocation& invocation) {
  const Result<NewestBackup> newest =
      invocation.load_config().and_then([&](const ClientConfig& config) {
        return fetch_newest_backup(config, !invocation.has_argument("--endpoint"));
      });
  QFENCE_RETURN_IF_ERROR(newest);
  QFENCE_RETURN_IF_ERROR(protect_newer_backup(invocation.get_string("FILE"), newest->backup));
  return save_backup(invocation, newest->bytes, newest->backup,
                     {{"answering_hosts", newest->answering_hosts},
                      {"may_lack_changes", !newest->has_majority(newest->verified_hosts)}},
                     fmt::format("{} of {} hosts answered. {}\n", newest->answering_hosts.size(),
                                 newest->backup.hosts_size(), describe_completeness(*newest)));
}

Status back_up_cluster(Invocation& invocation) {
  if (invocation.has_argument("--stale")) {
    return back_up_newest_state(invocation);
  }
  const Result<ApiClient*> client = invocation.get_client();
  QFENCE_RETURN_IF_ERROR(client);
  const Result<std::string> bytes = (*client)->fetch_bytes({.target = "/v1/backup"});
  QFENCE_RETURN_IF_ERROR(bytes);
  const Result<cluster_pb::Backup> backup = decode_backup(*bytes);
  QFENCE_RETURN_IF_ERROR(backup);
  return save_backup(invocation, *bytes, *backup, {{"may_lack_changes", false}}, "");
}

// Omits [settings], which a restore takes from the backup.
std::string derive_cluster_description(const cluster_pb::Backup& backup) {
  std::string text = fmt::format(
      "# A backup holds no qfenced.toml: add its keys under [daemon]. Delete the hosts that are "
      "lost.\n{}\n",
      format_assignment("name", backup.cluster_name()));
  for (const cluster_pb::HostSpec& host : backup.hosts()) {
    const std::vector<std::string> addresses(host.addresses().begin(), host.addresses().end());
    text +=
        fmt::format("\n[[hosts]]\n{}\n{}\n{}\n{}\n", format_assignment("name", host.name()),
                    host.is_witness() ? "witness = true" : format_assignment("rack", host.rack()),
                    format_assignment("addresses", addresses),
                    format_assignment("api_address", host.api_address()));
    if (const std::vector labels(host.labels().begin(), host.labels().end()); !labels.empty()) {
      text += format_assignment("labels", labels) + "\n";
    }
    text += host.memory_mib() == 0 ? "" : fmt::format("memory_mib = {}\n", host.memory_mib());
    text += host.vcpus() == 0 ? "" : fmt::format("vcpus = {}\n", host.vcpus());
  }
  return text;
}

Status show_backup(Invocation& invocation) {
  const std::string path = invocation.get_string("FILE");
  const Result<cluster_pb::Backup> backup = read_backup_file(path);
  if (!backup) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path, backup.error().message);
  }
  const std::string description = derive_cluster_description(*backup);
  Json result = summarize_backup(*backup);
  result["settings"] = convert_to_json(backup->settings());
  result["racks"] = Json::array();
  for (const cluster_pb::RackSettings& rack : backup->racks()) {
    result["racks"].push_back(convert_to_json(rack));
  }
  result["cluster_toml"] = description;
  invocation.print_result(result, invocation.has_argument("--cluster-toml")
                                      ? description
                                      : "valid backup of " + describe_backup(*backup));
  return {};
}

}  // namespace

std::vector<Command> get_backup_commands() {
  return {
      {"cluster", "backup", "Save the cluster's hosts, VMs, rules and settings",
       make_read_parameters({{"FILE", Arity::kRequired, "The file to write"}}), back_up_cluster},
      {"backup",
       "show",
       "Verify a backup and summarize it; needs no cluster",
       {{"FILE", Arity::kRequired, "The output of `cluster backup`"},
        {"--cluster-toml", Arity::kFlag, "Print a cluster description for `cluster restore`"}},
       show_backup}};
}

}  // namespace qfence::cli
