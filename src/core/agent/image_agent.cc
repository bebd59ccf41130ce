#include "core/agent/image_agent.h"

#include <algorithm>

#include "base/text.h"
#include "core/agent/version_2_image_checks.h"
#include "core/state/disks/image_claims.h"
#include "core/state/guests/guest_status.h"
#include "core/storage/image_labels.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;
using storage_pb::ImageFacts;
using storage_pb::ImageQuery;
using supervisor_pb::Failure;
using supervisor_pb::Response;

// A label only protects a restore, so a guest waits no longer for it. Its write continues.
constexpr Duration kLabelTimeout = 2s;
// No event tells this host that the other VM of a collision has changed.
constexpr Duration kCollisionCheckInterval = 5s;

Response make_failure(FailureKind kind, const Error& error) {
  Response response;
  response.mutable_failure()->set_kind(kind);
  response.mutable_failure()->set_message(error.message);
  return response;
}

// Returns nullopt while the resolution may still succeed.
std::optional<Response> find_resolution_failure(const ImageResolution& resolution) {
  const std::optional<Error> error = resolution.find_error();
  if (!error) {
    return std::nullopt;
  }
  return make_failure(
      error->code == ErrorCode::kSystem ? Failure::STORAGE_UNAVAILABLE : Failure::OTHER, *error);
}

// A VM that has never started has no keys, so only its source can match the target of a link.
Status check_link_targets(const DiskTable& table, VmId vm, const std::vector<ImageFacts>& images) {
  for (const ImageFacts& facts : images) {
    cluster_pb::Image target;
    target.set_source(facts.overlapping_source().empty() ? facts.canonical_path()
                                                         : facts.overlapping_source());
    if (const DiskTable::User user = table.find_other_user(vm, target, DiskTable::Use::kExclusive);
        user.image != nullptr && facts.image().role() != ResolvedImage::BACKING) {
      return make_error(ErrorCode::kConflict, "disk {} is also writable by VM {}",
                        sanitize_text(facts.image().source()), table.get_disks(user.vm).vm_name());
    }
  }
  return {};
}

// Has the helper compare each new writable image with the disks of the VMs that have no keys,
// because they have not run since they were added, or since the upgrade.
void add_unresolved_sources(const ClusterState& state, const Vm& vm,
                            std::vector<ImageQuery>& queries) {
  const DiskTable& table = state.get_data().disk_table;
  for (ImageQuery& query : queries) {
    const cluster_pb::Image* own = find_image(table.get_disks(vm.id), query.image().source());
    if (query.image().role() != ResolvedImage::AUXILIARY ||
        (own != nullptr && own->was_written()) ||
        !WritableDisk{query.image().source()}.is_resolvable()) {
      continue;
    }
    const auto add_source = [&](VmId owner, const std::string& source) {
      if (owner != vm.id && WritableDisk{source}.is_resolvable() && is_valid_utf8(source)) {
        query.add_compared_sources(source);
      }
    };
    for (const cluster_pb::VmDisks& disks : table.get_records()) {
      for (const cluster_pb::Image& image : disks.images()) {
        if (!image.has_resolved() && is_written(image) && !image.is_shareable()) {
          add_source(VmId(disks.vm()), image.source());
        }
      }
    }
    if (!state.has_feature_version(3)) {
      for (const auto& [owner, disk] : state.get_data().disk_claims.list_claims()) {
        add_source(disk.is_written() && !disk.is_shareable ? owner : vm.id, disk.identity);
      }
    }
  }
}

}  // namespace

// One pass over one instance.
class ImageAgent::Reconciliation {
 public:
  Reconciliation(ImageRound& round, const Vm& vm, const InstanceReport* report, Instance& instance,
                 std::vector<cluster_pb::Command>& commands)
      : round_(round),
        state_(round.state),
        vm_(vm),
        disks_(state_.get_data().disk_table.get_disks(vm.id)),
        instance_(instance),
        commands_(commands),
        is_current_(vm.host == round.host.id && vm.epoch == instance.epoch),
        is_open_(is_current_ && report != nullptr &&
                 (report->phase == InstancePhase::kRunning ||
                  report->phase == InstancePhase::kSendFailed)) {}

