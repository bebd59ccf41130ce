#include "core/storage/datastore_agent.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/guest_status.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence {
namespace {

using cluster_pb::Attachment;

// An iSCSI session holds a command for its replacement_timeout, by default 120 s.
constexpr Duration kMaxCommandLifetime = 130s;
constexpr Duration kProbeInterval = 1s;
constexpr int kMaxMissedProbeCount = kStorageDetectionMs / to_milliseconds(kProbeInterval);
constexpr Duration kInspectionInterval = 10s;
// A disk that is detached and attached again has a new Ceph client, and the same definition. A
// supervisor of version 0.5.0 does not number its reports, so only this interval reveals that.
constexpr Duration kReinspectionInterval = 60s;
constexpr Duration kFenceInterval = 2s;
constexpr Duration kMinRetryInterval = 100ms;
// A Ceph monitor commits about once a second, and elects a leader within 5 s.
constexpr Duration kFenceTimeout = 8s;
constexpr std::size_t kBackupFencerCount = 2;
constexpr Duration kNfsFencerDelay = 500ms;
constexpr Duration kIscsiFencerDelay = 2s;
constexpr int kSampleDiskCount = 64;

bool is_available(const Datastore& datastore, HostId host) {
  return datastore.get_attachment(host).health() == Attachment::AVAILABLE;
}

// Counts from 1 among the first hosts that reach `datastore`.
std::optional<std::size_t> find_backup_index(const ClusterState& state, const Datastore& datastore,
                                             HostId host) {
  std::size_t preceding_count = 0;
  for (const Host& other : state.get_hosts()) {
    preceding_count += other.id < host && is_available(datastore, other.id) ? 1 : 0;
  }
  return preceding_count < kBackupFencerCount ? std::optional(preceding_count + 1) : std::nullopt;
}

// A reservation rejects the writes of every host that has not registered. A host without a VM
// there may run domains that are yet to be imported, so its first verdict is awaited too.
bool are_guest_hosts_registered(const ClusterState& state, const Datastore& datastore) {
  return std::ranges::all_of(state.get_hosts(), [&](const Host& host) {
    return host.state != HostState::kOnline || is_available(datastore, host.id) ||
           ((!includes_host(datastore.spec, *host.spec) ||
             datastore.get_attachment(host.id).health() != Attachment::UNKNOWN) &&
            std::ranges::none_of(*host.vm_ids, [&](VmId id) {
              return std::ranges::binary_search(get_datastores(state).get_vm_datastores(id).current,
                                                datastore.id);
            }));
  });
}

// Keys and the reservation belong to the logical unit, so one datastore must not undo the fence of
// another one on it.
void set_unit_permissions(const ClusterState& state, const Datastore& datastore, HostId host,
                          storage_pb::Request::Probe& probe) {
  probe.set_may_reserve(are_guest_hosts_registered(state, datastore));
  for (const Datastore& other : get_datastores(state).datastores) {
    if (other.spec.type() == cluster_pb::DatastoreSpec::SCSI && !other.claim_token.empty() &&
        (datastore.claim_token.empty() || other.get_attachment(host).is_closed())) {
      probe.mutable_excluded_units()->insert({other.claim_token, other.get_name()});
    }
  }
  probe.set_keeps_reservation(
      std::ranges::any_of(get_datastores(state).list_unit_aliases(datastore),
                          [](const Datastore* alias) { return alias->spec.fencing(); }));
}

void set_iscsi_fields(const ClusterState& state, const Datastore& datastore, HostId host,
                      storage_pb::Request::Probe& probe) {
  const Attachment& committed = datastore.get_attachment(host);
  probe.set_lists_iscsi_sessions(datastore.spec.fencing() && state.has_feature_version(3) &&
                                 committed.iscsi_sessions_size() < kMaxIscsiSessionCount);
  *probe.mutable_committed_sessions() = committed.iscsi_sessions();
  // Labelling reads the whole volume, so only the first hosts do it.
  if (!datastore.spec.slot_volume().empty() && committed.slot_volume().location().empty() &&
      is_available(datastore, host) && find_backup_index(state, datastore, host)) {
    probe.set_may_label_slot_volume(true);
    const std::set<std::string> devices = list_possible_volume_aliases(state, datastore);
    probe.mutable_disk_devices()->Assign(devices.begin(), devices.end());
  }
}

void merge_iscsi_access(const storage_pb::Reply& reply, Attachment& attachment) {
  merge_iscsi_sessions(reply.iscsi_sessions(), *attachment.mutable_iscsi_sessions());
  attachment.set_iscsi_error(sanitize_text(reply.iscsi_error()));
  if (reply.has_slot_volume()) {
    cluster_pb::SlotVolumeAccess& access = *attachment.mutable_slot_volume();
    access.set_location(sanitize_text(reply.slot_volume().location()));
    access.set_extent_count(reply.slot_volume().extent_count());
    access.set_is_ready(reply.slot_volume().is_ready());
    access.set_error(sanitize_text(reply.slot_volume().error()));
  }
}

void set_takeover_fields(const ClusterState& state, const Datastore& datastore,
                         storage_pb::Request::Probe& probe) {
  for (const Vm& vm : state.get_vms()) {
    if (probe.sample_disks_size() < kSampleDiskCount &&
        std::ranges::binary_search(get_required_datastores(state, vm), datastore.id)) {
      const std::vector<std::string> disks = list_inspected_disks(state, vm, datastore);
      probe.mutable_sample_disks()->Add(disks.begin(), disks.end());
    }
  }
}

// A new Ceph client needs the monitors and several round trips, whereas a running guest needs only
// the OSDs. So if a helper has never reached the pool, only a guest's own I/O shows a loss.
bool may_guests_reach_pool(const ClusterState& state, const Host& host,
                           const Datastore& datastore) {
  if (datastore.spec.type() != cluster_pb::DatastoreSpec::RBD ||
      datastore.get_attachment(host.id).health() == Attachment::LOST) {
    return false;
  }
  auto guests = *host.vm_ids | std::views::filter([&](VmId id) {
    return std::ranges::binary_search(get_datastores(state).get_vm_datastores(id).current,
                                      datastore.id);
  });
  return !guests.empty() && std::ranges::none_of(guests, [&](VmId id) {
    return get_guest_status(*state.find_vm(id)).condition().state() == "io_blocked";
  });
}

// Returns nullopt until the probes allow a verdict.
std::optional<Attachment> derive_attachment(const Attachment& committed,
                                            const std::optional<storage_pb::Reply>& reply,
                                            int missed_round_count) {
  const bool has_error = reply && !reply->error().empty();
  const bool was_available = committed.health() == Attachment::AVAILABLE ||
                             committed.health() == Attachment::LOST || committed.changed_ms() != 0;
  if (committed.health() == Attachment::LOST && reply && reply->has_helper_ended()) {
    return std::nullopt;
  }
  Attachment attachment = committed;
  if (missed_round_count > kMaxMissedProbeCount || (has_error && !was_available) ||
      (has_error && reply->is_misconfigured())) {
    const bool is_lost = was_available && missed_round_count > kMaxMissedProbeCount;
    attachment.set_health(is_lost ? Attachment::LOST : Attachment::UNUSABLE);
    if (committed.health() != Attachment::LOST || !is_lost) {
      attachment.set_error(has_error ? sanitize_text(reply->error()) : "it does not answer");
    }
    return attachment;
  }
  if (!reply || has_error) {
    return std::nullopt;
  }
  attachment.set_is_registering(reply->needs_registration());
  attachment.set_lock_timeout_ms(reply->lock_timeout_ms());
  if (reply->has_nfs_client()) {
    *attachment.mutable_nfs_client() = reply->nfs_client();
  }
  merge_iscsi_access(*reply, attachment);
  if (!reply->has_unregistered_path()) {
    attachment.set_health(Attachment::AVAILABLE);
    attachment.clear_error();
  }
  return attachment;
}

// The leader fences, because it is known to be alive. Others join in if it cannot. Returns the
// position of `host` among the fencers, or nullopt if it is none.
std::optional<std::size_t> find_fencer_index(const ClusterState& state, const Datastore& datastore,
                                             HostId host, bool is_leader, bool is_overdue) {
  if (!is_available(datastore, host) || (!is_leader && !is_overdue)) {
    return std::nullopt;
  }
  return is_leader ? 0 : find_backup_index(state, datastore, host);
}

// An NFS server keeps only the newest replacement, so the fencers must not add theirs at once. On
// iSCSI, only the first fencer finds the registrations that permit it to skip the drain time.
Duration get_fence_step_delay(const cluster_pb::StorageFence& fence, std::size_t fencer_index) {
  if (!fence.iscsi_sessions().empty()) {
    return fencer_index > 1 ? kIscsiFencerDelay : 0s;
  }
  return fence.has_nfs_client() && !fence.has_nfs_replacement()
             ? fencer_index * kNfsFencerDelay + fence.spent_replacement_count() * kMinRetryInterval
             : 0s;
}

}  // namespace

