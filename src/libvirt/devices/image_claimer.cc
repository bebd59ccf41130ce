#include "libvirt/devices/image_claimer.h"

#include <set>

#include "libvirt/disks/top_image.h"

namespace qfence {
namespace {

using Phase = DiskOperationStatus::Phase;

class ImageClaimer : public SupervisorModule {
 public:
  explicit ImageClaimer(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime /*now*/) override {
    const DiskOperationStatus& proxy = domain_.get_operation_status();
    if (request_id_ && (proxy.phase != Phase::kClaiming || proxy.sequence != sequence_)) {
      control_.cancel_request(*std::exchange(request_id_, {}));
    }
    control_.update_status([&](SupervisorStatus& status) {
      status.set_is_switching(proxy.operation.kind == DiskOperation::Kind::kSwitch);
    });
    if (proxy.phase == Phase::kClaiming && std::exchange(sequence_, proxy.sequence) != sequence_) {
      if (const Status status = submit_claim(proxy); !status) {
        answer_proxy(status);
      }
    }
    if (const auto response = request_id_ ? control_.take_response(*request_id_) : std::nullopt) {
      request_id_.reset();
      answer_proxy(response->has_failure()
                       ? make_error(ErrorCode::kConflict, "{}", response->failure().message())
                       : Status());
    }
    release_closed_images(proxy);
    return MonotonicTime::max();
  }

 private:
  Status submit_claim(const DiskOperationStatus& proxy) {
    if (domain_.is_standby()) {
      return make_error(ErrorCode::kConflict, "the VM is migrating");
    }
    const DiskOperation& operation = proxy.operation;
    const Result<std::vector<BlockImage>> images = proxy.graph.list_images(
        operation.written_nodes, operation.read_nodes, domain_.get_status().live_xml);
    QFENCE_RETURN_IF_ERROR(images);
    supervisor_pb::Request request;
    for (const BlockImage& image : *images) {
      cluster_pb::ResolvedImage& claim = *request.add_images();
      claim.set_source(image.get_identity());
      claim.set_role(image.is_written ? cluster_pb::ResolvedImage::AUXILIARY
                                      : cluster_pb::ResolvedImage::BACKING);
      claim.set_is_shareable(operation.is_shareable);
      claim.set_format(image.format);
      claimed_images_.insert(claim.source());
    }
    request_id_ = control_.submit_request(std::move(request));
    is_release_due_ = true;
    return {};
  }

  void answer_proxy(const Status& result) const {
    domain_.get_proxy().post_input([sequence = sequence_, result](DiskOperationMachine& machine) {
      machine.handle_claim(sequence, result);
    });
  }

  // A start skips a claimed image in its search for newer overlays. So the top images must be newer
  // than a closed one before its release, and than those that the previous instance has left.
  void release_closed_images(const DiskOperationStatus& proxy) {
    std::erase_if(release_ids_,
                  [this](std::uint64_t id) { return control_.take_response(id).has_value(); });
    // A command that began meanwhile may have claimed one of them again.
    if (touch_.take_result() && proxy.sequence == checked_sequence_ && !closed_images_.empty()) {
      supervisor_pb::Request request;
      for (const std::string& identity : closed_images_) {
        request.add_released_sources(identity);
        claimed_images_.erase(identity);
      }
      release_ids_.push_back(control_.submit_request(std::move(request)));
    }
    is_release_due_ |= !claimed_images_.empty() &&
                       (proxy.sequence != checked_sequence_ || proxy.graph != checked_graph_);
    if (!is_release_due_ || proxy.phase != Phase::kIdle || touch_.is_pending() ||
        domain_.is_held() || !domain_.has_run()) {
      return;
    }
    is_release_due_ = false;
    checked_sequence_ = proxy.sequence;
    checked_graph_ = proxy.graph;
    closed_images_ = claimed_images_;
    for (const std::string& identity :
         proxy.graph.list_open_images(domain_.get_status().live_xml)) {
      closed_images_.erase(identity);
    }
    touch_.start([images = list_exclusive_images(domain_.get_committed_xml())] {
      touch_top_images(images);
      return Status();
    });
  }

  SupervisedDomain& domain_;
  ControlChannel& control_ = domain_.get_control();
  std::uint64_t sequence_ = 0;  // Of the latest operation that has had a claim.
  std::optional<std::uint64_t> request_id_;
  std::vector<std::uint64_t> release_ids_;
  std::set<std::string> claimed_images_;  // Also those of a claim that has failed or timed out.
  std::set<std::string> closed_images_;   // Those to release after touch_.
  bool is_release_due_ = !control_.get_directives().abandoned_sources().empty();
  std::uint64_t checked_sequence_ = 0;  // This and checked_graph_ are the inputs of closed_images_.
  BlockGraph checked_graph_;
  LibvirtCall touch_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_image_claimer(SupervisedDomain& domain) {
  return std::make_unique<ImageClaimer>(domain);
}

}  // namespace qfence