  bool is_open() const { return is_open_; }

  void reconcile_definition() {
    const bool is_outdated = !update_resolution();
    if (!instance_.images.is_resolved()) {
      if (!is_open_) {
        instance_.progress.verdict = find_resolution_failure(instance_.images);
      }
    } else if (!instance_.is_claimed && !is_outdated) {
      claim_definition();
    }
    instance_.images.send_requests(round_, vm_);
    const bool is_labeling = instance_.label_deadline && label_former_images();
    if (instance_.label_deadline && !instance_.progress.verdict &&
        !(instance_.images.is_busy() && is_before(*instance_.label_deadline))) {
      instance_.progress.verdict.emplace();
    }
    const bool is_pending = is_outdated || is_labeling || instance_.images.is_busy() ||
                            (!instance_.label_deadline && !instance_.is_claimed);
    instance_.progress.awaits_labels =
        is_open_ && is_pending &&
        is_before(instance_.resolution_time + (is_outdated ? 2 : 1) * kLabelTimeout);
  }

  void serve_requests(const SupervisorStatus& status) {
    std::vector<Response>& responses = instance_.progress.responses;
    std::erase_if(responses, [&](const Response& response) {
      return std::ranges::count(status.requests(), response.request_id(),
                                &supervisor_pb::Request::id) == 0;
    });
    for (const supervisor_pb::Request& request : status.requests()) {
      if (std::ranges::count(responses, request.id(), &Response::request_id) != 0) {
        continue;
      }
      std::optional<Response> response = serve_request(request);
      if (!response) {
        return;
      }
      response->set_request_id(request.id());
      responses.push_back(std::move(*response));
    }
  }

 private:
  // Also schedules a wakeup for `deadline`.
  bool is_before(MonotonicTime deadline) {
    if (round_.now < deadline) {
      round_.next_wakeup = std::min(round_.next_wakeup, deadline);
    }
    return round_.now < deadline;
  }

  // Returns false if the previous resolution must end first, so that its labels overwrite no newer.
  bool update_resolution() {
    const std::tuple context{get_guest_status(vm_).condition().device_sequence(),
                             state_.get_data().metadata->feature_version,
                             state_.get_data().datastore_table.last_id};
    if (instance_.spec &&
        (!is_open_ || (!instance_.is_provisional && instance_.context == context &&
                       instance_.spec->has_equal_xml(*vm_.spec)))) {
      return true;
    }
    if (instance_.label_deadline &&
        (instance_.images.is_busy() ||
         instance_.former_images.value_or(ImageResolution()).is_busy()) &&
        is_before(*instance_.label_deadline)) {
      return false;
    }
    for (const ImageFacts& facts : instance_.images.list_facts()) {
      if (facts.image().role() == ResolvedImage::TOP && !state_.has_feature_version(3)) {
        instance_.previous_top_sources.insert(facts.image().source());
      }
    }
    std::vector<ImageQuery> queries = list_image_queries(vm_.spec->make_message());
    if (!is_open_) {
      add_compared_sources(state_, vm_, queries);
    }
    instance_.images = ImageResolution(std::move(queries));
    instance_.spec = vm_.spec;
    instance_.context = context;
    instance_.is_provisional = !is_current_;
    instance_.is_claimed = false;
    instance_.former_images.reset();
    instance_.label_deadline.reset();
    instance_.resolution_time = round_.now;
    return true;
  }

  cluster_pb::Command make_claim(const std::vector<ImageFacts>& images, bool is_open) const {
    cluster_pb::Command command;
    cluster_pb::ClaimImages& claim = *command.mutable_claim_images();
    claim.set_host(round_.host.id.get_value());
    claim.set_vm(vm_.id.get_value());
    claim.set_epoch(instance_.epoch.get_value());
    claim.set_is_open(is_open);
    for (const ImageFacts& facts : images) {
      ResolvedImage& image = *claim.add_images() = facts.image();
      // A hook of libvirt may yet activate it, and its stored keys say more than its name.
      if (const cluster_pb::Image* record = find_image(disks_, image.source());
          facts.is_missing() && record != nullptr && record->has_resolved()) {
        image = record->resolved();
        image.set_role(facts.image().role());
        image.set_is_shareable(facts.image().is_shareable());
        image.set_parent_source(facts.image().parent_source());
      }
    }
    return command;
  }

