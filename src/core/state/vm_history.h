#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace qfence {

struct VmTransition;

// The latest transitions of one VM. Every replica stores them for every VM, so they are encoded as
// varints, about 15 bytes each.
class VmHistory {
 public:
  static constexpr std::size_t kCapacity = 12;

  VmHistory() = default;
  // A VM is copied only to be modified, so the copy has spare capacity.
  VmHistory(const VmHistory& other);
  VmHistory(VmHistory&&) = default;
  VmHistory& operator=(const VmHistory&) = default;
  VmHistory& operator=(VmHistory&&) = default;
  ~VmHistory() = default;

  // Evicts the oldest transition at capacity.
  void append_transition(const VmTransition& transition);
  std::vector<VmTransition> list_transitions() const;  // Oldest first.
  const std::string& get_bytes() const { return bytes_; }

 private:
  std::string bytes_;  // Empty, or the transition count in one byte, followed by the transitions.
};

}  // namespace qfence
