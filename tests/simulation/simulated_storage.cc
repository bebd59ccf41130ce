#include "simulation/simulated_storage.h"

#include "base/instrumentation.h"
#include "core/state/datastores/storage_access.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

constexpr Duration kUnreachableTimeout = 2s;
constexpr std::string_view kExtraSuffix = "-extra";

bool lists_client(const cluster_pb::StorageFence& fence, const std::string& image_id, Epoch epoch) {
  return std::ranges::any_of(fence.images(), [&](const cluster_pb::RbdImage& image) {
    return image.id() == image_id && image.clients(0) == std::to_string(epoch.get_value());
  });
}

bool has_nvram_on_nfs(const Vm& vm) {
  return vm.spec->libvirt_xml().find("<nvram>" + make_nfs_spec().path()) != std::string::npos;
}

// Whether a fence that rejects the disk's writes leaves that instance an image to write.
bool has_unfenced_image(const cluster_pb::StorageFence& fence, const Vm& vm, Epoch epoch) {
  const std::string& xml = vm.spec->libvirt_xml();
  const std::string extra_image = vm.get_name() + std::string(kExtraSuffix);
  return xml.find("<nvram>/") != std::string::npos ||
         (!fence.images().empty() && xml.find(extra_image) != std::string::npos &&
          !lists_client(fence, extra_image, epoch));
}

}  // namespace

cluster_pb::DatastoreSpec make_rbd_spec() {
  cluster_pb::DatastoreSpec spec;
  spec.set_name("RBD");
  spec.set_type(cluster_pb::DatastoreSpec::RBD);
  spec.set_pool("vms");
  return spec;
}

cluster_pb::DatastoreSpec make_nfs_spec() {
  cluster_pb::DatastoreSpec spec;
  spec.set_name("NFS");
  spec.set_type(cluster_pb::DatastoreSpec::NFS);
  spec.set_path("/srv/vms");
  return spec;
}

std::string make_domain_xml(const cluster_pb::DatastoreSpec& spec, const std::string& vm,
                            ExtraImage extra_image) {
  // The simulated hosts report no shared directory, so a file would pin its VM to one of them.
  const std::string source = !spec.pool().empty()          ? "protocol='rbd' name='" + spec.pool()
                             : spec.volume_group().empty() ? "dev='" + spec.path()
                                                           : "dev='/dev/" + spec.volume_group();
  const std::string extra_source = fmt::format("<source {}/{}{}'/>", source, vm, kExtraSuffix);
  std::string firmware;
  if (extra_image == ExtraImage::kNvramOnDatastore) {
    firmware = fmt::format("<os><nvram>{}</nvram></os>", extra_source);
  } else if (extra_image == ExtraImage::kNvramElsewhere) {
    firmware = fmt::format("<os><nvram>/nvram/{}</nvram></os>", vm);
  } else if (extra_image == ExtraImage::kNvramOnNfs) {
    firmware = fmt::format("<os><nvram>{}/{}</nvram></os>", make_nfs_spec().path(), vm);
  }
  return fmt::format("<domain>{}<devices><disk><source {}/{}'/>{}</disk></devices></domain>",
                     firmware, source, vm,
                     extra_image == ExtraImage::kBackingImage
                         ? fmt::format("<backingStore>{}</backingStore>", extra_source)
                         : "");
}

void SimulatedStorage::cut_host(HostId host, Duration duration) {
  cut_end_times_[host] = std::max(cut_end_times_[host], environment_.get_time() + duration);
}

