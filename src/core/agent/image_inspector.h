#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "core/storage/image_resolution.h"

namespace qfence {

// Finds the images of the VMs that have not run since their addition or an upgrade. Their sources
// alone do not show what lies behind a link or a qcow2 header. Each sweep over those VMs commits
// the keys that it finds, so the next one omits them. Performs no I/O and reads no clock.
//
// It also has this host's copy of each local template read before a recovery needs its digest.
class ImageInspector {
 public:
  // Returns the number of a sweep that begins after this call.
  std::uint64_t request_sweep();
  // A VM whose storage hangs delays a sweep only once, by 2 s.
  bool has_completed_sweep(std::uint64_t number) const { return completed_count_ >= number; }

  // Returns whether take_effects() is due.
  bool handle_applied_entry(const ClusterState& state, const ApplyResult& result);
  void handle_reply(const storage_pb::Reply& reply);
  // The caller repeats `commands` until they are absent.
  void take_effects(ImageRound& round, std::vector<cluster_pb::Command>& commands);

 private:
  struct Inspection {
    ImageResolution images;
    MonotonicTime deadline;
  };

  void begin_sweep(ImageRound& round);
  // Returns the number of inspections for which the sweep waits.
  std::size_t continue_inspections(ImageRound& round, std::vector<cluster_pb::Command>& commands);

  bool has_new_images_ = true;  // An idle sweep has yet to be scheduled for them.
  MonotonicTime sweep_time_ = MonotonicTime::max();
  std::uint64_t begun_count_ = 0;
  std::uint64_t completed_count_ = 0;
  std::deque<VmId> queue_;
  std::map<VmId, Inspection> inspections_;
  std::set<std::string> templates_;  // By source and key.
};

}  // namespace qfence
