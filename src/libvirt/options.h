#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "libvirt/launch/domain_xml.h"

namespace qfence {

// The command line of qfence-libvirt, which daemon/host/drivers.cc builds.
struct LibvirtDriverOptions {
  std::string uri;
  std::filesystem::path lock_directory;
  std::filesystem::path queries_path;  // For the subcommand `list-offers`, like the next field.
  std::uint64_t reserved_memory_mib = 0;
  // The remaining fields belong to the subcommand `run`.
  std::filesystem::path pid_directory;
  std::string name;
  DomainOwner owner;
  std::uint64_t memory_mib = 0;
  std::uint32_t vcpus = 0;
  bool storage_enforces_epochs = false;
  bool is_adoption = false;
  std::string standby_uri;  // Set for a migration target: how the source reaches this libvirtd.

  DefinitionContext get_context() const {
    return {name, memory_mib, vcpus, storage_enforces_epochs};
  }
};

}  // namespace qfence