storage_pb::Request make_storage_request(const ClusterState& state, const Host& host,
                                         const Datastore& datastore) {
  storage_pb::Request request;
  request.set_datastore(datastore.id.get_value());
  *request.mutable_spec() = datastore.spec;
  request.set_cluster_id(state.get_cluster_id());
  request.set_host(host.id.get_value());
  request.set_incarnation(host.incarnation.get_value());
  request.set_slot_volume(datastore.get_attachment(host.id).slot_volume().volume());
  return request;
}

void add_slot_extents(const ClusterState& state, HostId host, Incarnation incarnation,
                      storage_pb::Request& request) {
  if (const auto* volume = get_datastores(state).slot_volumes.find(request.slot_volume())) {
    request.mutable_slot_extents()->MergeFrom(list_slot_extents(*volume, host, incarnation));
  }
}

void set_claim_fields(const ClusterState& state, const Datastore& datastore,
                      storage_pb::Request::Probe& probe) {
  probe.set_claim_token(datastore.claim_token);
  const std::uint64_t epoch_floor = state.get_data().epoch_floor.get_value();
  probe.set_restore_epoch(nbd::get_generation(epoch_floor) != 0 ? epoch_floor : 0);
}

cluster_pb::ReportDatastore& DatastoreAgent::Round::add_report(const Datastore& datastore) {
  cluster_pb::ReportDatastore& report = *output.reports.emplace_back().mutable_report_datastore();
  report.set_host(host.id.get_value());
  report.set_incarnation(host.incarnation.get_value());
  report.set_datastore(datastore.id.get_value());
  return report;
}

