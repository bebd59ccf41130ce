#pragma once

#include "core/state/disks/image_claims.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {

// The disk vda with this chain of files, from the top down.
inline std::string make_chain_xml(const std::vector<std::string>& chain, bool is_complete = true) {
  std::string backing = is_complete ? "<backingStore/>" : "";
  for (std::size_t index = chain.size() - 1; index > 0; --index) {
    backing = fmt::format("<backingStore type='file'><source file='{}'/>{}</backingStore>",
                          chain[index], backing);
  }
  return fmt::format(
      "<domain><devices><disk type='file'><source file='{}'/>{}<target dev='vda'/></disk></devices>"
      "</domain>",
      chain.front(), backing);
}

inline cluster_pb::Command make_definition_command(const std::string& name, const std::string& xml,
                                                   bool replace_disks = false) {
  cluster_pb::Command command = parse_command(
      fmt::format("apply_vms {{ replace_disks: {} vms {{ name: '{}' memory_mib: 1 vcpus: 1 }} }}",
                  replace_disks, name));
  command.mutable_apply_vms()->mutable_vms(0)->set_libvirt_xml(xml);
  return command;
}

inline cluster_pb::Command make_devices_command(const Vm& vm, const std::string& xml) {
  cluster_pb::Command command = parse_command(
      fmt::format("report_guest {{ host: {} vm: {} epoch: {} }}", vm.host, vm.id, vm.epoch));
  command.mutable_report_guest()->set_devices(xml);
  return command;
}

// `fields` are further fields of ClaimImages in text format.
inline cluster_pb::Command make_claim_command(const Vm& vm, const std::string& fields) {
  return parse_command(fmt::format("claim_images {{ host: {} vm: {} epoch: {} {} }}", vm.host,
                                   vm.id, vm.epoch, fields));
}

inline cluster_pb::Command make_release_command(const Vm& vm, const std::string& source) {
  return parse_command(
      fmt::format("release_images {{ vm: {} epoch: {} sources: '{}' }}", vm.id, vm.epoch, source));
}

// Returns the `images` field of a ClaimImages.
inline std::string format_image(const std::string& source, const std::string& key,
                                const std::string& fields = "") {
  return fmt::format("images {{ source: '{}' storage_key: '{}' {} }} ", source, key, fields);
}

}  // namespace qfence
