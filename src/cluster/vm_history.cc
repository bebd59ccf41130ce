#include "cluster/vm_history.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "cluster/vm.h"

namespace qfence {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr std::size_t kFieldCount = 5;
constexpr std::size_t kMaxVarintBytes = 10;
constexpr std::size_t kTypicalTransitionBytes = 15;
using TransitionFields = std::array<std::uint64_t, kFieldCount>;

void write_transition(const VmTransition& transition, std::string& bytes) {
  const TransitionFields fields = {transition.revision.get_value(),
                                   static_cast<std::uint64_t>(transition.wall_time_ms),
                                   transition.host.get_value(), transition.epoch.get_value(),
                                   static_cast<std::uint64_t>(transition.cause) * kVmStateCount +
                                       static_cast<std::uint64_t>(transition.state)};
  std::array<std::uint8_t, kFieldCount * kMaxVarintBytes> buffer{};
  std::uint8_t* end = buffer.data();
  for (const std::uint64_t field : fields) {
    end = CodedOutputStream::WriteVarint64ToArray(field, end);
  }
  bytes.append(reinterpret_cast<const char*>(buffer.data()), end - buffer.data());
}

VmTransition read_transition(CodedInputStream& input) {
  TransitionFields fields{};
  for (std::uint64_t& field : fields) {
    input.ReadVarint64(&field);
  }
  const auto [revision, wall_time_ms, host, epoch, cause_and_state] = fields;
  return {LogIndex(revision),
          static_cast<std::int64_t>(wall_time_ms),
          HostId(host),
          Epoch(epoch),
          static_cast<VmState>(cause_and_state % kVmStateCount),
          static_cast<VmCause>(cause_and_state / kVmStateCount)};
}

// Precondition: `bytes` is not empty.
CodedInputStream open_transitions(const std::string& bytes) {
  return CodedInputStream(reinterpret_cast<const std::uint8_t*>(&bytes[1]),
                          static_cast<int>(bytes.size() - 1));
}

}  // namespace

void VmHistory::append_transition(const VmTransition& transition) {
  bytes_.reserve(1 + kCapacity * kTypicalTransitionBytes);
  if (bytes_.empty()) {
    bytes_.push_back(1);
  } else if (bytes_[0] < char{kCapacity}) {
    ++bytes_[0];
  } else {
    CodedInputStream input = open_transitions(bytes_);
    read_transition(input);
    bytes_.erase(1, input.CurrentPosition());
  }
  write_transition(transition, bytes_);
}

std::vector<VmTransition> VmHistory::list_transitions() const {
  if (bytes_.empty()) {
    return {};
  }
  std::vector<VmTransition> transitions(bytes_[0]);
  CodedInputStream input = open_transitions(bytes_);
  for (VmTransition& transition : transitions) {
    transition = read_transition(input);
  }
  return transitions;
}

}  // namespace qfence
