#pragma once

// The three ways in which a domain comes under the watchdog. Each returns its QEMU process once the
// watchdog has attached it. No guest instruction of a new domain runs before that, so a launch that
// is interrupted at any point cannot leave a writer behind.

#include "base/os/process.h"
#include "libvirt/connection.h"
#include "libvirt/launch/start_failure.h"
#include "libvirt/options.h"
#include "libvirt/proxy/qmp_proxy.h"
#include "libvirt/supervisor/control_channel.h"

namespace qfence {

// Fails if launch_xml changes an interface of the running domain, whose XML is live_xml.
Status check_adopted_interfaces(const LibvirtDriverOptions& options, const std::string& live_xml,
                                const std::string& launch_xml);

// Destroys a domain that an interrupted launch left, and refuses to replace any other. `domain` may
// have ended since `xml` was read.
Status destroy_leftover_domain(const LibvirtDriverOptions& options, const LibvirtDomain& domain,
                               const std::string& xml);

// Creates a paused transient domain from `xml`, the result of prepare_launch_xml(stored_xml).
Result<Process> launch_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                              QmpProxy& proxy, const std::string& stored_xml,
                              const std::string& xml);

// Takes over a running domain, and makes it transient. A refusal leaves the domain running.
Result<Process> adopt_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                             const std::string& launch_xml);

// Reports "standby", and waits for the paused domain that the source's migration creates.
Result<Process> receive_domain(const LibvirtDriverOptions& options, ControlChannel& control,
                               QmpProxy& proxy);

// Separates the libvirt URI and the storage addresses in a standby's migration address.
constexpr char kMigrationAddressSeparator = '|';

}  // namespace qfence
