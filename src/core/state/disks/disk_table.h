#pragma once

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

// Each returns null if `disks` has no such record.
const cluster_pb::Image* find_image(const cluster_pb::VmDisks& disks, std::string_view source);
const cluster_pb::Disk* find_disk(const cluster_pb::VmDisks& disks, std::string_view target);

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

  // Returns a record of a VM other than `vm` that has this `use`, overlaps `image` and satisfies
  // `matches`, if that is set. User::image is null if there is none. It scans no other records.
  User find_other_user(VmId vm, const cluster_pb::Image& image, Use use,
                       const std::function<bool(const User&)>& matches = {}) const;

 private:
  using Users = std::set<std::pair<Use, VmId>>;

  ChunkedTable<cluster_pb::VmDisks> records_;
  ChunkedMap<CopyOnWrite<Users>, 32'768> users_;  // By source, and by each kind of key.
};

}  // namespace qfence
