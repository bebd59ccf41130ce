#pragma once

#include "config/daemon_config.h"
#include "daemon/lease_thread.h"

namespace qfence {

// The longest time that a starting daemon waits for the watchdog's first status.
constexpr Duration kWatchdogStatusTimeout = 250ms;

std::vector<SocketAddress> parse_listen_addresses(const DaemonConfig& config);
// Identifies this host among all clusters.
std::string get_member_identity(const Keyring& keyring);

// Starts the lease thread without any access to the state directory. If the previous daemon left a
// grant record, the thread renews this host's lease at once.
Result<std::unique_ptr<LeaseThread>> start_lease_thread(const DaemonConfig& config,
                                                        const KeyringPointer& keyring);

// Lets the next daemon renew the lease before it has read its state.
void record_completed_start(const DaemonConfig& config, const Keyring& keyring);

}  // namespace qfence
