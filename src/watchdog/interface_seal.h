#pragma once

#include "base/result.h"

namespace qfence {

// Closes the two queues that follow the cgroup hook, on every interface of this network namespace:
// attaches the BPF program at program_path after the neighbour queue, and with should_purge empties
// the qdiscs. Starts no process, but blocks while another one holds the kernel's RTNL lock.
// An interface with an ingress qdisc takes no program, so its neighbour queues are emptied instead.
Status seal_interfaces(const char* program_path, bool should_purge);

// Drops the packets that wait for an answer to ARP or neighbour discovery.
Status purge_neighbour_queues(int interface_index);

}  // namespace qfence
