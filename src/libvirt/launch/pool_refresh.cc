#include "libvirt/launch/pool_refresh.h"

#include <sys/file.h>

#include "formats/domain_xml/disk_elements.h"
#include "images/pool_volumes.h"
#include "libvirt/connection.h"

namespace qfence {

Status refresh_incomplete_pools(const LibvirtDriverOptions& options, const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  LibvirtConnection connection;
  for (const pugi::xpath_node& source :
       document.select_nodes("/domain/devices/disk//source[@volume]")) {
    if (!connection) {
      connection = open_connection(options.uri).value_or(nullptr);
    }
    const PoolVolume volume = parse_volume_identity(identify_source(source.node()));
    const LibvirtPool pool = find_pool(connection, volume.pool);
    if (!pool || find_volume(pool, volume.name)) {
      continue;
    }
    // A refresh opens every volume, so the starts of one recovery share it.
    const Result<FileDescriptor> lock =
        lock_domain(options.lock_directory.parent_path() / "pools", volume.pool, LOCK_EX);
    if (virStoragePoolIsActive(pool.get()) != 1 || find_volume(pool, volume.name)) {
      continue;
    }
    // A pool that has no persistent definition no longer exists.
    if (const Status status = check_call(virStoragePoolRefresh(pool.get(), 0), "refresh it");
        !status && status.error().code == ErrorCode::kSystem &&
        virStoragePoolIsActive(pool.get()) != 1) {
      return make_error(ErrorCode::kConflict,
                        "libvirt has stopped pool {0} on host {1}; repair the pool, and run there: "
                        "virsh pool-start {0} ({2})",
                        volume.pool, options.owner.host, status.error().message);
    }
  }
  return {};
}

}  // namespace qfence