void DatastoreAgent::handle_reply(storage_pb::Reply reply) {
  for (auto& [key, task] : tasks_) {
    if (task.request_id == reply.id()) {
      task.request_id = 0;
      task.has_helper_succeeded =
          reply.error().empty() || (task.has_helper_succeeded && !reply.has_helper_ended());
      if (reply.error().empty() || reply.is_misconfigured()) {
        task.missed_round_count = 0;
      }
      // A start awaits a fence or an inspection, so their retries begin early, and then back off.
      if (!reply.error().empty() && std::get<TaskKind>(key) != TaskKind::kProbe) {
        const Duration backoff = std::max(task.request_time - task.first_time, kMinRetryInterval);
        task.next_time = std::min(task.next_time, task.request_time + backoff);
      }
      task.reply = std::move(reply);
      task.reply_loss_count = task.request_loss_count;
      return;
    }
  }
}

std::vector<DatastoreId> DatastoreAgent::list_lost_claims() const {
  std::vector<DatastoreId> ids;
  for (const auto& [key, task] : tasks_) {
    if (task.reply && task.reply->is_claim_lost()) {
      ids.push_back(std::get<DatastoreId>(key));
    }
  }
  return ids;
}

DatastoreAgentOutput DatastoreAgent::take_output(const ClusterState& state, const Host& host,
                                                 HostId leader,
                                                 const std::vector<VmId>& running_vms,
                                                 MonotonicTime now) {
  Round round{state, host, now};
  const DatastoreTable& table = get_datastores(state);
  for (const Datastore& datastore : table.datastores) {
    if (!includes_host(datastore.spec, *host.spec) ||
        datastore.get_attachment(host.id).is_closed()) {
      continue;
    }
    run_probe(round, datastore);
    for (const cluster_pb::StorageFence& fence : datastore.fences) {
      if (const auto index =
              find_fencer_index(state, datastore, host.id, host.id == leader,
                                !fence.error().empty() || !is_available(datastore, leader))) {
        run_fence(round, datastore, fence, get_fence_step_delay(fence, *index));
      }
    }
  }
  for (const VmId id : running_vms) {
    const Vm& vm = *state.find_vm(id);
    for (const DatastoreId datastore_id : list_fenced_datastores(state, vm)) {
      const Datastore& datastore = *table.find_datastore(datastore_id);
      if (datastore.spec.fencing() && is_available(datastore, host.id) &&
          vm.migration_phase == MigrationPhase::kNone &&
          (!table.is_inspected(vm, datastore_id) ||
           datastore.spec.type() == cluster_pb::DatastoreSpec::RBD)) {
        run_inspection(round, datastore, vm);
      }
    }
  }
  erase_unneeded_tasks(round);
  return std::move(round.output);
}