void SimulatedStorage::handle_request(const storage_pb::Request& request,
                                      const StorageReplyHandler& respond) {
  if (!request.has_spec()) {
    return;  // It only ends a helper.
  }
  if (iscsi_target_ != nullptr) {
    iscsi_target_->check_request(request);
  }
  Random& random = environment_.random;
  const bool is_late = random.draw_percent(fault_percent_);
  const bool is_reply_lost = random.draw_percent(fault_percent_) ||
                             (request.has_fence() && std::exchange(loses_next_fence_reply_, false));
  const bool is_last_step = request.has_fence() && request.fence().has_nfs_client() ==
                                                       request.fence().has_nfs_replacement();
  const Duration delay = std::max({random.draw_duration(1ms, is_late ? 60s : 100ms),
                                   cut_end_times_[HostId(request.host())] - environment_.get_time(),
                                   is_last_step ? fence_delay_ : 0s});
  storage_pb::Reply timeout;
  timeout.set_id(request.id());
  timeout.set_error("timed out");
  if (!environment_.slots.is_reachable(HostId(request.host()),
                                       {.datastore = request.datastore()})) {
    environment_.scheduler.schedule_task(kUnreachableTimeout, [=] { respond(timeout); });
    return;
  }
  if (request.has_fence() && (ignores_fences_ || random.draw_percent(2 * fault_percent_))) {
    environment_.scheduler.schedule_task(delay, [=] { respond(timeout); });  // It has no effect.
    return;
  }
  // A fence can take effect after its helper has given up.
  const bool has_timeout = request.has_fence() && delay > 10s;
  if (has_timeout) {
    environment_.scheduler.schedule_task(10s, [=] { respond(timeout); });
  }
  environment_.scheduler.schedule_task(delay, [=, this] {
    storage_pb::Reply reply;
    reply.set_id(request.id());
    execute_request(request, reply);
    if (!has_timeout) {
      respond(is_reply_lost ? timeout : reply);
    }
  });
}

void SimulatedStorage::execute_request(const storage_pb::Request& request,
                                       storage_pb::Reply& reply) {
  const Key key{HostId(request.host()), Incarnation(request.incarnation())};
  const bool is_scsi = spec_.type() == cluster_pb::DatastoreSpec::SCSI;
  if (spec_.type() == cluster_pb::DatastoreSpec::NFS) {
    execute_nfs_request(request, reply);
  } else if (request.has_probe() && is_scsi) {
    const auto needs_registration = [&] {
      return !keys_.contains(key) || hosts_with_new_path_.contains(key.first);
    };
    if (needs_registration() && request.probe().may_register()) {
      register_key(key);
    }
    reply.set_needs_registration(needs_registration());
    reply.set_has_unregistered_path(needs_registration());
    if (iscsi_target_ != nullptr) {
      iscsi_target_->answer_probe(request, reply);
    }
  } else if (request.has_inspect() && !is_scsi) {
    const std::string& disk = request.inspect().disks(0);
    const std::string vm = disk.substr(disk.find('/') + 1);
    const std::vector<WriterRecord> writers = environment_.writes.get_writers(vm);
    if (writers.empty() || writers.back().host != key.first) {
      reply.set_error("no client of this host has the image open");
      return;
    }
    for (const std::string& identity : request.inspect().disks()) {
      cluster_pb::RbdImage& image = *reply.add_images();
      image.set_id(identity.substr(identity.find('/') + 1));
      image.add_clients(std::to_string(writers.back().epoch.get_value()));
    }
  } else if (request.has_fence() && is_scsi && !keys_.contains(key)) {
    reply.set_error("reservation conflict");
  } else if (request.has_fence()) {
    fence_host(request.fence(), reply);
  }
}

// A host keeps its owner in every incarnation.
void SimulatedStorage::execute_nfs_request(const storage_pb::Request& request,
                                           storage_pb::Reply& reply) {
  const cluster_pb::StorageFence& fence = request.fence();
  if (request.probe().identifies_nfs_client()) {
    reply.mutable_nfs_client()->set_owner(std::to_string(request.host()));
  } else if (request.has_inspect()) {
    const std::string vm =
        request.inspect().disks(0).substr(request.inspect().disks(0).rfind('/') + 1);
    const std::vector<WriterRecord> writers = environment_.writes.get_writers(vm);
    if (writers.empty() || writers.back().host != HostId(request.host())) {
      reply.set_error("QEMU holds no lock");
      return;
    }
    if (request.inspect().disks(0) != request.inspect().nvram()) {
      environment_.writes.record_lock(vm, writers.back().epoch);
    }
  } else if (fence.has_nfs_replacement()) {
    *reply.mutable_spent_replacement() = fence.nfs_replacement();
    std::uint64_t& unconfirmed_id = unconfirmed_client_ids_[fence.nfs_client().owner()];
    if (unconfirmed_id != fence.nfs_replacement().client_id()) {
      reply.set_error("NFS4ERR_STALE_CLIENTID");
      return;
    }
    unconfirmed_id = 0;
    fence_host(fence, reply);
  } else if (request.has_fence()) {
    reply.mutable_added_replacement()->set_client_id(++last_client_id_);
    unconfirmed_client_ids_[fence.nfs_client().owner()] = last_client_id_;
  }
}

