#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "core/state/containers/chunked_map.h"
#include "core/state/containers/chunked_table.h"
#include "core/state/disk.pb.h"

namespace qfence {

// Returns null if `disks` has no such record.
const cluster_pb::Image* find_image(const cluster_pb::VmDisks& disks, std::string_view source);
bool has_top_image(const cluster_pb::VmDisks& disks, std::string_view source);
// Inserts an image with the role UNNAMED if `disks` lacks `source`.
cluster_pb::Image& ensure_image(cluster_pb::VmDisks& disks, const std::string& source);
void erase_images(cluster_pb::VmDisks& disks,
                  const std::function<bool(const cluster_pb::Image&)>& is_erased);

inline bool is_superseded(const cluster_pb::Image& image) { return !image.superseded_by().empty(); }
// Whether the VM can start only where it reaches the local storage that has `image`.
bool is_pinning(const cluster_pb::Image& image);
// Whether `disks` has disks, but only former images: its domain runs under plain libvirt.
bool is_released_record(const cluster_pb::VmDisks& disks);
// Whether an instance of the VM may write `image`.
bool is_written(const cluster_pb::Image& image);
// Whether the two have one source, or overlap as ResolvedImage describes.
bool have_overlap(const cluster_pb::Image& first, const cluster_pb::Image& second);

// The records of disk.proto, by VM id. Stand-in VMs have none.
class DiskTable {
 public:
  // How a VM uses an image. Few VMs write one, whereas any number can read a template.
  enum class Use : std::uint8_t { kExclusive, kShared, kRead, kFormer };
  struct User {
    VmId vm;
    const cluster_pb::Image* image = nullptr;
  };

  const ChunkedTable<cluster_pb::VmDisks>& get_records() const { return records_; }
  // Returns an empty record for a VM that has none.
  const cluster_pb::VmDisks& get_disks(VmId vm) const;

  // Inserts or replaces the record of disks.vm().
  void insert_record(cluster_pb::VmDisks disks);
  void erase_record(VmId vm);

  // Returns the id that the released VM `name` had, or an unset one.
  VmId find_released_vm(const std::string& name) const;
  // Returns a record of a VM other than `vm` that has this `use`, overlaps `image` and satisfies
  // `matches`, if that is set. User::image is null if there is none. It scans no other records.
  User find_other_user(VmId vm, const cluster_pb::Image& image, Use use,
                       const std::function<bool(const User&)>& matches = {}) const;

 private:
  // By use and by VM id divided by 64: one bit for each VM. So the readers of a template are cheap
  // to copy, which the first change after each copy of the state does.
  using Users = boost::container::flat_map<std::pair<Use, std::uint32_t>, std::uint64_t>;

  void set_membership(const std::string& key, Use use, VmId vm, bool is_member);
  // Returns the first VM with this `use` of `key` that satisfies `matches`, or an unset id.
  VmId find_user(const std::string& key, Use use, const std::function<bool(VmId)>& matches) const;

  ChunkedTable<cluster_pb::VmDisks> records_;
  ChunkedMap<Users, 32'768> users_;  // By source, and by each kind of key.
};

}  // namespace qfence