DatastoreAgent::Task& DatastoreAgent::get_task(const TaskKey& key, MonotonicTime first_time) {
  Task& task = tasks_.try_emplace(key, Task{.first_time = first_time, .next_time = first_time})
                   .first->second;
  task.is_needed = true;
  return task;
}

storage_pb::Request* DatastoreAgent::start_request(Round& round, const Datastore& datastore,
                                                   Task& task, Duration interval) {
  const bool is_due = round.now >= task.next_time;
  if (is_due) {
    task.next_time = round.now + interval;
    ++task.missed_round_count;
  }
  round.output.next_wakeup = std::min(round.output.next_wakeup, task.next_time);
  if (!is_due || task.request_id != 0) {
    return nullptr;
  }
  task.request_id = ++last_request_id_;
  task.request_time = round.now;
  storage_pb::Request& request =
      round.output.requests.emplace_back(make_storage_request(round.state, round.host, datastore));
  request.set_id(task.request_id);
  return &request;
}

void DatastoreAgent::run_probe(Round& round, const Datastore& datastore) {
  const std::size_t definition_hash = std::hash<std::string>()(datastore.spec.SerializeAsString());
  Task& task = get_task(
      {TaskKind::kProbe, datastore.id, definition_hash, round.host.incarnation.get_value()},
      round.now);
  const Attachment& committed = datastore.get_attachment(round.host.id);
  const bool is_scsi = datastore.spec.type() == cluster_pb::DatastoreSpec::SCSI;
  // Invariant: is_registering is committed from before a REGISTER until after its reply. This host
  // cannot know whether a report that clears it has committed, so it must then set it anew.
  // An earlier task's REGISTER gets no reply, so its flag stays set until it has timed out.
  task.has_inherited_registration |=
      committed.is_registering() && task.next_time == task.first_time;
  if (task.reply && task.reply->error().empty() && !task.reply->needs_registration()) {
    task.registration_version.reset();
  }
  const bool may_register = committed.is_registering() && task.registration_version &&
                            committed.version() > *task.registration_version;
  if (storage_pb::Request* request = start_request(round, datastore, task, kProbeInterval)) {
    storage_pb::Request::Probe& probe = *request->mutable_probe();
    set_claim_fields(round.state, datastore, probe);
    probe.set_may_register(may_register);
    probe.set_identifies_nfs_client(datastore.spec.fencing() && round.state.has_feature_version(3));
    if (is_scsi) {
      set_unit_permissions(round.state, datastore, round.host.id, probe);
      set_iscsi_fields(round.state, datastore, round.host.id, probe);
    }
    if (!datastore.spec.take_over_from().empty()) {
      set_takeover_fields(round.state, datastore, probe);
    }
    task.request_loss_count = datastore.loss_count;
  }
  std::optional<Attachment> attachment =
      derive_attachment(committed, task.reply, task.missed_round_count);
  if (attachment && attachment->health() == Attachment::LOST && !task.has_helper_succeeded &&
      may_guests_reach_pool(round.state, round.host, datastore)) {
    attachment->set_health(Attachment::UNUSABLE);
  }
  if (attachment && attachment->health() == Attachment::AVAILABLE) {
    attachment->set_confirmed_loss_count(task.reply_loss_count);
    attachment->set_is_released(is_scsi && !datastore.spec.fencing() && task.reply &&
                                (committed.is_released() || !task.reply->has_unregistered_path()));
  }
  if (attachment && attachment->has_slot_volume()) {
    attachment->mutable_slot_volume()->set_required_range(get_required_slot_range(round.host));
  }
  if (attachment && task.has_inherited_registration &&
      round.now < task.first_time + kMaxCommandLifetime) {
    attachment->set_is_registering(true);
  }
  const bool awaits_permission = task.reply && task.reply->needs_registration() && !may_register;
  if (awaits_permission) {
    task.registration_version = committed.version();
  }
  if (attachment &&
      (awaits_permission || attachment->SerializeAsString() != committed.SerializeAsString())) {
    cluster_pb::ReportDatastore::Health& health = *round.add_report(datastore).mutable_health();
    *health.mutable_attachment() = *attachment;
    health.set_claim_token(task.reply ? task.reply->claim_token() : "");
  }
}

