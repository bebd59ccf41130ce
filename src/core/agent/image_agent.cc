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

// A launch waits this long for a label that replaces no misleading one. Its write continues.
constexpr Duration kLabelTimeout = 2s;
// After this time it fails if such a label remains.
constexpr Duration kObsoleteLabelTimeout = 20s;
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

}  // namespace

// One pass over one instance.
class ImageAgent::Reconciliation {
 public:
  Reconciliation(ImageRound& round, const Vm& vm, const InstanceReport* report, Instance& instance,
                 ImageInspector& inspector, std::vector<cluster_pb::Command>& commands)
      : round_(round),
        state_(round.state),
        vm_(vm),
        disks_(state_.get_data().disk_table.get_disks(vm.id)),
        instance_(instance),
        inspector_(inspector),
        commands_(commands),
        is_current_(vm.host == round.host.id && vm.epoch == instance.epoch),
        is_open_(is_current_ && report != nullptr &&
                 (report->phase == InstancePhase::kRunning ||
                  report->phase == InstancePhase::kSendFailed)) {}

  bool is_open() const { return is_open_; }

  void reconcile_definition(bool is_switching) {
    is_outdated_ = !update_resolution();
    if (!instance_.images.is_resolved()) {
      if (!is_open_) {
        instance_.progress.verdict = find_resolution_failure(instance_.images);
      }
    } else if (!instance_.is_claimed && !is_outdated_) {
      claim_definition(is_switching);
    }
    if (instance_.label_deadline && !is_outdated_ && (is_switching || instance_.is_switching)) {
      request_labels(is_switching);
    }
    if (instance_.label_deadline && !instance_.progress.verdict) {
      instance_.progress.verdict = await_launch_labels();
    }
    if (!is_outdated_) {
      instance_.images.send_requests(round_, vm_);
    }
    instance_.former_images.send_requests(round_, vm_);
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
      std::optional<Response> response = serve_request(request, status.is_switching());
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
  // That may take any time for an image that the guest writes.
  bool update_resolution() {
    const std::tuple context{get_guest_status(vm_).condition().device_sequence(),
                             state_.get_data().metadata->feature_version,
                             state_.get_data().datastore_table.last_id};
    if (instance_.spec &&
        (!is_open_ || (!instance_.is_provisional && instance_.context == context &&
                       instance_.spec->has_equal_xml(*vm_.spec)))) {
      return true;
    }
    const auto is_top = [&](const ImageFacts& facts) {
      return has_top_image(disks_, facts.image().source()) || !state_.has_feature_version(3);
    };
    if (instance_.images.is_labeling(is_top) ||
        ((instance_.images.is_labeling() || instance_.former_images.is_labeling()) &&
         is_before(*instance_.label_deadline))) {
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
    // A first launch does not wait for a template's digest, and so pins the VM until it has that.
    instance_.images = ImageResolution(std::move(queries), is_open_);
    instance_.spec = vm_.spec;
    instance_.context = context;
    instance_.is_provisional = !is_current_;
    instance_.is_claimed = false;
    instance_.former_images = {};
    instance_.label_deadline.reset();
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

  void claim_definition(bool is_switching) {
    const std::vector<ImageFacts> images = instance_.images.list_facts();
    const bool is_permitted = is_open_ || instance_.label_deadline;
    const Status status = is_permitted
                              ? Status()
                              : check_version_2_conflicts(state_, vm_, images, false).and_then([&] {
                                  return is_current_ ? check_labels(state_, vm_, images) : Status();
                                });
    const Result<ClaimNeed> need = status.and_then([&] { return submit_claim(images, is_open_); });
    instance_.is_provisional |=
        !is_open_ && std::ranges::any_of(images, [](const ImageFacts& facts) {
          return facts.is_missing() || (facts.image().role() == ResolvedImage::BACKING &&
                                        facts.image().storage_key().starts_with("file:"));
        });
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
    // The claim precedes the sweep, which therefore omits this VM, and is evaluated again after it.
    if (!is_permitted && is_current_ && begins_to_write(state_, vm_) &&
        !await_sweep(instance_.launch_sweep)) {
      return;
    }
    instance_.is_claimed = *need == ClaimNeed::kNone;
    if (!is_current_) {
      instance_.progress.verdict.emplace();  // The migration's source still owns the labels.
    } else if (!instance_.label_deadline) {
      instance_.label_deadline = round_.now + kLabelTimeout;
      instance_.former_images = ImageResolution(list_former_queries());
      instance_.former_images.request_labels(make_label(state_, vm_, images, false));
      request_labels(is_switching);
    }
  }

  // Requests a sweep unless `sweep` has the number of one.
  bool await_sweep(std::uint64_t& sweep) {
    if (sweep == 0) {
      sweep = inspector_.request_sweep();
      round_.next_wakeup = round_.now;
    }
    return inspector_.has_completed_sweep(sweep);
  }

  void request_labels(bool is_switching) {
    instance_.is_switching = is_switching;
    instance_.images.request_labels(
        make_label(state_, vm_, instance_.images.list_facts(), is_switching));
  }

  // Before its first write to a top image, the VM replaces each label that would let a restored
  // cluster start on outdated data. Returns nullopt until the outcome is known.
  std::optional<Response> await_launch_labels() {
    if (instance_.images.is_busy() && is_before(*instance_.label_deadline)) {
      return std::nullopt;
    }
    if (is_open_ || !has_unwritten_top_image(disks_) ||
        std::ranges::any_of(disks_.images(), &cluster_pb::Image::overrides_label)) {
      return Response();
    }
    const auto is_replaced = [&](const ImageFacts& facts) {
      const cluster_pb::Image* image = find_image(disks_, facts.image().source());
      const cluster_pb::Image* successor =
          image != nullptr ? find_image(disks_, image->superseded_by()) : nullptr;
      return successor != nullptr && !successor->was_written();
    };
    const Result<bool> are_current =
        instance_.images.have_current_labels(&ImageFacts::has_label).and_then([&](bool is_done) {
          return is_done ? instance_.former_images.have_current_labels(is_replaced) : false;
        });
    if (are_current == true) {
      return Response();
    }
    if (are_current && is_before(*instance_.label_deadline + kObsoleteLabelTimeout)) {
      return std::nullopt;
    }
    return make_failure(
        Failure::UNSAFE,
        make_error(
            ErrorCode::kSystem,
            "{}, so a restored backup could start on outdated disks; repair that storage, or "
            "run `qfence disk confirm {}` and back up the cluster",
            are_current ? "the label of an earlier disk cannot be updated in time"
                        : are_current.error().message,
            vm_.get_name())
            .value());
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
  std::optional<Response> serve_request(const supervisor_pb::Request& request, bool is_switching) {
    ImageResolution& resolution = instance_.requested_images;
    if (std::exchange(instance_.request_id, request.id()) != request.id()) {
      std::vector<ImageQuery> queries;
      for (const ResolvedImage& image : request.images()) {
        *queries.emplace_back().mutable_image() = image;
      }
      add_compared_sources(state_, vm_, queries);
      resolution = ImageResolution(std::move(queries));
      instance_.request_sweep = 0;
    }
    resolution.send_requests(round_, vm_);
    const bool has_new_target = std::ranges::any_of(request.images(), [&](const auto& image) {
      const cluster_pb::Image* record = find_image(disks_, image.source());
      return image.role() != ResolvedImage::BACKING && (record == nullptr || !is_written(*record));
    });
    if ((has_new_target && !await_sweep(instance_.request_sweep)) || !resolution.is_resolved()) {
      return find_resolution_failure(resolution);
    }
    const std::vector<ImageFacts> images = resolution.list_facts();
    const Result<ClaimNeed> need =
        check_version_2_conflicts(state_, vm_, images, true).and_then([&] {
          return submit_claim(images, false);
        });
    if (!need) {
      return make_failure(Failure::UNSAFE, need.error());
    }
    // reconcile_guest() proposes that number.
    const bool is_state_current = get_guest_status(vm_).condition().request_id() >= request.id();
    if (is_current_ && state_.has_feature_version(3) &&
        (*need != ClaimNeed::kNone || submit_release(request) || !is_state_current)) {
      return std::nullopt;
    }
    return is_switching && is_current_ ? await_switch_labels() : Response();
  }

  // A collision of two running guests changes no label.
  std::optional<Response> await_switch_labels() const {
    const Result<bool> are_current = instance_.images.have_current_labels(
        [](const ImageFacts& facts) { return is_exclusive_top(facts.image()); });
    if (!are_current) {
      return make_failure(Failure::STORAGE_UNAVAILABLE, are_current.error());
    }
    return (*are_current && instance_.is_switching && !is_outdated_) || !disks_.problem().empty()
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
  ImageInspector& inspector_;
  std::vector<cluster_pb::Command>& commands_;
  const bool is_current_;     // False for a migration's target until it owns the disks.
  const bool is_open_;        // The guest runs, so no refusal can keep QEMU from its images.
  bool is_outdated_ = false;  // Instance::images belong to an earlier definition.
};

bool ImageAgent::handle_reply(const storage_pb::Reply& reply) {
  if (reply.id() <= kFirstRequestId || reply.id() > last_request_id_) {
    return false;
  }
  for (auto& [id, instance] : instances_) {
    if (instance.images.handle_reply(reply) || instance.requested_images.handle_reply(reply) ||
        instance.former_images.handle_reply(reply)) {
      return true;
    }
  }
  inspector_.handle_reply(reply);
  return true;
}

ImageAgentOutput ImageAgent::take_output(const ClusterState& state, const Host& host,
                                         const ReportFinder& find_report,
                                         const std::set<VmId>& deferred_vms, MonotonicTime now) {
  ImageAgentOutput output;
  ImageRound round{state, host, now, last_request_id_};
  inspector_.take_effects(round, output.reports);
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
    Reconciliation pass(round, vm, report, instance, inspector_, output.reports);
    const SupervisorStatus status =
        report != nullptr ? decode_supervisor_status(*report) : SupervisorStatus();
    if (pass.is_open() || desired->goal == InstanceGoal::kReceive ||
        (desired->goal == InstanceGoal::kRun && !desired->is_adoption)) {
      pass.reconcile_definition(status.is_switching());
    }
    pass.serve_requests(status);
    output.progress.emplace(id, instance.progress);
  }
  std::erase_if(instances_,
                [&](const auto& entry) { return !output.progress.contains(entry.first); });
  output.requests = std::move(round.requests);
  output.next_wakeup = round.next_wakeup;
  return output;
}

}  // namespace qfence
