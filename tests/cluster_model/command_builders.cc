#include "cluster_model/command_builders.h"

#include <google/protobuf/text_format.h>

#include "base/check.h"

namespace qfence {

cluster_pb::Command parse_command(const std::string& text) {
  cluster_pb::Command command;
  QFENCE_CHECK(google::protobuf::TextFormat::ParseFromString(text, &command), "invalid command: {}",
               text);
  return command;
}

cluster_pb::HostSpec make_host_spec(const std::string& name, const std::string& rack,
                                    const Resources& capacity) {
  cluster_pb::HostSpec spec;
  spec.set_name(name);
  spec.set_rack(rack);
  spec.set_memory_mib(capacity.memory_mib);
  spec.set_vcpus(capacity.vcpus);
  return spec;
}

cluster_pb::VmSpec make_vm_spec(const std::string& name, const Resources& size,
                                std::uint32_t priority) {
  cluster_pb::VmSpec spec;
  spec.set_name(name);
  spec.set_memory_mib(size.memory_mib);
  spec.set_vcpus(size.vcpus);
  spec.set_priority(priority);
  return spec;
}

cluster_pb::Command make_apply_command(const std::vector<cluster_pb::VmSpec>& specs) {
  cluster_pb::Command command;
  command.mutable_apply_vms()->mutable_vms()->Assign(specs.begin(), specs.end());
  return command;
}

std::vector<cluster_pb::HostSpec> make_uniform_hosts(int rack_count, int hosts_per_rack,
                                                     const Resources& capacity) {
  std::vector<cluster_pb::HostSpec> hosts;
  for (int rack = 1; rack <= rack_count; ++rack) {
    for (int host = 1; host <= hosts_per_rack; ++host) {
      hosts.push_back(
          make_host_spec(fmt::format("r{}-h{}", rack, host), fmt::format("r{}", rack), capacity));
    }
  }
  return hosts;
}

}  // namespace qfence