void DatastoreAgent::run_inspection(Round& round, const Datastore& datastore, const Vm& vm) {
  const std::vector<std::string> disks = list_inspected_disks(round.state, vm, datastore);
  const bool is_inspected = get_datastores(round.state).is_inspected(vm, datastore.id);
  const std::uint64_t device_sequence = get_guest_status(vm).condition().device_sequence();
  const std::size_t instance_hash = std::hash<std::string>()(
      fmt::format("{} {} {} {}", vm.epoch, is_inspected, device_sequence, fmt::join(disks, " ")));
  Task& task =
      get_task({TaskKind::kInspect, datastore.id, vm.id.get_value(), instance_hash}, round.now);
  if (storage_pb::Request* request = start_request(
          round, datastore, task, is_inspected ? kReinspectionInterval : kInspectionInterval)) {
    request->mutable_inspect()->mutable_disks()->Assign(disks.begin(), disks.end());
    request->mutable_inspect()->set_nvram(
        round.state.get_data().definition_index.get_storage_profile(vm).nvram_image);
    if (const auto* previous = get_datastores(round.state).instances.find(vm.id.get_value());
        previous != nullptr && Epoch(previous->epoch()) < vm.epoch) {
      for (const cluster_pb::Inspection& inspection : previous->inspections()) {
        if (DatastoreId(inspection.datastore()) == datastore.id) {
          *request->mutable_inspect()->mutable_previous_images() = inspection.images();
        }
      }
    }
  }
  if (task.reply && task.reply->error().empty() &&
      (!is_inspected || has_reopened_image(round.state, vm, task.reply->images()))) {
    auto& instance = *round.add_report(datastore).mutable_instance();
    instance.set_vm(vm.id.get_value());
    instance.set_epoch(vm.epoch.get_value());
    instance.set_device_sequence(device_sequence);
    *instance.mutable_images() = task.reply->images();
    instance.mutable_disks()->Assign(disks.begin(), disks.end());
  }
}

void DatastoreAgent::run_fence(Round& round, const Datastore& datastore,
                               const cluster_pb::StorageFence& fence, Duration delay) {
  const std::size_t step_hash = std::hash<std::string>()(
      fmt::format("{} {} {}", fence.incarnation(), fence.spent_replacement_count(),
                  fence.has_nfs_replacement()));
  Task& task =
      get_task({TaskKind::kFence, datastore.id, fence.host(), step_hash}, round.now + delay);
  const bool is_confirmed = task.reply && task.reply->error().empty();
  const bool is_final = is_confirmed || (task.reply && task.reply->has_spent_replacement());
  const Host* host = round.state.find_host(HostId(fence.host()));
  const bool is_obsolete = host == nullptr || host->incarnation != Incarnation(fence.incarnation());
  if (storage_pb::Request* request =
          is_final ? nullptr : start_request(round, datastore, task, kFenceInterval)) {
    *request->mutable_fence() = fence;
    if (is_obsolete) {
      request->mutable_fence()->clear_iscsi_sessions();  // The next incarnation uses them.
    }
  }
  // The state keeps the first error, and drops a failed fence once its host has joined again.
  const bool needs_error = fence.error().empty() || (is_obsolete && !fence.has_nfs_replacement());
  if (is_final || (needs_error && (task.reply || round.now >= task.first_time + kFenceTimeout))) {
    auto& result = *round.add_report(datastore).mutable_fence_result();
    result.set_host(fence.host());
    result.set_incarnation(fence.incarnation());
    result.set_error(task.reply ? sanitize_text(task.reply->error())
                                : "the storage does not answer");
    result.set_is_abort_acknowledged(is_confirmed && task.reply->is_abort_acknowledged());
    result.set_are_sessions_reinstated(is_confirmed && task.reply->are_sessions_reinstated());
    result.set_reinstatement_error(is_confirmed ? sanitize_text(task.reply->reinstatement_error())
                                                : "");
    if (is_final && task.reply->has_added_replacement()) {
      *result.mutable_added_replacement() = task.reply->added_replacement();
    } else if (is_final && task.reply->has_spent_replacement()) {
      *result.mutable_spent_replacement() = task.reply->spent_replacement();
    }
  }
}

void DatastoreAgent::erase_unneeded_tasks(Round& round) {
  std::vector<storage_pb::Request> terminations;
  for (auto entry = tasks_.begin(); entry != tasks_.end();) {
    if (std::exchange(entry->second.is_needed, false)) {
      ++entry;
      continue;
    }
    if (std::get<TaskKind>(entry->first) == TaskKind::kProbe) {
      terminations.emplace_back().set_datastore(std::get<DatastoreId>(entry->first).get_value());
    }
    entry = tasks_.erase(entry);
  }
  // A new definition or incarnation gets a new helper.
  round.output.requests.insert(round.output.requests.begin(), terminations.begin(),
                               terminations.end());
}

}  // namespace qfence
