#include "core/state/vm_history.h"

#include "core/state/containers/packed_fields.h"
#include "core/state/vm.h"

namespace qfence {
namespace {

constexpr std::size_t kTypicalTransitionBytes = 16;
// A start or a recovery appends three transitions.
constexpr std::size_t kSpareBytes = 3 * kTypicalTransitionBytes;

VmTransition unpack_transition(std::string_view& bytes) {
  VmTransition transition;
  unpack_fields(bytes, transition.revision, transition.wall_time_ms, transition.host,
                transition.epoch, transition.state, transition.cause);
  return transition;
}

}  // namespace

VmHistory::VmHistory(const VmHistory& other) {
  bytes_.reserve(other.bytes_.size() + kSpareBytes);
  bytes_ = other.bytes_;
}

void VmHistory::append_transition(const VmTransition& transition) {
  if (bytes_.empty()) {
    bytes_.push_back(1);
  } else if (bytes_[0] < char{kCapacity}) {
    ++bytes_[0];
  } else {
    std::string_view remaining = std::string_view(bytes_).substr(1);
    unpack_transition(remaining);
    bytes_.erase(1, bytes_.size() - 1 - remaining.size());
  }
  if (bytes_.capacity() < bytes_.size() + kTypicalTransitionBytes) {
    *this = VmHistory(*this);  // std::string would double its capacity.
  }
  pack_fields(bytes_, transition.revision, transition.wall_time_ms, transition.host,
              transition.epoch, transition.state, transition.cause);
}

std::vector<VmTransition> VmHistory::list_transitions() const {
  if (bytes_.empty()) {
    return {};
  }
  std::vector<VmTransition> transitions(bytes_[0]);
  std::string_view remaining = std::string_view(bytes_).substr(1);
  for (VmTransition& transition : transitions) {
    transition = unpack_transition(remaining);
  }
  return transitions;
}

}  // namespace qfence
