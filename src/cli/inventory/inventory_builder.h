#pragma once

#include <map>
#include <string>
#include <string_view>
#include <unordered_map>

#include "cli/inventory/inventory.h"
#include "core/state/disk_claims.h"

namespace qfence {

// Accepted wherever libvirt_xml is; its value is the path of a file with the XML.
inline constexpr std::string_view kXmlFileKey = "libvirt_xml_file";

// Validates the definitions of one file, and collects all of its errors.
class InventoryBuilder {
 public:
  InventoryBuilder(std::string source_name, FileLoader load_file)
      : source_name_(std::move(source_name)), load_file_(std::move(load_file)) {}

  void add_vm(std::size_t line, cluster_pb::VmSpec vm);
  void add_rule(std::size_t line, cluster_pb::Rule rule);
  void add_datastore(std::size_t line, cluster_pb::DatastoreSpec datastore);
  void add_host(std::size_t line, cluster_pb::HostLabels host);
  // `path` names a file that holds the URL.
  Status load_webhook(const std::string& path);
  void add_warning(std::size_t line, std::string_view message);
  // Records the error of a failed `status`, and then returns false.
  bool check_status(std::size_t line, const Status& status);
  // Does nothing if `path` is empty.
  Status load_libvirt_xml(const std::string& path, cluster_pb::VmSpec& vm);

  // The error has one line, "FILE:LINE: message", for each recorded error. If all concern
  // libvirt_xml, it becomes the inventory's definition_status.
  Result<Inventory> finish_inventory();

 private:
  // What follows from one VM's libvirt_xml alone.
  struct XmlFindings {
    Status status;
    std::vector<std::string> corrections;
    std::string uuid;
    WritableDiskSet claims;
  };

  static XmlFindings inspect_xml(const cluster_pb::VmSpec& vm);
  void check_definitions();
  // Checks the VM against the preceding ones.
  Status check_conflicts(const std::string& name, const XmlFindings& findings);

  std::unordered_map<std::string, std::string> names_by_uuid_;
  DiskClaims disk_claims_;
  std::vector<std::string> claimant_names_;  // VM id n of disk_claims_ has the index n - 1.
  using LinesByName = std::unordered_map<std::string, std::size_t>;

  std::string source_name_;
  FileLoader load_file_;
  Inventory inventory_;
  LinesByName vm_lines_;
  LinesByName rule_lines_;
  LinesByName datastore_lines_;
  LinesByName host_lines_;
  std::size_t loaded_byte_count_ = 0;
  std::multimap<std::size_t, std::string> errors_by_line_;
  std::size_t error_count_ = 0;
  std::size_t definition_error_count_ = 0;  // Those of error_count_ that concern libvirt_xml.
};

}  // namespace qfence
