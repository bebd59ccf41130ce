#pragma once

// When a domain ends, libvirtd gives its files to root, because NFS cannot remember their previous
// owner. On a fenced host that can follow the successor's start by any time, and an NFS server
// checks the permissions at each write.

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Gives to `user` and `group` each file of live_xml that belongs to root and that they cannot use.
// Blocks for as long as the file system does.
Status restore_image_owners(const std::string& live_xml, uid_t user, gid_t group);

// Does so for QEMU's user after an I/O error, and periodically for errors that pause no guest.
std::unique_ptr<SupervisorModule> make_file_owner_restorer(SupervisedDomain& domain);

}  // namespace qfence
