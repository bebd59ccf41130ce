#include "cli/inventory/inventory_builder.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "base/os/threads.h"
#include "base/text.h"
#include "core/state/commands/webhook_handlers.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/guests/definition_index.h"
#include "core/state/state_data.h"
#include "core/state/validation.h"
#include "formats/domain_xml/spelling.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxListedErrorCount = kMaxVmCount;

bool is_ascii(char byte) { return (byte & 0x80) == 0; }

// Like sanitize_text(), but keeps printable UTF-8, and escapes other code points.
std::string sanitize_message(std::string_view message) {
  message = message.substr(0, 512);
  std::string result;
  while (!message.empty()) {
    const bool is_ascii_run = is_ascii(message.front());
    const auto* end = std::ranges::find(message, !is_ascii_run, is_ascii);
    const std::string_view run(message.begin(), end);
    if (is_ascii_run || !is_valid_utf8(run)) {
      result += sanitize_text(run);
    } else {
      const std::string quoted = fmt::format("{:?}", run);
      result.append(quoted, 1, quoted.size() - 2);
    }
    message.remove_prefix(run.size());
  }
  return result;
}

// The state's message would show an empty name, or one question mark for each byte.
Status check_vm_name(const std::string& name) {
  if (name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "this VM has no name");
  }
  if (!std::ranges::all_of(name, is_ascii)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "VM name \"{}\" has a character that is not ASCII; use letters, digits, '.', "
                      "'_' or '-'",
                      name.substr(0, 2 * kMaxNameLength));
  }
  return {};
}

Status register_name(std::string_view kind, const std::string& name, std::size_t line,
                     std::size_t max_count, std::unordered_map<std::string, std::size_t>& lines) {
  const auto [entry, is_new] = lines.emplace(name, line);
  if (!is_new) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is already defined on line {}", kind,
                      name, entry->second);
  }
  if (lines.size() == max_count + 1) {
    return make_error(ErrorCode::kTooLarge, "{0} {1} exceeds the limit of {2} {0}s", kind, name,
                      max_count);
  }
  return {};
}

}  // namespace

void InventoryBuilder::add_vm(std::size_t line, cluster_pb::VmSpec vm) {
  if (!check_status(line, check_vm_name(vm.name())) || !check_status(line, validate_vm_spec(vm))) {
    return;
  }
  if (check_status(line, register_name("VM", vm.name(), line, kMaxVmCount, vm_lines_))) {
    inventory_.vms.push_back(std::move(vm));
    inventory_.vm_lines.push_back(line);
  }
}

// The cluster makes the corrections, when it runs the same check.
InventoryBuilder::XmlFindings InventoryBuilder::inspect_xml(const cluster_pb::VmSpec& vm) {
  if (vm.libvirt_xml().empty()) {
    return {};
  }
  Result<CheckedDefinition> checked = check_name_spelling(vm.libvirt_xml()).and_then([&] {
    return check_definition(vm.libvirt_xml(), get_definition_context(vm));
  });
  if (!checked) {
    return {tl::unexpected(checked.error())};
  }
  return {{},
          std::move(checked->corrections),
          get_domain_uuid(vm.libvirt_xml()),
          collect_disk_images(vm)};
}

void InventoryBuilder::check_definitions() {
  constexpr std::size_t kVmsPerTask = 256;
  const std::vector<cluster_pb::VmSpec>& vms = inventory_.vms;
  std::vector<XmlFindings> findings(vms.size());
  run_loop_in_parallel(vms.size() / kVmsPerTask + 1, [&](std::size_t task) {
    for (std::size_t index = task * kVmsPerTask;
         index < std::min(vms.size(), (task + 1) * kVmsPerTask); ++index) {
      findings[index] = inspect_xml(vms[index]);
    }
  });
  for (std::size_t index = 0; index < vms.size(); ++index) {
    const std::string& name = vms[index].name();
    const std::size_t line = inventory_.vm_lines[index];
    if (const Status status = check_conflicts(name, findings[index]); !status) {
      check_status(line,
                   make_error(status.error().code, "VM {}: {}", name, status.error().message));
      ++definition_error_count_;
      continue;
    }
    for (const std::string& correction : findings[index].corrections) {
      inventory_.corrections.push_back(
          fmt::format("{}:{}: VM {}: {}", source_name_, line, name, sanitize_text(correction)));
    }
  }
}

