#pragma once

// A disk record is a file beside a VM's images. It lists the disks that the VM's latest instance
// wrote. It outlives the cluster's state, so it shows a restored cluster that its backup is
// obsolete.

#include <memory>
#include <string>

#include "base/ids.h"
#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

struct DiskRecordOptions {
  std::string pending_digest;  // The value of guest_attribute::kPendingImages.
  bool is_adoption = false;
};

// Records the disks of `xml` in each directory that holds a writable image of `xml` or
// previous_xml, and updates those images' owner records. Blocks for as long as the file system
// does.
Status write_disk_records(const std::string& xml, const std::string& previous_xml,
                          const std::string& vm_name, Epoch epoch,
                          const DiskRecordOptions& options = {});

// Fails if `epoch` belongs to a restored cluster, and a replaced cluster ran the VM on a disk that
// stored_xml lacks, or under a higher epoch. Blocks for as long as the file system does.
Status check_disk_records(const std::string& stored_xml, const std::string& vm_name, Epoch epoch);

// Keeps the records of a running guest current.
std::unique_ptr<SupervisorModule> make_disk_recorder(SupervisedDomain& domain);

}  // namespace qfence
