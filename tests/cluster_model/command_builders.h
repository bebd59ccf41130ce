#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/state/cluster.pb.h"
#include "core/state/resources.h"

namespace qfence {

// Parses protobuf text format, for example "enable_vm { vm: 'db' }". Aborts on a syntax error.
cluster_pb::Command parse_command(const std::string& text);

cluster_pb::HostSpec make_host_spec(const std::string& name, const std::string& rack,
                                    const Resources& capacity);
cluster_pb::VmSpec make_vm_spec(const std::string& name, const Resources& size,
                                std::uint32_t priority = 500);
cluster_pb::Command make_apply_command(const std::vector<cluster_pb::VmSpec>& specs);
// Hosts r1-h1, r1-h2, ... in racks r1, r2, ...
std::vector<cluster_pb::HostSpec> make_uniform_hosts(int rack_count, int hosts_per_rack,
                                                     const Resources& capacity);

}  // namespace qfence
