#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "cli/requests.h"

namespace qfence::cli {

// Every VM is queued briefly before it is placed. One that stays queued this long has no capacity.
constexpr std::int64_t kQueueTimeoutMs = 10'000;

std::string get_vm_target(const std::string& name);

// By VM name, the value that the change gave to `enabled`, if any.
using EnabledByName = std::unordered_map<std::string, std::optional<bool>>;
using VmPredicate = std::function<bool(const Json& vm)>;

std::string describe_vm(const Json& vm);
// One poll of make_inventory_probe, on the list `vms`.
Result<Progress> assess_vms(const Invocation& invocation, const Json& vms,
                            const EnabledByName& names);

// Complete when the VM runs if it is enabled, and is stopped if it is not. Fails once `enabled`
// differs from expected_enabled. With --wait-ready, this and the next two also wait for readiness.
ProgressProbe make_vm_probe(std::string name, std::optional<bool> expected_enabled);
// Like make_vm_probe, for all of `vms`.
ProgressProbe make_inventory_probe(EnabledByName vms);
// Complete when the VM has run, after `revision`, on `destination`, or if that is empty, on
// another host than before.
ProgressProbe make_move_probe(std::string name, std::uint64_t revision, std::string destination);
// Complete when each VM for which is_pending holds at the first poll has ceased to be so.
ProgressProbe make_pending_vms_probe(VmPredicate is_pending);
// Whether the VM is on its way to running or to stopped.
bool is_in_transition(const Json& vm);
ProgressProbe make_removal_probe(std::string name);
// Complete once each of `probes` has been, in turn.
ProgressProbe chain_probes(std::vector<ProgressProbe> probes);

}  // namespace qfence::cli
