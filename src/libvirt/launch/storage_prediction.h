#pragma once

#include <string>

#include "core/watchdog/instance_table.h"
#include "libvirt/connection.h"

namespace qfence {

// `identity` is "volume:POOL/NAME". Returns an empty string if the volume has no local path.
std::string find_volume_path(const LibvirtConnection& connection, const std::string& identity);

// The path of the QEMU that `xml` would create, until it first runs. Blocks on hung storage.
StoragePath predict_storage_path(const std::string& uri, const std::string& xml);

}  // namespace qfence