// As an empty cluster would, in which no VM has run.
Status InventoryBuilder::check_conflicts(const std::string& name, const XmlFindings& findings) {
  QFENCE_RETURN_IF_ERROR(findings.status);
  if (!findings.uuid.empty()) {
    if (const auto [owner, is_new] = names_by_uuid_.emplace(findings.uuid, name); !is_new) {
      return make_uuid_conflict(findings.uuid, owner->second);
    }
  }
  const VmId id(claimant_names_.size() + 1);
  for (const WritableDisk& disk : findings.claims) {
    if (const VmId other =
            disk_claims_.find_conflict(id, disk, kFeatureVersion, [](VmId) { return false; });
        other.is_set()) {
      return make_disk_conflict(disk, claimant_names_[other.get_value() - 1]);
    }
  }
  disk_claims_.add_claims(id, findings.claims);
  claimant_names_.push_back(name);
  return {};
}

void InventoryBuilder::add_rule(std::size_t line, cluster_pb::Rule rule) {
  if (check_status(line, validate_rule(rule)) &&
      check_status(line, register_name("rule", rule.name(), line, kMaxRuleCount, rule_lines_))) {
    inventory_.rules.push_back(std::move(rule));
    inventory_.rule_lines.push_back(line);
  }
}

void InventoryBuilder::add_datastore(std::size_t line, cluster_pb::DatastoreSpec datastore) {
  if (check_status(line, validate_datastore_spec(fill_datastore_defaults(datastore))) &&
      check_status(line, register_name("datastore", datastore.name(), line, kMaxDatastoreCount,
                                       datastore_lines_))) {
    inventory_.datastores.push_back(std::move(datastore));
  }
}

void InventoryBuilder::add_host(std::size_t line, cluster_pb::HostLabels host) {
  if (check_status(line, validate_name("host name", host.name())) &&
      check_status(line, register_name("host", host.name(), line, kMaxHostCount, host_lines_))) {
    inventory_.hosts.push_back(std::move(host));
    inventory_.host_lines.push_back(line);
  }
}

Status InventoryBuilder::load_webhook(const std::string& path) {
  const Result<std::string> text = load_file_(path);
  QFENCE_RETURN_IF_ERROR(text);
  inventory_.webhook_url = boost::trim_copy(*text);
  return validate_webhook_url(inventory_.webhook_url);
}

void InventoryBuilder::add_warning(std::size_t line, std::string_view message) {
  inventory_.warnings.push_back(
      fmt::format("{}:{}: {}", source_name_, line, sanitize_message(message)));
}

bool InventoryBuilder::check_status(std::size_t line, const Status& status) {
  if (!status && ++error_count_ <= kMaxListedErrorCount) {
    errors_by_line_.emplace(line, sanitize_message(status.error().message));
  }
  return status.has_value();
}

Status InventoryBuilder::load_libvirt_xml(const std::string& path, cluster_pb::VmSpec& vm) {
  if (path.empty()) {
    return {};
  }
  if (!vm.libvirt_xml().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "specify either libvirt_xml or {}", kXmlFileKey);
  }
  if (loaded_byte_count_ > kMaxInventoryBytes) {
    return make_error(ErrorCode::kTooLarge, "the XML files exceed {} bytes in total",
                      kMaxInventoryBytes);
  }
  Result<std::string> xml = load_file_(path);
  QFENCE_RETURN_IF_ERROR(xml);
  loaded_byte_count_ += xml->size();
  vm.set_libvirt_xml(std::move(*xml));
  return {};
}

Result<Inventory> InventoryBuilder::finish_inventory() {
  check_definitions();
  if (inventory_.vms.empty() && inventory_.rules.empty() && inventory_.datastores.empty() &&
      inventory_.hosts.empty() && inventory_.webhook_url.empty()) {
    add_warning(1, "the file defines no VM and no rule");
  }
  if (error_count_ == 0) {
    return std::move(inventory_);
  }
  std::string message =
      fmt::format("{} has {} error{}", source_name_, error_count_, error_count_ == 1 ? "" : "s");
  for (const auto& [line, error] : errors_by_line_) {
    message += fmt::format("\n{}:{}: {}", source_name_, line, error);
  }
  const auto error = make_error(ErrorCode::kInvalidArgument, "{}", message);
  if (error_count_ > definition_error_count_) {
    return error;
  }
  inventory_.definition_status = error;
  return std::move(inventory_);
}

}  // namespace qfence