  // Proposes the claim unless the state refuses or reflects it.
  Result<ClaimNeed> submit_claim(const std::vector<ImageFacts>& images, bool is_open) {
    if (images.empty()) {
      return ClaimNeed::kNone;
    }
    cluster_pb::Command command = make_claim(images, is_open);
    const Result<ClaimNeed> need = check_image_claim(state_, command.claim_images());
    if (need && *need != ClaimNeed::kNone) {
      commands_.push_back(std::move(command));
    }
    return need;
  }

  void claim_definition() {
    const std::vector<ImageFacts> images = instance_.images.list_facts();
    const bool is_permitted = is_open_ || instance_.label_deadline;
    const Status status = is_permitted
                              ? Status()
                              : check_version_2_conflicts(state_, vm_, images, false).and_then([&] {
                                  return is_current_ ? check_labels(state_, vm_, images) : Status();
                                });
    const Result<ClaimNeed> need = status.and_then([&] { return submit_claim(images, is_open_); });
    instance_.is_provisional |= !is_open_ && std::ranges::any_of(images, &ImageFacts::is_missing);
    if (!is_permitted) {
      instance_.progress.verdict =
          need ? std::nullopt : std::optional(make_failure(Failure::UNSAFE, need.error()));
    }
    if (!need || *need == ClaimNeed::kCommit) {
      return;
    }
    if (is_open_ && !disks_.problem().empty()) {
      is_before(round_.now + kCollisionCheckInterval);
      return;
    }
    instance_.is_claimed = *need == ClaimNeed::kNone;
    if (!is_current_) {
      instance_.progress.verdict.emplace();  // The migration's source still owns the labels.
    } else if (!instance_.label_deadline) {
      instance_.label_deadline = round_.now + kLabelTimeout;
      instance_.images.request_labels(make_label(state_, vm_, images));
    }
  }

  // Returns whether a first attempt is outstanding.
  bool label_former_images() {
    if (!instance_.former_images) {
      instance_.former_images = ImageResolution(list_former_queries());
    }
    ImageResolution& former_images = *instance_.former_images;
    if (former_images.has_unlabeled_facts()) {
      former_images.request_labels(make_label(state_, vm_, instance_.images.list_facts()));
    }
    former_images.send_requests(round_, vm_);
    return former_images.is_busy();
  }

  std::vector<ImageQuery> list_former_queries() {
    // Below feature version 3 the state does not remember them.
    std::set<std::string> sources = std::exchange(instance_.previous_top_sources, {});
    const DiskTable& table = state_.get_data().disk_table;
    for (const cluster_pb::Image& image : disks_.images()) {
      if (image.role() == cluster_pb::Image::FORMER &&
          table.find_other_user(vm_.id, image, DiskTable::Use::kExclusive).image == nullptr) {
        sources.insert(image.source());
      }
    }
    for (const ImageFacts& facts : instance_.images.list_facts()) {
      sources.erase(facts.image().source());
    }
    std::vector<ImageQuery> queries;
    for (const std::string& source : sources) {
      ResolvedImage& image = *queries.emplace_back().mutable_image();
      image.set_source(source);
      image.set_role(ResolvedImage::BACKING);
    }
    return queries;
  }

