#include "core/state/migration/old_backups.h"

#include <algorithm>
#include <set>

#include "core/state/rules/rule_set.h"
#include "core/state/vm.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {

void restore_enabled_flags(cluster_pb::Backup& backup) {
  std::set<std::string> names;
  for (const cluster_pb::Backup::InactiveVm& record : backup.inactive_vms()) {
    if (record.is_enabled()) {
      names.insert(record.name());
    }
  }
  for (cluster_pb::VmSpec& spec : *backup.mutable_vms()) {
    if (names.contains(spec.name())) {
      spec.set_enabled(true);
    }
  }
}

bool may_be_inactive(const cluster_pb::Backup& backup, const cluster_pb::VmSpec& spec) {
  return backup.host_ids().empty() && !spec.ha();
}

std::vector<std::string> deactivate_unrecorded_vms(cluster_pb::Backup& backup) {
  std::vector<std::string> names;
  for (const cluster_pb::VmSpec& spec : backup.vms()) {
    if (backup.host_ids().empty() && spec.ha() && (!spec.has_enabled() || spec.enabled())) {
      cluster_pb::Backup::InactiveVm& record = *backup.add_inactive_vms();
      record.set_name(names.emplace_back(spec.name()));
      record.set_cause(static_cast<std::uint32_t>(VmCause::kHostFenced));
    }
  }
  return names;
}

std::string infer_last_host(const cluster_pb::Backup& backup, int vm_index) {
  // Release 0.5.0 tried to start these VMs on any host, and recorded that one even if it failed.
  const bool may_have_tried_other_host =
      !parse_xml(backup.vms(vm_index).libvirt_xml())
           .select_node(
               "/domain/devices/disk[not(readonly) and not(@device='cdrom')]"
               "/source[@volume or @startupPolicy='optional']")
           .node()
           .empty();
  if (vm_index < backup.last_hosts_size() && !backup.last_hosts(vm_index).empty() &&
      !may_have_tried_other_host) {
    return backup.last_hosts(vm_index);
  }
  std::vector<const cluster_pb::HostSpec*> hosts;
  for (const cluster_pb::HostSpec& host : backup.hosts()) {
    if (!host.is_witness()) {
      hosts.push_back(&host);
    }
  }
  for (const cluster_pb::Rule& rule : backup.rules()) {
    if (rule.kind() == cluster_pb::Rule::REQUIRED_LOCATION &&
        std::ranges::count(rule.vms(), backup.vms(vm_index).name()) != 0) {
      std::erase_if(hosts, [&](const auto* host) { return !matches_location(rule, *host); });
    }
  }
  return hosts.size() == 1 ? hosts.front()->name() : "";
}

}  // namespace qfence
