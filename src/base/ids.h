#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <functional>

namespace qfence {

// Each Tag yields a distinct type. The value 0 means "none"; assigned values start at 1.
template <typename Tag>
class StrongId {
 public:
  constexpr StrongId() = default;
  constexpr explicit StrongId(std::uint64_t value) : value_(value) {}
  constexpr std::uint64_t get_value() const { return value_; }
  constexpr bool is_set() const { return value_ != 0; }
  constexpr StrongId get_next() const { return StrongId(value_ + 1); }
  constexpr auto operator<=>(const StrongId&) const = default;

 private:
  std::uint64_t value_ = 0;
};

// A voter. Ids are assigned consecutively from 1 and never reused, so they can index a vector.
using HostId = StrongId<struct HostIdTag>;
// A VM. Ids are assigned consecutively from 1 and never reused.
using VmId = StrongId<struct VmIdTag>;
// One period of a host's membership, from a committed Join to its Fenced. Increases per host.
using Incarnation = StrongId<struct IncarnationTag>;
// Ownership epoch of a VM's disks. An epoch starts at most one instance.
using Epoch = StrongId<struct EpochTag>;
using Term = StrongId<struct TermTag>;
// Position in the replicated log. The API calls it the revision.
using LogIndex = StrongId<struct LogIndexTag>;
// A change or read in progress, unique within one run of one daemon.
using RequestId = StrongId<struct RequestIdTag>;

}  // namespace qfence

template <typename Tag>
struct std::hash<qfence::StrongId<Tag>> {
  std::size_t operator()(qfence::StrongId<Tag> id) const noexcept { return id.get_value(); }
};

template <typename Tag>
struct fmt::formatter<qfence::StrongId<Tag>> : fmt::formatter<std::uint64_t> {
  auto format(qfence::StrongId<Tag> id, fmt::format_context& context) const {
    return fmt::formatter<std::uint64_t>::format(id.get_value(), context);
  }
};
