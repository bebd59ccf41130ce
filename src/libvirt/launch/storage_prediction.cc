#include "libvirt/launch/storage_prediction.h"

#include <cstdlib>
#include <memory>
#include <pugixml.hpp>

#include "formats/domain_xml/disk_elements.h"
#include "images/pool_volumes.h"
#include "libvirt/launch/firmware_state.h"
#include "watchdog/transport/storage_transport.h"

namespace qfence {

// libvirt fails on a null handle.
std::string find_volume_path(const LibvirtConnection& connection, const std::string& identity) {
  const auto [pool_name, name] = parse_volume_identity(identity);
  const LibvirtVolume volume = find_volume(find_pool(connection, pool_name), name);
  const std::unique_ptr<char, decltype(&std::free)> path(virStorageVolGetPath(volume.get()),
                                                         std::free);
  return path && *path == '/' ? path.get() : "";
}

StoragePath predict_storage_path(const std::string& uri, const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  StoragePath path =
      has_persistent_tpm(xml) ? classify_file("/var/lib/libvirt/swtpm") : StoragePath::kProcessTcp;
  // A guest that has never run writes nothing through a <hostdev>.
  for (const pugi::xpath_node& match :
       document.select_nodes("/domain/devices/disk[not(readonly)]/source[not(@protocol)] | "
                             "/domain/os/nvram/source[not(@protocol)] | /domain/os/nvram/text()")) {
    // A node without a path is kUnfiltered.
    const std::string file =
        match.node().attribute("volume")
            ? find_volume_path(open_connection(uri).value_or(nullptr),
                               identify_source(match.node()))
            : pugi::xpath_query("@file | @dev | self::text()").evaluate_string(match);
    path = combine_storage_paths(path, classify_file(file));
  }
  return path;
}

}  // namespace qfence
