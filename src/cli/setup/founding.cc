#include "cli/setup/founding.h"

#include <future>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/threads.h"
#include "cli/setup/host_directory.h"
#include "config/daemon_config.h"
#include "core/log/state_configuration.h"
#include "core/state/founding.h"
#include "core/state/restore.h"
#include "core/state/service_links.h"
#include "core/state/validation.h"
#include "daemon/raft_store/state_store.h"
#include "security/key_directory.h"
#include "security/member_list.h"
#include "security/tokens.h"

namespace qfence {
namespace {

struct Secrets {
  CertificateAuthority authority = CertificateAuthority::generate_authority();
  std::string admin_token = generate_token();
  std::vector<HostKey> host_keys;
};

// Adds the public counterpart of each secret to `founding`.
Result<Secrets> generate_secrets(cluster_pb::Founding& founding) {
  Secrets secrets;
  founding.set_cluster_id(
      fmt::format("{:016x}{:016x}", generate_random_id(), generate_random_id()));
  founding.set_cluster_credentials(secrets.authority.get_certificate_pem());
  cluster_pb::ApiToken& token = *founding.add_api_tokens();
  token.set_name("admin");
  token.set_role(cluster_pb::ApiToken::ADMIN);
  token.set_secret_hash(hash_token(secrets.admin_token));
  for (cluster_pb::HostSpec& host : *founding.mutable_hosts()) {
    Result<HostKey> key = generate_host_key(secrets.authority, host.name(), host.api_address());
    QFENCE_RETURN_IF_ERROR(key);
    host.set_credentials(key->make_credentials().SerializeAsString());
    secrets.host_keys.push_back(std::move(*key));
  }
  return secrets;
}

StoredState make_stored_state(const ClusterState& state) {
  return make_founding_state(make_configuration(state), state.encode_snapshot(),
                             state.get_revision());
}

Status write_client_files(const std::filesystem::path& directory,
                          const cluster_pb::Founding& founding, const Secrets& secrets) {
  std::vector<std::string> endpoints;
  for (const cluster_pb::HostSpec& host : founding.hosts()) {
    endpoints.push_back(host.api_address());
  }
  QFENCE_RETURN_IF_ERROR(
      write_file_atomically(directory / "ca.key", secrets.authority.encode_key_file()));
  QFENCE_RETURN_IF_ERROR(
      write_file_atomically(directory / "admin.token", secrets.admin_token + "\n"));
  QFENCE_RETURN_IF_ERROR(
      write_file_atomically(directory / "ca.pem", secrets.authority.get_certificate_pem(), 0644));
  return write_file_atomically(directory / "client.toml",
                               format_assignment("endpoints", endpoints) +
                                   "\nca_file = \"ca.pem\""
                                   "\ntoken_file = \"admin.token\""
                                   "\nca_key_file = \"ca.key\"\n",
                               0644);
}

// Concurrent writers share the file system's journal commits.
Status write_host_files(const std::filesystem::path& directory,
                        const ClusterDescription& description, const Secrets& secrets,
                        const ClusterState& state) {
  constexpr int kWriterCount = 16;
  const security_pb::MemberList members = make_member_list(state);
  const StoredState stored = make_stored_state(state);
  const auto write_hosts = [&](int first_index) -> Status {
    for (int index = first_index; index < members.members_size(); index += kWriterCount) {
      const security_pb::Member& member = members.members(index);
      const std::filesystem::path host_directory = directory / "hosts" / member.name();
      QFENCE_RETURN_IF_ERROR(write_host_directory(host_directory, description.daemon_configs[index],
                                                  members, secrets.host_keys[index]));
      QFENCE_RETURN_IF_ERROR(
          StateStore::initialize_directory(host_directory / kFoundingStateName,
                                           {members.cluster_id(), HostId(member.host())}, stored));
    }
    return {};
  };
  std::array<std::future<Status>, kWriterCount> writers;
  for (int index = 0; index < kWriterCount; ++index) {
    writers[index] = run_async("host-writer", std::bind_front(write_hosts, index));
  }
  for (std::future<Status>& writer : writers) {
    QFENCE_RETURN_IF_ERROR(writer.get());
  }
  return {};
}

// Either guess would be harmful: VMs without a network, or VMs that restart for no reason.
Status check_service_links(const cluster_pb::Founding& founding) {
  int link_count = 0;
  for (const cluster_pb::HostSpec& host : founding.hosts()) {
    link_count = std::max(link_count, host.addresses_size());
  }
  if (link_count > 1 && founding.settings().service_links().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the hosts have {} links, so [settings] needs service_links: the indexes "
                      "into `addresses` of the links that fail together with the VMs' network, "
                      "such as [0]; with every index, the loss of a link moves no VM",
                      link_count);
  }
  return validate_service_links(founding.settings(), link_count);
}

}  // namespace

Result<ClusterState> create_cluster(ClusterDescription description,
                                    const std::optional<cluster_pb::Backup>& backup,
                                    const std::filesystem::path& output_directory,
                                    const WarningSink& report_warning) {
  std::error_code error;
  if (std::filesystem::exists(output_directory, error) &&
      !std::filesystem::is_empty(output_directory, error)) {
    return make_error(ErrorCode::kInvalidArgument, "the output directory {} is not empty",
                      output_directory.string());
  }
  if (!backup) {
    QFENCE_RETURN_IF_ERROR(check_service_links(description.founding));
    // An upgraded or restored cluster keeps its own value, which may be 0.
    if (cluster_pb::Settings& settings = *description.founding.mutable_settings();
        !settings.has_failover_delay_ms()) {
      settings.set_failover_delay_ms(kRecommendedFailoverDelayMs);
    }
  }
  const Result<Secrets> secrets = generate_secrets(description.founding);
  QFENCE_RETURN_IF_ERROR(secrets);
  const std::int64_t wall_time_ms = to_milliseconds(read_clock(CLOCK_REALTIME));
  Result<ClusterState> state =
      backup ? make_restored_state(description.founding, *backup, wall_time_ms, report_warning)
             : make_founding_state(description.founding, wall_time_ms);
  QFENCE_RETURN_IF_ERROR(state);
  QFENCE_RETURN_IF_ERROR(create_private_directory(output_directory));
  const Status status =
      write_host_files(output_directory, description, *secrets, *state).and_then([&] {
        return write_client_files(output_directory, description.founding, *secrets);
      });
  if (!status) {
    for (const auto& entry : std::filesystem::directory_iterator(output_directory, error)) {
      std::filesystem::remove_all(entry, error);
    }
    return tl::unexpected(status.error());
  }
  return state;
}

}  // namespace qfence
