#pragma once

#include "libvirt/disks/alias_checker.h"

namespace qfence {

inline constexpr Duration kJobTargetTimeout = 1s;

// An image that a block job is about to write, or with ImageRole::kBacking to use below its target.
struct JobTarget {
  WritableDisk image;
  bool is_commit_base = false;
};

// Fails with kConflict if `targets` has an image of foreign_disks, which include those of VMs that
// do not run. A path that hangs delays each target's check by kJobTargetTimeout.
Status check_job_targets(std::vector<JobTarget> targets,
                         const std::vector<ActiveDisk>& foreign_disks,
                         const AliasChecker::PathResolver& resolve_path);

}  // namespace qfence
