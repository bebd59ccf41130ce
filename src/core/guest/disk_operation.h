#pragma once

#include "core/guest/block_graph.h"

namespace qfence {

// What one QMP command can do to a guest's disks.
struct DiskOperation {
  enum class Kind {
    kNone,
    kResume,   // It can make the guest execute, here or on another host.
    kWrite,    // It makes QEMU write the images of written_nodes.
    kSwitch,   // It can also give a writable disk another top image, or add such a disk.
    kClose,    // It closes an image, which libvirt or its user may then delete.
    kRefused,  // It does one of these to an image that has no node yet.
  };

  Kind kind = Kind::kNone;
  std::vector<QmpValue> written_nodes;
  std::vector<QmpValue> read_nodes;  // They become backing images.
  std::string job_id;                // Of a switch that is complete only when this job is.
  unsigned int plugged_index = 0;    // Of the top image of an added disk.
  bool is_shareable = false;         // Of that disk.
  bool is_snapshot = false;          // It is libvirt's own, which is always a transaction.

  bool operator==(const DiskOperation&) const = default;
};

DiskOperation classify_command(const QmpValue& command, const BlockGraph& graph);

}  // namespace qfence
