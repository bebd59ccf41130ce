#include "storage_helper/kernel/scsi/session_reinstatement.h"

#include <algorithm>

#include "base/os/clock.h"
#include "config/toml_reader.h"
#include "storage_helper/kernel/scsi/iscsi_connection.h"

namespace qfence {
namespace {

using cluster_pb::IscsiSession;
using CredentialTable = std::map<std::string, ChapCredentials>;  // By initiator name.

constexpr Duration kConnectionTimeout = 2s;
// LIO ends a login after 15 s, which would look like a refusal.
constexpr Duration kLoginTimeout = 6s;
constexpr Duration kLogoutTimeout = 500ms;

Result<CredentialTable> read_chap_file(const std::filesystem::path& path) {
  CredentialTable credentials;
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    return credentials;
  }
  // The message reaches the cluster's events, so it must quote nothing from the file.
  const auto error = make_error(ErrorCode::kInvalidArgument,
                                "{} is invalid; expected [[initiators]] tables with name, user and "
                                "password, and optionally target_user and target_password",
                                path.string());
  const Result<toml::table> document = parse_toml_file(path);
  if (!document) {
    return error;
  }
  TomlReader root(*document, path);
  for (const toml::table* table : root.get_tables("initiators")) {
    TomlReader reader(*table, path);
    for (const char* key : {"name", "user", "password"}) {
      reader.require_key(key);
    }
    credentials[reader.get_string("name")] = {
        reader.get_string("user"), reader.get_string("password"), reader.get_string("target_user"),
        reader.get_string("target_password")};
    root.check_status("initiators", reader.finish_reading());
  }
  return root.finish_reading() ? Result<CredentialTable>(credentials) : error;
}

Result<IscsiConnection::Pointer> log_in_as(const IscsiSession& session,
                                           const std::vector<IscsiPath>& own_paths,
                                           const CredentialTable& credentials) {
  std::vector<IscsiPath> paths = select_portal_group(own_paths, session);
  for (IscsiPath& path : paths) {
    path.session = session;
    if (const auto match = credentials.find(session.initiator()); match != credentials.end()) {
      path.credentials = match->second;
    }
  }
  auto connection = IscsiConnection::connect(paths, read_monotonic_time() + kConnectionTimeout);
  if (!connection) {
    return make_error(ErrorCode::kNotFound,
                      "this host has no working path to portal group {} of {}",
                      session.portal_group(), session.target());
  }
  Status status = (*connection)->log_in(session.isid(), read_monotonic_time() + kLoginTimeout);
  if (!status && status.error().code != ErrorCode::kSystem) {
    status.error().message += fmt::format("; {} must have its CHAP secret", kChapFilePath);
  }
  QFENCE_RETURN_IF_ERROR(status);
  return connection;
}

Status reinstate_session(const IscsiSession& session, const std::vector<IscsiPath>& paths,
                         const CredentialTable& credentials) {
  const auto connection = log_in_as(session, paths, credentials);
  QFENCE_RETURN_IF_ERROR(connection);
  (*connection)->log_out(read_monotonic_time() + kLogoutTimeout);
  return {};
}

}  // namespace

Status reinstate_sessions(const IscsiSessions& sessions, const std::vector<IscsiPath>& paths,
                          const std::filesystem::path& chap_file) {
  const Result<CredentialTable> credentials = read_chap_file(chap_file);
  QFENCE_RETURN_IF_ERROR(credentials);
  for (const IscsiSession& session : sessions) {
    if (session.role() != IscsiSession::SLOT) {
      QFENCE_RETURN_IF_ERROR(reinstate_session(session, paths, *credentials));
    }
  }
  return {};
}

Status test_reinstatement(const std::vector<IscsiPath>& paths,
                          const std::vector<ScsiRegistration>& registrations, std::uint64_t own_key,
                          const std::filesystem::path& chap_file, storage_pb::Reply& reply) {
  const Result<CredentialTable> credentials = read_chap_file(chap_file);
  QFENCE_RETURN_IF_ERROR(credentials);
  std::vector<ScsiRegistration> own_registrations;
  std::set<std::string> other_initiators;
  for (const ScsiRegistration& registration : registrations) {
    if (registration.key != own_key) {
      other_initiators.insert(registration.initiator);
    } else {
      own_registrations.push_back(registration);
    }
  }
  other_initiators.erase("");
  // A path that was logged out keeps its registration, so only this direction must hold.
  for (const IscsiPath& path : paths) {
    if (path.session.role() == IscsiSession::PATH &&
        std::ranges::none_of(own_registrations, [&](const ScsiRegistration& registration) {
          return registration.initiator == path.session.initiator() &&
                 registration.isid == path.session.isid();
        })) {
      reply.set_reinstatement_error(
          fmt::format("the unit lists no registration of ISID {:012x}", path.session.isid()));
      return {};
    }
  }
  reply.add_findings("the unit lists the ISID of each path of this host");
  IscsiSession session = std::ranges::max(paths, {}, [](const IscsiPath& path) {
                           return path.session.role();
                         }).session;
  session.set_isid(kTestIsid);
  const auto old_connection = log_in_as(session, paths, *credentials);
  QFENCE_RETURN_IF_ERROR(old_connection);
  QFENCE_RETURN_IF_ERROR((*old_connection)->test_unit(read_monotonic_time() + kLoginTimeout));
  const MonotonicTime begin_time = read_monotonic_time();
  const Status reinstatement = reinstate_session(session, paths, *credentials);
  const Duration duration = read_monotonic_time() - begin_time;
  if (!reinstatement || (*old_connection)->test_unit(read_monotonic_time() + kLoginTimeout)) {
    reply.set_reinstatement_error(reinstatement ? "a session still worked after its reinstatement"
                                                : reinstatement.error().message);
    return {};
  }
  reply.add_findings(
      fmt::format("a reinstatement ended a scratch session in {} ms", to_milliseconds(duration)));
  for (const std::string& initiator : other_initiators) {
    session.set_initiator(initiator);
    QFENCE_RETURN_IF_ERROR(reinstate_session(session, paths, *credentials));
  }
  reply.add_findings(
      fmt::format("this host can log in as each of {} other initiators", other_initiators.size()));
  return {};
}

}  // namespace qfence
