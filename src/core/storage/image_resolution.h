#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "core/state/cluster_state.h"
#include "core/storage/storage_helper.pb.h"

namespace qfence {

// The Request.datastore of the helper for all images outside RBD datastores.
inline constexpr std::uint64_t kImageHelperId = ~std::uint64_t{0};

// One evaluation of a host's image tasks, and its effects.
struct ImageRound {
  const ClusterState& state;
  const Host& host;
  MonotonicTime now;
  std::uint64_t& last_request_id;
  std::vector<storage_pb::Request> requests;
  MonotonicTime next_wakeup = MonotonicTime::max();
};

inline bool has_content_key(const cluster_pb::ResolvedImage& image) {
  return image.storage_key().starts_with("content:");
}

// Returns a query for each image that the domain can write, and for those below them.
std::vector<storage_pb::ImageQuery> list_image_queries(const cluster_pb::VmSpec& spec);

// Asks the storage helpers about some images of one VM, and about those that their headers name.
// Each has one outstanding request, which is repeated after a failure. Performs no I/O.
class ImageResolution {
 public:
  ImageResolution() = default;
  // The key of a local backing file derives from its content if its record's does, or with
  // reads_templates. That can take minutes on a host that has not read the file yet.
  explicit ImageResolution(std::vector<storage_pb::ImageQuery> queries,
                           bool reads_templates = false);

  // Returns whether `reply` belongs to this object.
  bool handle_reply(const storage_pb::Reply& reply);
  void send_requests(ImageRound& round, const Vm& vm);
  // Keeps `label` on each image that needs it, once that is resolved.
  void request_labels(storage_pb::ImageLabel label);
  // Returns whether no image that satisfies `matches` can have an earlier label than the requested
  // one. Fails if the last attempt for such an image has failed.
  Result<bool> have_current_labels(
      const std::function<bool(const storage_pb::ImageFacts&)>& matches) const;
  // Whether a write of a label is outstanding, for an image that satisfies `matches` if that is
  // set.
  bool is_labeling(const std::function<bool(const storage_pb::ImageFacts&)>& matches = {}) const;

  bool is_resolved() const;
  std::vector<storage_pb::ImageFacts> list_facts() const;
  // Whether a first attempt to resolve or to label an image is outstanding.
  bool is_busy() const;
  // Why an image could not be resolved. It omits a failure that QEMU would outwait too.
  std::optional<Error> find_error() const;

 private:
  struct Task {
    storage_pb::ImageQuery query;
    std::optional<storage_pb::ImageFacts> facts;
    std::uint64_t request_id = 0;  // Set while a reply is outstanding.
    MonotonicTime send_time;
    int failure_count = 0;  // Since the last success.
    std::optional<Error> error;
    bool is_rbd = false;
    bool is_label_erased = false;  // The last attempt to write it has left an empty one.

    bool is_complete() const { return facts && !query.has_new_label(); }
  };

  void add_task(storage_pb::ImageQuery query);
  void update_label(Task& task) const;

  std::vector<Task> tasks_;
  std::optional<storage_pb::ImageLabel> label_;
  bool reads_templates_ = false;
};

}  // namespace qfence
