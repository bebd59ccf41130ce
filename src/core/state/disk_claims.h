#pragma once

#include <functional>
#include <set>
#include <tuple>
#include <utility>

#include "base/result.h"
#include "core/state/containers/chunked_map.h"
#include "core/state/vm.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {

using WritableDiskSet = std::set<WritableDisk>;

// Returns the writable disks in the libvirt_xml of `spec` and, if it is not null, of pending_spec.
WritableDiskSet collect_writable_disks(const cluster_pb::VmSpec& spec,
                                       const cluster_pb::VmSpec* pending_spec = nullptr);

// Also returns their job targets, backing images, UEFI variables and secondary storage.
WritableDiskSet collect_disk_images(const cluster_pb::VmSpec& spec,
                                    const cluster_pb::VmSpec* pending_spec = nullptr);

// The VMs that may write each disk. Fencing and epochs order only the instances of one VM, so a
// disk has one writer only if one VM names it.
class DiskClaims {
 public:
  void add_claims(VmId vm, const WritableDiskSet& disks);
  void remove_claims(VmId vm, const WritableDiskSet& disks);
  std::vector<std::pair<VmId, WritableDisk>> list_claims(const std::string& identity) const;
  std::vector<std::pair<VmId, WritableDisk>> list_claims() const;
  // Returns a VM whose claim keeps `vm` from using `disk`, or an unset id. A VM's backing images
  // count only if has_run holds for it.
  VmId find_conflict(VmId vm, const WritableDisk& disk, std::uint32_t feature_version,
                     const std::function<bool(VmId)>& has_run) const;

 private:
  // With WritableDisk::is_shareable and is_secondary.
  using Claims = std::set<std::tuple<VmId, bool, ImageRole, bool>>;

  ChunkedMap<Claims> claims_;  // By WritableDisk::identity.
};

tl::unexpected<Error> make_disk_conflict(const WritableDisk& disk, const std::string& other_vm);

}  // namespace qfence
