#pragma once

// The status file NAME.xml beside a domain's pid file. libvirtd replaces it at each change of the
// domain, and restores the domain from it after its own restart. Unlike libvirt's events, it shows
// a disk-only snapshot, and reading it cannot block on libvirtd (journal/following-the-domain.md).

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

namespace qfence {

struct DomainStatus {
  std::string state;      // libvirt's name, such as "running", "paused" or "crashed".
  std::string reason;     // Such as "user", "ioerror" or "panicked".
  std::string async_job;  // Such as "migration out", "backup" or "dump". Empty if there is none.
  std::string live_xml;   // The <domain> element.
  bool has_block_job = false;

  bool operator==(const DomainStatus&) const = default;
};

// Each returns nullopt if the domain does not run.
std::optional<std::string> read_status_text(const std::filesystem::path& pid_directory,
                                            const std::string& name);
std::optional<DomainStatus> read_domain_status(const std::filesystem::path& pid_directory,
                                               const std::string& name);
// Returns nullopt if `text` is malformed.
std::optional<DomainStatus> parse_domain_status(const std::string& text);

// Returns the process id of the libvirtd that owns pid_directory, or nullopt if none runs.
std::optional<pid_t> find_libvirtd(const std::filesystem::path& pid_directory);

}  // namespace qfence
