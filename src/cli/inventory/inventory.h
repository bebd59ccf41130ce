#pragma once

// An operator's list of VMs and rules. docs/inventory.md defines the file formats.

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/state/cluster.pb.h"

namespace qfence {

inline constexpr std::size_t kMaxInventoryBytes = std::size_t{2} << 30;

struct Inventory {
  std::vector<cluster_pb::VmSpec> vms;
  std::vector<cluster_pb::Rule> rules;
  std::vector<cluster_pb::DatastoreSpec> datastores;
  std::vector<cluster_pb::HostLabels> hosts;
  std::string webhook_url;               // A secret: it is sent, and never printed.
  std::vector<std::string> warnings;     // What the source contains and the inventory omits.
  std::vector<std::string> corrections;  // Those that the cluster will make to libvirt_xml.
  // The errors in libvirt_xml. The cluster accepts them in a definition that it has stored already.
  Status definition_status;
  // The source line of each element of `vms`, `rules` and `hosts`, if they were parsed from one
  // file.
  std::vector<std::size_t> vm_lines;
  std::vector<std::size_t> rule_lines;
  std::vector<std::size_t> host_lines;
};

// Returns the content of a file that an inventory refers to.
using FileLoader = std::function<Result<std::string>(const std::string& path)>;

}  // namespace qfence
