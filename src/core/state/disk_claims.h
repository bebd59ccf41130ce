#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <functional>
#include <tuple>
#include <utility>

#include "base/result.h"
#include "core/state/containers/chunked_map.h"
#include "core/state/guests/definition_summary.h"
#include "core/state/vm.h"

namespace qfence {

// These parse libvirt_xml. For a stored VM, DefinitionIndex has the results.
WritableDiskSet collect_writable_disks(const cluster_pb::VmSpec& spec);
WritableDiskSet collect_disk_images(const cluster_pb::VmSpec& spec);  // DefinitionSummary::claims.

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
  using ClaimSet = boost::container::flat_set<std::tuple<VmId, bool, ImageRole, bool>>;
  // By ranges of VM ids, so that a change after a copy duplicates few of a template's claims.
  using Claims = boost::container::flat_map<std::uint64_t, CopyOnWrite<ClaimSet>>;

  static void append_claims(const std::string& identity, const Claims& claims,
                            std::vector<std::pair<VmId, WritableDisk>>& list);

  ChunkedMap<Claims, 32'768> claims_;  // By WritableDisk::identity.
};

tl::unexpected<Error> make_disk_conflict(const WritableDisk& disk, const std::string& other_vm);

}  // namespace qfence