  // Returns nullopt until the outcome is known.
  std::optional<Response> serve_request(const supervisor_pb::Request& request) {
    ImageResolution& resolution = instance_.requested_images;
    if (std::exchange(instance_.request_id, request.id()) != request.id()) {
      std::vector<ImageQuery> queries;
      for (const ResolvedImage& image : request.images()) {
        *queries.emplace_back().mutable_image() = image;
      }
      add_compared_sources(state_, vm_, queries);
      add_unresolved_sources(state_, vm_, queries);
      resolution = ImageResolution(std::move(queries));
    }
    resolution.send_requests(round_, vm_);
    if (!resolution.is_resolved()) {
      return find_resolution_failure(resolution);
    }
    const std::vector<ImageFacts> images = resolution.list_facts();
    const Result<ClaimNeed> need =
        check_version_2_conflicts(state_, vm_, images, true)
            .and_then(
                [&] { return check_link_targets(state_.get_data().disk_table, vm_.id, images); })
            .and_then([&] { return submit_claim(images, false); });
    if (!need) {
      return make_failure(Failure::UNSAFE, need.error());
    }
    if (!is_current_ || !state_.has_feature_version(3)) {
      return Response();
    }
    // reconcile_guest() proposes that number.
    const bool is_state_current = get_guest_status(vm_).condition().request_id() >= request.id();
    return *need == ClaimNeed::kNone && !submit_release(request) && is_state_current
               ? std::optional(Response())
               : std::nullopt;
  }

  // Returns whether the state has yet to reflect it.
  bool submit_release(const supervisor_pb::Request& request) {
    cluster_pb::Command command;
    cluster_pb::ReleaseImages& release = *command.mutable_release_images();
    release.set_vm(vm_.id.get_value());
    release.set_epoch(instance_.epoch.get_value());
    for (const std::string& source : request.released_sources()) {
      release.add_sources(source);
    }
    ClusterState copy = state_;
    const bool is_needed = !release.sources().empty() &&
                           copy.apply_speculatively(command, state_.get_cluster_time_ms()).status &&
                           copy.get_data().disk_table.get_disks(vm_.id).SerializeAsString() !=
                               disks_.SerializeAsString();
    if (is_needed) {
      commands_.push_back(std::move(command));
    }
    return is_needed;
  }

  ImageRound& round_;
  const ClusterState& state_;
  const Vm& vm_;
  const cluster_pb::VmDisks& disks_;
  Instance& instance_;
  std::vector<cluster_pb::Command>& commands_;
  const bool is_current_;  // False for a migration's target until it owns the disks.
  const bool is_open_;     // The guest runs, so no refusal can keep QEMU from its images.
};

bool ImageAgent::handle_reply(const storage_pb::Reply& reply) {
  if (reply.id() <= kFirstRequestId || reply.id() > last_request_id_) {
    return false;
  }
  for (auto& [id, instance] : instances_) {
    if (instance.images.handle_reply(reply) || instance.requested_images.handle_reply(reply) ||
        (instance.former_images && instance.former_images->handle_reply(reply))) {
      break;
    }
  }
  return true;
}

ImageAgentOutput ImageAgent::take_output(const ClusterState& state, const Host& host,
                                         const ReportFinder& find_report,
                                         const std::set<VmId>& deferred_vms, MonotonicTime now) {
  ImageAgentOutput output;
  ImageRound round{state, host, now, last_request_id_};
  for (const VmId id : state.get_vm_ids(host.id)) {
    const Vm& vm = *state.find_vm(id);
    if (vm.spec->libvirt_xml().empty()) {
      continue;
    }
    const std::optional<DesiredInstance> desired = state.get_desired_instance(host.id, id);
    const InstanceReport* report = desired ? find_report(id, desired->epoch) : nullptr;
    if (!desired || (report != nullptr ? report->phase == InstancePhase::kStopped
                                       : deferred_vms.contains(id))) {
      continue;
    }
    Instance& instance = instances_[id];
    if (instance.epoch != desired->epoch) {
      instance = {.epoch = desired->epoch};
    }
    Reconciliation pass(round, vm, report, instance, output.reports);
    if (pass.is_open() || desired->goal == InstanceGoal::kReceive ||
        (desired->goal == InstanceGoal::kRun && !desired->is_adoption)) {
      pass.reconcile_definition();
    }
    if (report != nullptr) {
      pass.serve_requests(decode_supervisor_status(*report));
    }
    output.progress.emplace(id, instance.progress);
  }
  std::erase_if(instances_,
                [&](const auto& entry) { return !output.progress.contains(entry.first); });
  output.requests = std::move(round.requests);
  output.next_wakeup = round.next_wakeup;
  return output;
}

}  // namespace qfence
