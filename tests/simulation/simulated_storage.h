#pragma once

#include <map>
#include <set>
#include <utility>

#include "core/storage/storage_helper.pb.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulated_iscsi_target.h"

namespace qfence {

cluster_pb::DatastoreSpec make_rbd_spec();
cluster_pb::DatastoreSpec make_nfs_spec();
// What a guest writes besides its one disk.
enum class ExtraImage {
  kNone,
  kNvramOnDatastore,
  kNvramElsewhere,  // No storage fence covers it.
  kBackingImage,    // On the disk's datastore, and the target of a block commit.
  kNvramOnNfs,      // On the datastore make_nfs_spec(), which does not hold the disk.
};

// Of a guest whose one disk is on the datastore `spec`.
std::string make_domain_xml(const cluster_pb::DatastoreSpec& spec, const std::string& vm,
                            ExtraImage extra_image = ExtraImage::kNone);

// One Ceph pool, NFS server or SCSI logical unit, with the helpers of all hosts. A request that was
// sent takes effect even if its sender has died or was deposed meanwhile.
class SimulatedStorage {
 public:
  SimulatedStorage(SimulatedCluster& cluster, cluster_pb::DatastoreSpec spec)
      : cluster_(cluster), environment_(cluster.get_environment()), spec_(std::move(spec)) {}

  const cluster_pb::DatastoreSpec& get_spec() const { return spec_; }
  void handle_request(const storage_pb::Request& request, const StorageReplyHandler& respond);

  // The host's requests wait until the end.
  void cut_host(HostId host, Duration duration);
  // SCSI: the host gets a path that is not registered.
  void add_path(HostId host) { hosts_with_new_path_.insert(host); }
  // This share of the requests arrives up to a minute late, and the same share loses its reply.
  void set_fault_percent(std::size_t percent) { fault_percent_ = percent; }
  // Every fence times out without an effect.
  void set_ignores_fences(bool ignores_fences) { ignores_fences_ = ignores_fences; }
  // The last step of every fence takes at least this long to reach the storage.
  void set_fence_delay(Duration delay) { fence_delay_ = delay; }
  void lose_next_fence_reply() { loses_next_fence_reply_ = true; }
  // SCSI: the unit is on `target`, and has a slot volume.
  void set_iscsi_target(SimulatedIscsiTarget& target) { iscsi_target_ = &target; }

 private:
  using Key = std::pair<HostId, Incarnation>;

  void execute_request(const storage_pb::Request& request, storage_pb::Reply& reply);
  void execute_nfs_request(const storage_pb::Request& request, storage_pb::Reply& reply);
  void register_key(const Key& key);
  void fence_host(const cluster_pb::StorageFence& fence, storage_pb::Reply& reply);

  SimulatedCluster& cluster_;
  Environment& environment_;
  cluster_pb::DatastoreSpec spec_;
  std::map<HostId, TrueTime> cut_end_times_;
  std::size_t fault_percent_ = 0;
  bool ignores_fences_ = false;
  Duration fence_delay_{};
  bool loses_next_fence_reply_ = false;
  SimulatedIscsiTarget* iscsi_target_ = nullptr;
  std::set<Key> keys_;
  std::set<HostId> hosts_with_new_path_;
  std::uint64_t last_client_id_ = 0;
  std::map<std::string, std::uint64_t> unconfirmed_client_ids_;  // By owner.
};

}  // namespace qfence
