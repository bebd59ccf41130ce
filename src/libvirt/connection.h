#pragma once

// Owning handles for libvirt. Every call may block for as long as libvirtd hangs.

#include <libvirt/libvirt.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

struct LibvirtDeleter {
  void operator()(virConnect* connection) const { virConnectClose(connection); }
  void operator()(virDomain* domain) const { virDomainFree(domain); }
  void operator()(virStoragePool* pool) const { virStoragePoolFree(pool); }
  void operator()(virStorageVol* volume) const { virStorageVolFree(volume); }
};
using LibvirtConnection = std::unique_ptr<virConnect, LibvirtDeleter>;
// Keeps its connection open.
using LibvirtDomain = std::unique_ptr<virDomain, LibvirtDeleter>;
using LibvirtPool = std::unique_ptr<virStoragePool, LibvirtDeleter>;
using LibvirtVolume = std::unique_ptr<virStorageVol, LibvirtDeleter>;

// Returns "cannot <operation>: <this thread's last libvirt error>", with kNotFound if the domain
// does not exist, and kUnknownOutcome if libvirtd could not be reached.
tl::unexpected<Error> make_libvirt_error(std::string_view operation);
// Converts the return value of a libvirt function, which is negative after a failure.
Status check_call(int return_value, std::string_view operation);

Result<LibvirtConnection> open_connection(const std::string& uri);

// These open a new connection for each call, so a restart of libvirtd needs no handling.
Result<LibvirtDomain> find_domain(const std::string& uri, const std::string& name);
Result<LibvirtDomain> create_paused_domain(const std::string& uri, const std::string& xml);
Result<std::vector<LibvirtDomain>> list_domains(const std::string& uri, unsigned int flags);

// These return null after any failure, and for a null argument.
LibvirtPool find_pool(const LibvirtConnection& connection, const std::string& name);
LibvirtVolume find_volume(const LibvirtPool& pool, const std::string& name);

Result<std::string> read_domain_xml(const LibvirtDomain& domain, unsigned int flags = 0);

// Sends the JSON text `command` to QEMU's monitor, and returns the reply unless it is an error.
Result<std::string> run_monitor_command(const LibvirtDomain& domain, const std::string& command);

// Autostart, managed save and libvirt-guests can start only a domain that has a definition.
Status remove_definition(const LibvirtDomain& domain);
// Whether `domain` has a definition that remove_definition() has removed before. libvirtd keeps
// that of a running domain in memory, saves it after each block job, and loads it at its next
// start.
bool has_removed_definition(const LibvirtDomain& domain);

// Takes the lock that a domain's supervisor holds for life. `operation` is that of flock().
Result<FileDescriptor> lock_domain(const std::filesystem::path& lock_directory,
                                   const std::string& name, int operation);

}  // namespace qfence
