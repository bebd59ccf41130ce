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

// From feature version 3, a host claims the images of an instance. Here, those whose source
// contains shared_directory are on shared storage, and the others are local,
// except a template, which the host identifies by its content.
inline void claim_named_images(ClusterModel& cluster, const std::string& name,
                               std::string_view shared_directory) {
  if (!cluster.get_state().has_feature_version(3)) {
    return;
  }
  const Vm& vm = cluster.get_vm(name);
  cluster_pb::Command command = make_claim_command(vm, "");
  for (const WritableDisk& disk : vm.spec->get_summary()->claims) {
    cluster_pb::ResolvedImage& image = *command.mutable_claim_images()->add_images();
    image.set_source(disk.identity);
    image.set_storage_key(disk.identity);
    image.set_role(disk.role == ImageRole::kBacking ? cluster_pb::ResolvedImage::BACKING
                                                    : cluster_pb::ResolvedImage::Role{});
    const cluster_pb::Image* stored =
        find_image(cluster.get_state().get_data().disk_table.get_disks(vm.id), disk.identity);
    const bool is_template = disk.role == ImageRole::kBacking && !stored->was_written();
    image.set_is_local(!is_template && disk.identity.find(shared_directory) == std::string::npos);
  }
  cluster.execute(command);
}

}  // namespace qfence
