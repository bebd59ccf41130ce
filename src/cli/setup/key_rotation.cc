#include "cli/setup/key_rotation.h"

#include <fcntl.h>
#include <sys/file.h>

#include <map>

#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "cli/setup/credential_client.h"

namespace qfence {
namespace {

using HostEntry = security_pb::KeyInventory::Entry;
using RotationStep = std::function<Status(ApiClient&, const HostEntry&)>;
using GenerationsByHost = std::map<std::string, std::uint32_t>;

constexpr Duration kHostTimeout = 15s;
constexpr Duration kReportInterval = 2s;

Status install_new_key(const CertificateAuthority& authority, GenerationsByHost& generations,
                       ApiClient& client, const HostEntry& host) {
  const Result<security_pb::PreparedKey> key =
      client.fetch_bytes({"POST", "/v1/keys/prepare"})
          .and_then(decode_message_json<security_pb::PreparedKey>);
  QFENCE_RETURN_IF_ERROR(key);
  const Result<std::string> chain =
      authority.issue_certificate({.key_id = {host.credentials().identity(), key->generation()},
                                   .host_name = host.name(),
                                   .api_address = host.api_address(),
                                   .public_key_pem = key->public_key_pem()});
  QFENCE_RETURN_IF_ERROR(chain);
  security_pb::PemDocument certificate;
  certificate.set_pem(*chain);
  QFENCE_RETURN_IF_ERROR(post_message(client, "/v1/keys/install", certificate));
  generations[host.name()] = key->generation();
  return {};
}

RotationStep make_request_step(const char* method, const char* target) {
  return [method, target](ApiClient& client, const HostEntry&) -> Status {
    QFENCE_RETURN_IF_ERROR(client.fetch_bytes({method, target}));
    return {};
  };
}

// Every host accepts a key before its owner uses it, and stops using it before it is revoked.
std::vector<std::pair<const char*, RotationStep>> make_rotation_steps(
    const CertificateAuthority& authority, GenerationsByHost& generations) {
  const RotationStep catch_up = make_request_step("GET", "/v1/settings");
  return {
      {"install the new keys", std::bind_front(install_new_key, authority, std::ref(generations))},
      {"replicate the new keys", catch_up},
      {"activate the new keys", make_request_step("POST", "/v1/keys/activate")},
      {"verify each host's quorum", catch_up},
      {"revoke the old keys", make_request_step("POST", "/v1/keys/retire")}};
}

// `generations` receives the generation of each key that `authority` has certified.
RotationResult rotate_hosts(ClientConfig config, const CertificateAuthority& authority,
                            std::vector<HostEntry> hosts, GenerationsByHost& generations,
                            const RotationReporter& report_progress) {
  const auto steps = make_rotation_steps(authority, generations);
  ApiClient cluster_client(config);
  RotationResult result;
  for (std::size_t step_index = 0; step_index < steps.size(); ++step_index) {
    MonotonicTime next_report_time = read_monotonic_time();
    std::size_t host_number = 0;
    std::erase_if(hosts, [&](const HostEntry& host) {
      const auto& [description, run_step] = steps[step_index];
      ++host_number;
      if (const MonotonicTime now = read_monotonic_time(); now >= next_report_time) {
        next_report_time = now + kReportInterval;
        report_progress(fmt::format("step {} of {}, {}: host {} of {}", step_index + 1,
                                    steps.size(), description, host_number, hosts.size()));
      }
      config.endpoints = {host.api_address()};
      ApiClient client(config, kHostTimeout);
      const Status status = host.is_unreachable() ? make_error(ErrorCode::kNoQuorum, "it is silent")
                                                  : run_step(client, host);
      if (!status) {
        result.failures.push_back(fmt::format("{}: {}", host.name(), status.error().message));
        // For `doctor`. It is refused if the host already has two keys.
        std::ignore = cluster_client.fetch_bytes({"POST", "/v1/keys/postpone/" + host.name()});
      }
      return !status;
    });
  }
  std::ranges::transform(hosts, std::back_inserter(result.rotated_hosts), &HostEntry::name);
  return result;
}

// A concurrent rotation can revoke the new key, or replace it by a later one, whose CA is unknown.
void verify_rotated_keys(const security_pb::KeyInventory& inventory,
                         const GenerationsByHost& generations, bool accepts_later_keys,
                         RotationResult& result) {
  for (const HostEntry& host : inventory.hosts()) {
    const auto is_expected = [&](const security_pb::PublicKey& key) {
      const std::uint32_t generation = generations.at(host.name());
      return accepts_later_keys ? key.generation() >= generation : key.generation() == generation;
    };
    if (std::ranges::count(result.rotated_hosts, host.name()) > 0 &&
        !std::ranges::all_of(host.credentials().keys(), is_expected)) {
      std::erase(result.rotated_hosts, host.name());
      result.failures.push_back(host.name() + ": a concurrent rotation has changed its key");
    }
  }
}

// Two replacements of the CA would overwrite each other's successor file.
Result<FileDescriptor> lock_authority_directory(const std::filesystem::path& key_file) {
  const std::filesystem::path directory = key_file.has_parent_path() ? key_file.parent_path() : ".";
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return make_error(ErrorCode::kConflict, "another command is replacing the CA in {}",
                      directory.string());
  }
  return lock;
}

// Precondition: the last response of `client` is the key inventory that ca_pem is based on.
Status set_trusted_authorities(ApiClient& client, const std::string& ca_pem) {
  security_pb::PemDocument document;
  document.set_pem(ca_pem);
  QFENCE_RETURN_IF_ERROR(
      client.fetch_bytes({"POST", "/v1/keys/trust", encode_message_json(document),
                          generate_idempotency_key(), client.get_entity_tag()}));
  return {};
}

// The new CA's key is durable before any host trusts it.
Result<CertificateAuthority> load_or_generate_successor(const CertificateAuthority& authority,
                                                        const std::filesystem::path& key_file) {
  // A rotation that another machine has finished leaves the successor of an earlier CA here.
  if (std::error_code error; std::filesystem::exists(key_file, error)) {
    Result<CertificateAuthority> successor = load_authority(key_file);
    if (!successor || successor->is_successor_of(authority)) {
      return successor;
    }
  }
  QFENCE_RETURN_IF_ERROR(
      write_file_atomically(key_file, authority.generate_successor().encode_key_file()));
  return load_authority(key_file);
}

}  // namespace

