#include "core/state/datastores/slot_volume.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

using cluster_pb::DatastoreSpec;
using cluster_pb::SlotVolume;
using cluster_pb::SlotVolumeAccess;

// New extents end the generation in force, so they are assigned this many generations early.
constexpr std::uint64_t kSpareGenerationCount = 3;
constexpr std::size_t kMaxSlotVolumeCount = 4096;

// Volumes are never removed, and their ids are consecutive.
std::uint64_t find_or_add_volume(Transaction& transaction, const std::string& location) {
  const ChunkedTable<SlotVolume>& volumes = get_datastores(transaction.get_state()).slot_volumes;
  if (const auto match = std::ranges::find(volumes, location, &SlotVolume::location);
      match != volumes.end()) {
    return match->id();
  }
  const std::uint64_t id = volumes.size() + 1;
  if (id >= kMaxSlotVolumeCount) {
    return 0;
  }
  SlotVolume& volume = transaction.get_data().datastore_table.slot_volumes.get_mutable(id);
  volume.set_id(id);
  volume.set_location(location);
  return id;
}

void add_extent(Transaction& transaction, std::uint64_t volume_id, const Host& host,
                std::uint64_t range) {
  SlotVolume& volume = transaction.get_data().datastore_table.slot_volumes.get_mutable(volume_id);
  auto& extents = *volume.mutable_extents();
  const auto is_obsolete = [&](const cluster_pb::SlotExtent& extent) {
    const Host* owner = transaction.get_state().find_host(HostId(extent.host()));
    return owner == nullptr || owner->incarnation != Incarnation(extent.incarnation()) ||
           (owner->id == host.id && extent.range() + 1 < range);
  };
  extents.erase(std::remove_if(extents.begin(), extents.end(), is_obsolete), extents.end());
  cluster_pb::SlotExtent& extent = *extents.Add();
  extent.set_host(host.id.get_value());
  extent.set_incarnation(host.incarnation.get_value());
  extent.set_range(range);
  extent.set_index(volume.allocated_count());
  volume.set_allocated_count(volume.allocated_count() + 1);
}

void visit_vm_disks(const ClusterState& state, const auto& visit) {
  for (const Vm& vm : state.get_vms()) {
    for (const WritableDisk& disk :
         state.get_data().definition_index.get_definitions(vm.id).collect_writable_disks()) {
      visit(vm, disk.identity);
    }
  }
}

}  // namespace

google::protobuf::RepeatedPtrField<cluster_pb::SlotExtent> list_slot_extents(
    const SlotVolume& volume, HostId host, Incarnation incarnation) {
  google::protobuf::RepeatedPtrField<cluster_pb::SlotExtent> extents;
  for (const cluster_pb::SlotExtent& extent : volume.extents()) {
    if (HostId(extent.host()) == host && Incarnation(extent.incarnation()) == incarnation) {
      *extents.Add() = extent;
    }
  }
  return extents;
}

std::uint64_t get_required_slot_range(const Host& host) {
  return get_slot_range(host.short_lease.generation.get_value() + kSpareGenerationCount);
}

void allocate_slot_extents(Transaction& transaction, const Host& host, SlotVolumeAccess& access) {
  access.set_error(sanitize_text(access.error()));
  access.set_location(sanitize_text(access.location()));
  access.set_volume(access.location().empty() ? 0
                                              : find_or_add_volume(transaction, access.location()));
  access.set_required_range(get_required_slot_range(host));
  access.set_is_full(false);
  const auto& volumes = get_datastores(transaction.get_state()).slot_volumes;
  if (access.volume() == 0) {
    return;
  }
  const auto extents = list_slot_extents(*volumes.find(access.volume()), host.id, host.incarnation);
  const std::uint64_t first_range =
      std::max(get_slot_range(host.short_lease.generation.get_value() + 1),
               extents.empty() ? 0 : extents.rbegin()->range() + 1);
  for (std::uint64_t range = first_range; range <= access.required_range(); ++range) {
    if (volumes.find(access.volume())->allocated_count() >= access.extent_count()) {
      QFENCE_PROBE("slot_volume_full");
      access.set_is_full(true);
      return;
    }
    add_extent(transaction, access.volume(), host, range);
  }
}

Status check_slot_volume(const Datastore& datastore, HostId host) {
  const SlotVolumeAccess& access = datastore.get_attachment(host).slot_volume();
  if (!datastore.spec.fencing()) {
    return make_error(ErrorCode::kConflict, "it has fencing=false");
  }
  if (datastore.spec.slot_volume().empty()) {
    return make_error(ErrorCode::kNotFound,
                      "it has no slot_volume; create a zeroed volume of 1 GiB, and run `qfence "
                      "datastore set {} --slot-volume DEVICE`",
                      datastore.get_name());
  }
  if (access.is_full()) {
    return make_error(ErrorCode::kConflict, "slot_volume {} is full; name a larger one",
                      datastore.spec.slot_volume());
  }
  if (!access.error().empty() || !access.is_ready() || access.volume() == 0) {
    return make_error(ErrorCode::kConflict, "slot_volume {}: {}", datastore.spec.slot_volume(),
                      access.error().empty() ? "it is being prepared" : access.error());
  }
  return {};
}

Status check_slot_volume_is_unused(const ClusterState& state, const DatastoreSpec& spec) {
  for (const Datastore& other : get_datastores(state).datastores) {
    if (is_slot_volume(spec, other.spec.path()) || is_slot_volume(other.spec, spec.path())) {
      return make_error(ErrorCode::kConflict,
                        "datastores {} and {}: the slot_volume of one is the path of the other",
                        spec.name(), other.get_name());
    }
  }
  Status status;
  if (!spec.slot_volume().empty()) {
    visit_vm_disks(state, [&](const Vm& vm, const std::string& disk) {
      if (is_slot_volume(spec, disk)) {
        status = make_error(ErrorCode::kConflict, "datastore {}: slot_volume={} is a disk of VM {}",
                            spec.name(), spec.slot_volume(), vm.get_name());
      }
    });
  }
  return status;
}

Status check_disk_is_no_slot_volume(const ClusterState& state, const std::string& disk) {
  for (const Datastore& datastore : get_datastores(state).datastores) {
    if (is_slot_volume(datastore.spec, disk)) {
      return make_error(ErrorCode::kConflict, "disk {} is the slot_volume of datastore {}",
                        sanitize_text(disk), datastore.get_name());
    }
  }
  return {};
}

std::vector<std::string> list_labelled_slot_volumes(const ClusterState& state) {
  std::vector<std::string> volumes;
  for (const Datastore& datastore : get_datastores(state).datastores) {
    if (!datastore.spec.slot_volume().empty() &&
        std::ranges::any_of(datastore.attachments, [](const cluster_pb::Attachment& attachment) {
          return !attachment.slot_volume().location().empty();
        })) {
      volumes.push_back(datastore.spec.slot_volume());
    }
  }
  return volumes;
}

std::set<std::string> list_possible_volume_aliases(const ClusterState& state,
                                                   const Datastore& datastore) {
  std::set<std::string> devices;
  const bool is_in_group =
      !get_group_volume_name(datastore.spec, datastore.spec.slot_volume()).empty();
  visit_vm_disks(state, [&](const Vm&, const std::string& disk) {
    if (disk.starts_with("/dev/") &&
        (!is_in_group || get_group_volume_name(datastore.spec, disk).empty())) {
      devices.insert(disk);
    }
  });
  return devices;
}

}  // namespace qfence
