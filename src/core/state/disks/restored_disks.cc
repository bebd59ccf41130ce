#include "core/state/disks/restored_disks.h"

#include <algorithm>
#include <map>

#include "core/state/disks/disk_records.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/migration/version_3.h"

namespace qfence {
namespace {

using cluster_pb::Image;
using cluster_pb::VmDisks;

std::map<std::string_view, const VmDisks*> index_live_records(const cluster_pb::Backup& backup) {
  std::map<std::string_view, const VmDisks*> records;
  for (const VmDisks& disks : backup.disks()) {
    if (disks.vm() != 0) {
      records.emplace(disks.vm_name(), &disks);
    }
  }
  return records;
}

// The old cluster may have run on after the backup, so a job can have ended in a switch, and a
// confirmation can have been used.
VmDisks restore_record(const ClusterState& state, const cluster_pb::Backup& backup, VmDisks disks) {
  std::set<std::string> sources;
  for (Image& image : *disks.mutable_images()) {
    sources.insert(image.source());
    image.clear_confirmed_generation();
    image.clear_overrides_label();
    image.clear_inspected();
    image.set_local_host(find_restored_host(state, backup, image.local_host()).get_value());
  }
  release_images(disks, sources);
  erase_images(disks, [](const Image& image) {
    return image.role() == Image::UNNAMED && !is_superseded(image);
  });
  disks.clear_problem();
  return disks;
}

// For an image that no host has resolved. Every release records a switch beside a file.
bool may_hold_label(const std::string& source, bool has_records) {
  return (source.starts_with('/') && !source.starts_with("/dev/")) ||
         !get_shard_export(source).empty() || (has_records && source.starts_with("rbd:"));
}

}  // namespace

HostId find_restored_host(const ClusterState& state, const cluster_pb::Backup& backup,
                          std::uint64_t host_id) {
  const auto index =
      static_cast<int>(std::ranges::find(backup.host_ids(), host_id) - backup.host_ids().begin());
  const Host* host = index < std::min(backup.hosts_size(), backup.host_ids_size())
                         ? state.find_host(backup.hosts(index).name())
                         : nullptr;
  return host != nullptr ? host->id : HostId();
}

Status restore_disks(const cluster_pb::Backup& backup, Transaction& transaction) {
  const ClusterState state = transaction.get_state();
  StateData& data = transaction.get_data();
  const std::map<std::string_view, const VmDisks*> records = index_live_records(backup);
  for (const Vm& vm : state.get_vms()) {
    if (const auto record = records.find(vm.get_name()); record != records.end()) {
      VmDisks disks = restore_record(state, backup, *record->second);
      disks.set_vm(vm.id.get_value());
      bind_definitions(data.definition_index.get_definitions(vm.id), disks);
      for (Image& image : *disks.mutable_images()) {
        image.set_was_written(image.was_written() || (image.role() == Image::TOP &&
                                                      !get_shard_export(image.source()).empty()));
      }
      data.disk_table.insert_record(std::move(disks));
    } else if (!vm.spec->libvirt_xml().empty()) {
      data.disk_table.insert_record(derive_disks(state, vm, true));
    }
    clear_version_2_records(data, vm.id);
  }
  for (const VmDisks& original : backup.disks()) {
    if (original.vm() == 0) {
      VmDisks disks = restore_record(state, backup, original);
      data.last_vm_id = data.last_vm_id.get_next();
      disks.set_vm(data.last_vm_id.get_value());
      const bool is_released = is_released_record(disks);
      store_retired_disks(data, std::move(disks), is_released);
    }
  }
  return {};
}

std::vector<std::string> disable_unverifiable_vms(cluster_pb::Backup& backup) {
  const std::map<std::string_view, const VmDisks*> records = index_live_records(backup);
  std::vector<std::string> names;
  for (cluster_pb::VmSpec& spec : *backup.mutable_vms()) {
    const auto record = records.find(spec.name());
    const bool has_record = record != records.end();
    const auto is_verifiable = [&](const DiskSummary& disk) {
      const Image* image = has_record ? find_image(*record->second, disk.get_top_image()) : nullptr;
      return disk.is_transient || (image != nullptr && image->has_resolved()
                                       ? image->resolved().can_hold_label()
                                       : may_hold_label(disk.get_top_image(), has_record));
    };
    if ((!spec.has_enabled() || spec.enabled()) &&
        !std::ranges::all_of(summarize_definition(spec)->disks, is_verifiable)) {
      spec.set_enabled(false);
      names.push_back(spec.name());
    }
  }
  return names;
}

}  // namespace qfence