Result<RotationResult> rotate_host_keys(const ClientConfig& config,
                                        const std::vector<std::string>& host_names,
                                        const RotationReporter& report_progress) {
  const Result<CertificateAuthority> authority = load_authority(config.ca_key_file);
  QFENCE_RETURN_IF_ERROR(authority);
  ApiClient client(config);
  const Result<security_pb::KeyInventory> inventory = fetch_key_inventory(client);
  QFENCE_RETURN_IF_ERROR(inventory);
  QFENCE_RETURN_IF_ERROR(check_authority(*authority, *inventory));
  std::vector<HostEntry> hosts(inventory->hosts().begin(), inventory->hosts().end());
  for (const std::string& name : host_names) {
    if (std::ranges::count(hosts, name, &HostEntry::name) == 0) {
      return make_error(ErrorCode::kNotFound, "host {} does not exist", name);
    }
  }
  std::erase_if(hosts, [&](const HostEntry& host) {
    return !host_names.empty() && std::ranges::count(host_names, host.name()) == 0;
  });
  GenerationsByHost generations;
  RotationResult result =
      rotate_hosts(config, *authority, std::move(hosts), generations, report_progress);
  if (const Result<security_pb::KeyInventory> keys = fetch_key_inventory(client)) {
    verify_rotated_keys(*keys, generations, /*accepts_later_keys=*/true, result);
  } else {
    result.failures.push_back("every host: " + keys.error().message);
  }
  return result;
}

Result<RotationResult> replace_authority(const ClientConfig& config,
                                         const RotationReporter& report_progress) {
  const Result<FileDescriptor> lock = lock_authority_directory(config.ca_key_file);
  QFENCE_RETURN_IF_ERROR(lock);
  const Result<CertificateAuthority> authority = load_authority(config.ca_key_file);
  QFENCE_RETURN_IF_ERROR(authority);
  ApiClient client(config);
  Result<security_pb::KeyInventory> inventory = fetch_key_inventory(client);
  QFENCE_RETURN_IF_ERROR(inventory);
  const std::filesystem::path successor_file = config.ca_key_file.string() + ".next";
  const Result<CertificateAuthority> successor =
      load_or_generate_successor(*authority, successor_file);
  QFENCE_RETURN_IF_ERROR(successor);
  const std::string successor_pem = successor->get_certificate_pem();
  if (!check_authority(*successor, *inventory)) {
    QFENCE_RETURN_IF_ERROR(check_authority(*authority, *inventory));
    QFENCE_RETURN_IF_ERROR(set_trusted_authorities(client, inventory->ca_pem() + successor_pem));
  }
  GenerationsByHost generations;
  RotationResult result =
      rotate_hosts(config, *successor, {inventory->hosts().begin(), inventory->hosts().end()},
                   generations, report_progress);

  const auto mark_unfinished = [](const Error& error) {
    return Error{ErrorCode::kUnknownOutcome,
                 "the rotation is unfinished, so run the command again: " + error.message};
  };
  inventory = fetch_key_inventory(client).map_error(mark_unfinished);
  QFENCE_RETURN_IF_ERROR(inventory);
  verify_rotated_keys(*inventory, generations, /*accepts_later_keys=*/false, result);
  for (const HostEntry& host : inventory->hosts()) {
    if (result.failures.empty() && std::ranges::count(result.rotated_hosts, host.name()) == 0) {
      result.failures.push_back(host.name() + ": it joined during the rotation");
    }
  }
  if (result.failures.empty()) {
    QFENCE_RETURN_IF_ERROR(
        set_trusted_authorities(client, successor_pem).map_error(mark_unfinished));
    QFENCE_RETURN_IF_ERROR(write_file_atomically(config.ca_file, successor_pem, 0644));
    if (std::rename(successor_file.c_str(), config.ca_key_file.c_str()) != 0) {
      return make_errno_error("rename " + successor_file.string());
    }
  }
  return result;
}

}  // namespace qfence
