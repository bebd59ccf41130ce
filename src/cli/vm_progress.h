#pragma once

#include <string>
#include <unordered_set>
#include <vector>

#include "cli/requests.h"

namespace qfence::cli {

std::string get_vm_target(const std::string& name);

// Complete when the VM runs if it is enabled, and is stopped if it is not.
ProgressProbe make_vm_probe(std::string name);
// Like make_vm_probe, for all of `names`.
ProgressProbe make_inventory_probe(std::unordered_set<std::string> names);
// Complete when the VM runs on `destination`, or if that is empty, anywhere but on `source`.
ProgressProbe make_move_probe(std::string name, std::string source, std::string destination);
ProgressProbe make_removal_probe(std::string name);
// Complete once each of `probes` has been, in turn.
ProgressProbe chain_probes(std::vector<ProgressProbe> probes);

}  // namespace qfence::cli
