#pragma once

// A frozen guest on a cut-off host keeps QEMU's locks on its images, and never hears that its host
// was revoked. So a successor announces itself with a lock on one byte of each image, whose offset
// names its epoch, and the frozen guest's supervisor looks for such a lock. The announcement
// reaches exactly the hosts that QEMU's locks affect, and ends with its process. Safety never
// depends on it. Every function blocks while the storage hangs.

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/os/process.h"
#include "base/result.h"

namespace qfence {

// The files that only this domain writes: its disk images and its UEFI variables.
std::vector<std::string> list_image_files(const std::string& xml);
// Those of them that hold the writes to <transient/> disks.
std::vector<std::string> list_transient_overlays(const std::string& xml);

// Announces `epoch` on each file that another QEMU has locked, and waits briefly for those locks to
// end. Call it before the domain is created. Fails if a writer remains: QEMU would refuse that
// image too, but only after a whole launch, which delays the next attempt.
//
// Returns the open images. Keep them until QEMU has opened its own: an NFS server grants no
// delegation on a file that another client has open for writing. The previous host's libvirtd would
// get one as it restores the image's owner, and a lost recall costs the server's whole lease.
Result<std::vector<FileDescriptor>> evict_predecessor(const std::string& xml, Epoch epoch);

bool has_qemu_lock(const FileDescriptor& image);
bool has_successor(const FileDescriptor& image, Epoch epoch);

// Fails if the NFS server has expired the lock of one of QEMU's `descriptors`. The client then
// refuses all I/O through that descriptor, for as long as it is open.
Status check_image_locks(const Process& qemu, const std::vector<int>& descriptors);

}  // namespace qfence
