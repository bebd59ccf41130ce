#include "lease/context.h"

#include "base/check.h"

namespace qfence {
namespace {

// RenewalMode::kAutomatic uses aggregated rounds above this many voters. All-to-all renewal
// tolerates twice the delay, but its cost for each host grows with the cluster; see
// journal/aggregated-rounds.md.
constexpr std::size_t kMaxAllToAllVoterCount = 100;

}  // namespace

bool LeaseContext::uses_aggregated_rounds() const {
  const RenewalMode mode = view->renewal_mode;
  return mode == RenewalMode::kAggregated ||
         (mode == RenewalMode::kAutomatic &&
          view->committed.voters.size() > kMaxAllToAllVoterCount);
}

void LeaseContext::send_datagram(std::vector<HostId> recipients, lease_pb::Datagram datagram) {
  datagram.set_version(kLeaseProtocolVersion);
  const bool includes_self = std::erase(recipients, options.self) > 0;
  if (!recipients.empty()) {
    std::string bytes = datagram.SerializeAsString();
    QFENCE_CHECK(bytes.size() <= kMaxLeaseDatagramBytes, "lease datagram of type {} has {} bytes",
                 static_cast<int>(datagram.body_case()), bytes.size());
    outgoing.push_back({std::move(recipients), std::move(bytes)});
  }
  if (includes_self) {
    loopback.push_back(std::move(datagram));
  }
}

std::int32_t encode_milliseconds(Duration duration) {
  return static_cast<std::int32_t>(std::chrono::ceil<std::chrono::milliseconds>(duration).count());
}

}  // namespace qfence
