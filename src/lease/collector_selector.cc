#include "lease/collector_selector.h"

#include <array>

namespace qfence {
namespace {

constexpr std::size_t kActiveCollectorCount = 2;

}  // namespace

std::vector<HostId> find_collector_candidates(const LeaseView& view) {
  // Positions in the voters sorted by rack, in twelfths. Consecutive candidates are far apart, so
  // the loss of adjacent racks spares one of them.
  constexpr std::array<std::ptrdiff_t, 6> kPositions{1, 7, 3, 9, 5, 11};
  std::vector<HostId> voters = view.committed.voters;
  std::ranges::stable_sort(voters, {},
                           [&](HostId voter) { return view.get_host(voter).rack_index; });
  std::vector<HostId> candidates;
  const auto is_chosen = [&](HostId voter) { return std::ranges::count(candidates, voter) > 0; };
  const auto is_eligible = [&](HostId voter) {
    const LeaseHostView host = view.get_host(voter);
    return (host.state == IncarnationState::kActive || !host.incarnation.is_set()) &&
           !is_chosen(voter);
  };
  for (const std::ptrdiff_t position : kPositions) {
    // A revoked or fenced candidate yields to its successor; the other candidates do not change.
    const auto preferred = voters.begin() + std::ssize(voters) * position / 12;
    const auto eligible = std::find_if(preferred, voters.end(), is_eligible);
    const HostId candidate = eligible == voters.end() ? *preferred : *eligible;
    if (!is_chosen(candidate)) {
      candidates.push_back(candidate);
    }
  }
  return candidates;
}

void CollectorSelector::handle_view() { candidates_ = find_collector_candidates(*context_.view); }

void CollectorSelector::record_majority_tally(HostId collector, MonotonicTime now) {
  tally_times_[collector] = now;
}

bool CollectorSelector::is_responsive(HostId collector, MonotonicTime now) const {
  return tally_times_.get_value(collector) > now - 4 * context_.timers.round_interval;
}

bool CollectorSelector::has_responsive_collector(MonotonicTime now) const {
  return std::ranges::any_of(candidates_, [&](HostId host) { return is_responsive(host, now); });
}

std::vector<HostId> CollectorSelector::select_collectors(bool is_overdue, MonotonicTime now) const {
  std::vector<HostId> collectors;
  std::size_t responsive_count = 0;
  for (const HostId candidate : candidates_) {
    collectors.push_back(candidate);
    responsive_count += is_responsive(candidate, now) ? 1 : 0;
    if (responsive_count == kActiveCollectorCount && !is_overdue) {
      break;
    }
  }
  return collectors;
}

}  // namespace qfence
