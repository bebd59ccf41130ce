#pragma once

// UEFI variables and the state of an emulated TPM. libvirt has no cache mode for either, and by
// default keeps both on the host's own disk.

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace qfence {

// Where swtpm keeps the state.
struct TpmLocation {
  enum class Kind {
    kDefault,    // The directory ROOT/UUID/VERSION, which libvirt chooses.
    kDirectory,  // This one and the next are the types of a <source>.
    kFile,
  };

  std::filesystem::path path;
  Kind kind = Kind::kDefault;
};

// The path is empty unless the emulated TPM has a <source>.
TpmLocation find_tpm_source(const std::string& xml);

// Whether libvirt keeps the TPM state when the transient domain `xml` stops.
bool has_persistent_tpm(const std::string& xml);

// Fails, naming the remedy, if a failover would lose that state, or if the page cache of a fenced
// host could overwrite it. tpm.path is empty for a domain without a persistent TPM.
Status check_firmware_state(const std::string& live_xml, const TpmLocation& tpm);

// Returns the files and block devices that hold UEFI variables.
std::vector<std::string> list_variable_files(const std::string& live_xml);

}  // namespace qfence
