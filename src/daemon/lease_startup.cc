#include "daemon/lease_startup.h"

#include <fcntl.h>

#include "base/os/clock.h"
#include "daemon/host/watchdog_client.h"

namespace qfence {
namespace {

// Default-constructed if the watchdog does not answer within kWatchdogStatusTimeout.
WatchdogStatus fetch_watchdog_status(const std::filesystem::path& directory,
                                     const std::string& member_identity) {
  EventPoller poller;
  WatchdogClient client(directory, poller);
  if (client.open_connection(member_identity)) {
    client.wait_for_status(kWatchdogStatusTimeout);
  }
  return client.get_status().value_or(WatchdogStatus());
}

// Exists from the beginning of a daemon's start until one has completed.
std::filesystem::path get_start_marker_path(const DaemonConfig& config, const Keyring& keyring) {
  return config.mark_directory /
         fmt::format("starting-{:x}", std::hash<std::string>()(get_member_identity(keyring)));
}

}  // namespace

std::vector<SocketAddress> parse_listen_addresses(const DaemonConfig& config) {
  std::vector<SocketAddress> addresses(config.listen_addresses.size());
  std::ranges::transform(config.listen_addresses, addresses.begin(),
                         [](const std::string& text) { return *parse_socket_address(text); });
  return addresses;
}

std::string get_member_identity(const Keyring& keyring) {
  return fmt::format("{}/{}", keyring.get_member_list().cluster_id(), keyring.get_self());
}

Result<std::unique_ptr<LeaseThread>> start_lease_thread(const DaemonConfig& config,
                                                        const KeyringPointer& keyring) {
  // The ports are exclusive, so binding them proves that the previous daemon has exited.
  Result<DatagramSockets> sockets =
      DatagramSockets::open_sockets(parse_listen_addresses(config), config.dscp);
  QFENCE_RETURN_IF_ERROR(sockets);
  const std::string identity = get_member_identity(*keyring);
  Result<std::unique_ptr<GrantRecordFile>> record_file = GrantRecordFile::open_file(
      config.mark_directory / fmt::format("grant-record-{:x}", std::hash<std::string>()(identity)),
      identity);
  QFENCE_RETURN_IF_ERROR(record_file);
  std::optional<LeaseExtensionSender> watchdog;
  WatchdogStatus status;
  if (config.runtime) {
    watchdog.emplace(config.runtime->watchdog_directory);
    // A daemon that fails at each start must not keep its host online with these early renewals.
    const FileDescriptor marker(::open(get_start_marker_path(config, *keyring).c_str(),
                                       O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (marker.is_open() || errno != EEXIST) {
      status = fetch_watchdog_status(config.runtime->watchdog_directory, identity);
    }
  }
  return std::make_unique<LeaseThread>(keyring, std::move(*sockets), std::move(*record_file),
                                       std::move(watchdog), status);
}

void record_completed_start(const DaemonConfig& config, const Keyring& keyring) {
  ::unlink(get_start_marker_path(config, keyring).c_str());
}

}  // namespace qfence
