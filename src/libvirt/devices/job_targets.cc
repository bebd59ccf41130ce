#include "libvirt/devices/job_targets.h"

#include <algorithm>

namespace qfence {
namespace {

Status check_job_target(const JobTarget& target, std::vector<ActiveDisk> foreign_disks,
                        const AliasChecker::PathResolver& resolve_path) {
  // The disk of a VM that does not run can be a template.
  std::erase_if(foreign_disks, [&](const ActiveDisk& foreign) {
    return !target.image.excludes(foreign.disk) ||
           !(target.image.is_written() || foreign.is_active);
  });
  for (const ActiveDisk& foreign : foreign_disks) {
    if (foreign.disk.identity == target.image.identity) {
      return make_overlap_error(target.image, foreign);
    }
  }
  std::erase_if(foreign_disks, [&](const ActiveDisk& foreign) {
    // Each backup ends with a commit, which must not stop its guest to resolve every VM's files.
    const bool is_omitted = target.is_commit_base && foreign.disk.is_written() &&
                            !(foreign.is_active && foreign.disk.identity.starts_with("/dev/"));
    return is_omitted || !foreign.disk.is_resolvable() || !target.image.is_resolvable();
  });
  // A start repeats the check that a hung path leaves undecided, but a job cannot wait.
  return AliasChecker(std::move(foreign_disks), resolve_path, kJobTargetTimeout)
      .check_images({target.image})
      .map_error([](Error error) { return Error{ErrorCode::kConflict, std::move(error.message)}; });
}

}  // namespace

Status check_job_targets(std::vector<JobTarget> targets,
                         const std::vector<ActiveDisk>& foreign_disks,
                         const AliasChecker::PathResolver& resolve_path) {
  // The caller's timeout may end before the last one.
  std::ranges::partition(targets, &WritableDisk::is_written, &JobTarget::image);
  for (const JobTarget& target : targets) {
    QFENCE_RETURN_IF_ERROR(check_job_target(target, foreign_disks, resolve_path));
  }
  return {};
}

}  // namespace qfence