// A registration admits each write of the host, whatever was preempted before.
void SimulatedStorage::register_key(const Key& key) {
  keys_.insert(key);
  hosts_with_new_path_.erase(key.first);
  const ClusterState& state = cluster_.get_state();
  const DatastoreId id = get_datastores(state).find_datastore(spec_.name())->id;
  for (const Vm& vm : state.get_vms()) {
    const cluster_pb::InstanceRecord* record = get_datastores(state).find_instance(vm);
    for (const WriterRecord& writer : environment_.writes.get_writers(vm.get_name())) {
      QFENCE_REQUIRE(Key(writer.host, writer.incarnation) != key || writer.epoch != vm.epoch ||
                         !get_datastores(state).is_inspected(vm, id) || !record->is_closed(),
                     "P1: host {} registers again, although its fence counts for {}", key.first,
                     vm.get_name());
    }
  }
}

void SimulatedStorage::fence_host(const cluster_pb::StorageFence& fence, storage_pb::Reply& reply) {
  const ClusterState& state = cluster_.get_state();
  const Key victim{HostId(fence.host()), Incarnation(fence.incarnation())};
  if (const Host* host = state.find_host(victim.first);
      host != nullptr && host->incarnation != victim.second) {
    QFENCE_PROBE("storage_fence_after_join");
  }
  const bool is_scsi = spec_.type() == cluster_pb::DatastoreSpec::SCSI;
  // A preemption that times out has removed the key, and is still aborting commands.
  reply.set_is_abort_acknowledged(is_scsi && keys_.contains(victim) &&
                                  !environment_.random.draw_percent(fault_percent_));
  const bool have_commands_ended =
      iscsi_target_ != nullptr &&
      iscsi_target_->reinstate_sessions(fence, keys_.contains(victim), reply);
  keys_.erase(keys_.lower_bound({victim.first, Incarnation()}), keys_.upper_bound(victim));
  for (const Vm& vm : state.get_vms()) {
    for (const WriterRecord& writer : environment_.writes.get_writers(vm.get_name())) {
      const bool is_listed = lists_client(fence, vm.get_name(), writer.epoch);
      const bool is_preempted = is_scsi && writer.host == victim.first &&
                                writer.incarnation <= victim.second &&
                                vm.spec->libvirt_xml() == make_domain_xml(spec_, vm.get_name());
      const bool loses_lock = fence.has_nfs_client() && writer.host == victim.first &&
                              vm.spec->libvirt_xml().find(spec_.path()) != std::string::npos;
      if (!is_listed && !is_preempted && !loses_lock) {
        continue;
      }
      const Host* host = state.find_host(writer.host);
      QFENCE_REQUIRE(host == nullptr || host->incarnation != writer.incarnation ||
                         host->state != HostState::kOnline ||
                         environment_.vm_faults[vm.get_name()].has_queued_write,
                     "cascade: a storage fence hits {} on healthy host {}", vm.get_name(),
                     writer.host);
      if (has_nvram_on_nfs(vm)) {
        environment_.writes.record_partial_exclusion(vm.get_name(), writer.epoch, spec_.name());
        continue;
      }
      if (has_unfenced_image(fence, vm, writer.epoch) &&
          environment_.writes.has_lost_win(writer.host, writer.incarnation)) {
        continue;  // It can still write that image.
      }
      if (is_listed || loses_lock || have_commands_ended ||
          (spec_.trust_abort() && reply.is_abort_acknowledged())) {
        environment_.writes.record_exclusion(vm.get_name(), writer.epoch);
        continue;
      }
      // Like LIO, the target executes the commands that it accepted before the preemption.
      environment_.scheduler.schedule_task(9s, [this, name = vm.get_name(), epoch = writer.epoch] {
        environment_.writes.record_exclusion(name, epoch);
      });
    }
  }
}

}  // namespace qfence
