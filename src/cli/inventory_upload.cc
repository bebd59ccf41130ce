#include "cli/inventory_upload.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <span>

#include "cli/inventory/inventory_file.h"
#include "cli/requests.h"
#include "cli/text_format.h"
#include "core/state/validation.h"

namespace qfence::cli {
namespace {

constexpr std::size_t kMaxRequestBytes = std::size_t{48} << 20;
// Each batch costs a pass over the stored VMs, but other changes wait while the leader evaluates
// one.
constexpr std::size_t kMaxBatchBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxBatchVmCount = 10'000;  // Their names fit in a body of 1 MiB.
constexpr const char* kApplyTarget = "/v1/vms/apply";

// Adds a FILE:LINE line for each element that the API's error response lists.
Error locate_errors(Invocation& invocation, const Inventory& inventory, const Error& error) {
  const Result<Json> body = invocation.get_client().and_then(
      [](const ApiClient* client) { return parse_json(client->get_error_body()); });
  const Json::json_pointer details("/error/details");
  if (!body || !body->contains(details)) {
    return error;
  }
  const std::string path = invocation.get_string("FILE");
  std::string summary = error.message;
  std::string rows;
  for (const Json& detail : body->at(details)) {
    const std::string field = detail.value("field", "");
    const auto& lines = field == "rules"
                            ? inventory.rule_lines
                            : (field == "hosts" ? inventory.host_lines : inventory.vm_lines);
    rows += fmt::format("\n{}:{}: {}", path, lines.at(detail.at("index")),
                        format_value(detail.at("message")));
    if (detail.at("message") == error.message) {
      summary = path + " has at least " + format_count(body->at(details).size(), "error");
    }
  }
  return {error.code, summary + rows};
}

std::size_t count_json_values(const Json& value) {
  std::size_t count = 1;
  if (value.is_structured()) {
    for (const Json& element : value) {
      count += count_json_values(element);
    }
  }
  return count;
}

Json make_apply_body(const Invocation& invocation, const Inventory& inventory) {
  Json body = convert_inventory_to_json(inventory);
  if (invocation.has_argument("--replace-disk")) {
    body["replace_disks"] = true;
  }
  if (!inventory.webhook_url.empty()) {
    body["webhook"]["url"] = inventory.webhook_url;
  }
  return body;
}

// Returns nothing if the API would refuse the body for its size.
std::optional<std::string> make_single_body(const Invocation& invocation,
                                            const Inventory& inventory) {
  std::size_t xml_bytes = 0;
  for (const cluster_pb::VmSpec& vm : inventory.vms) {
    xml_bytes += vm.libvirt_xml().size();
  }
  if (xml_bytes > kMaxRequestBytes) {
    return std::nullopt;
  }
  Json body = make_apply_body(invocation, inventory);
  if (invocation.has_argument("--prune")) {
    body["prune"] = true;
  }
  std::string text = dump_json(body);
  return text.size() <= kMaxRequestBytes && count_json_values(body) <= kMaxJsonValues
             ? std::optional(std::move(text))
             : std::nullopt;
}

void merge_response(const Json& response, Json& total) {
  for (const auto& [key, value] : response.items()) {
    if (value.is_array() && total.contains(key)) {
      total[key].insert(total[key].end(), value.begin(), value.end());
    } else if (key == "unchanged_count") {
      total[key] = total.value(key, std::size_t{0}) + value.get<std::size_t>();
    } else if (key != "replayed" && key != "dry_run") {
      total[key] = value;
    }
  }
}

bool has_changes(const Json& response) {
  return std::ranges::any_of(
      std::array{"added", "updated", "added_datastores", "updated_datastores", "changed_fields"},
      [&](const char* key) { return !response.value(key, Json()).empty(); });
}

// Checks every batch against the cluster before it stores one. Then it stores the VMs, the rules,
// and only then enables VMs, which could otherwise start where a rule forbids it.
class BatchUpload {
 public:
  BatchUpload(Invocation& invocation, const Inventory& inventory)
      : invocation_(invocation), inventory_(inventory) {}

  Result<Json> run() {
    split_vms();
    print_notice(fmt::format("the inventory exceeds one request, so its VMs are sent in {} batches",
                             batches_.size()));
    QFENCE_RETURN_IF_ERROR(compare_vm_names());
    QFENCE_RETURN_IF_ERROR(check_rule_count());
    QFENCE_RETURN_IF_ERROR(check_batches());
    const Status status = is_dry_run_ ? send_rules() : store_changes();
    if (!status) {
      return make_error(status.error().code, "{}{}", status.error().message,
                        has_stored_change_ ? describe_interruption() : "");
    }
    if (!pruned_names_.empty()) {
      total_["removed"] = pruned_names_;
    }
    if (is_dry_run_) {
      total_["dry_run"] = true;
    }
    return total_;
  }

 private:
  struct Batch {
    std::size_t begin_index = 0;
    std::size_t end_index = 0;
    bool needs_storing = false;
  };

  void split_vms() {
    std::size_t byte_count = 0;
    for (std::size_t index = 0; index < inventory_.vms.size(); ++index) {
      if (batches_.empty() || byte_count >= kMaxBatchBytes ||
          index - batches_.back().begin_index == kMaxBatchVmCount) {
        batches_.push_back({index});
        byte_count = 0;
      }
      batches_.back().end_index = index + 1;
      byte_count += inventory_.vms[index].ByteSizeLong();
    }
  }

  Inventory make_part(const Batch& batch) const {
    Inventory part;
    for (std::size_t index = batch.begin_index; index < batch.end_index; ++index) {
      cluster_pb::VmSpec& vm = part.vms.emplace_back(inventory_.vms[index]);
      part.vm_lines.push_back(inventory_.vm_lines.at(index));
      if (postponed_names_.contains(vm.name())) {
        vm.set_enabled(false);
      }
    }
    if (batch.begin_index == 0) {
      part.datastores = inventory_.datastores;
    }
    return part;
  }

  Result<Json> send_request(const std::string& target, const Json& body) {
    Change change{.target = target, .body = dump_json(body)};
    change.key_suffix = fmt::format("-{:x}", std::hash<std::string>()(change.body));
    Result<Json> response = send_change(invocation_, change);
    has_stored_change_ |= response && !is_dry_run_;
    return response;
  }

  Status send_part(const Inventory& part) {
    return send_request(kApplyTarget, make_apply_body(invocation_, part))
        .map([&](const Json& response) { merge_response(response, total_); })
        .map_error([&](const Error& error) { return locate_errors(invocation_, part, error); });
  }

  Status compare_vm_names() {
    const Result<Json> response = invocation_.fetch_json({.target = "/v1/vms"});
    QFENCE_RETURN_IF_ERROR(response);
    std::set<std::string> unlisted_names;
    std::set<std::string> disabled_names;
    for (const Json& vm : response->at("vms")) {
      unlisted_names.insert(vm.at("name").get<std::string>());
      if (!vm.at("enabled").get<bool>()) {
        disabled_names.insert(vm.at("name").get<std::string>());
      }
    }
    for (const cluster_pb::VmSpec& vm : inventory_.vms) {
      const bool is_new = unlisted_names.erase(vm.name()) == 0;
      has_new_vms_ |= is_new;
      const bool becomes_enabled = is_new ? !vm.has_enabled() || vm.enabled()
                                          : vm.enabled() && disabled_names.contains(vm.name());
      if (becomes_enabled && (!inventory_.rules.empty() || !inventory_.hosts.empty())) {
        postponed_names_.insert(vm.name());
      }
    }
    if (inventory_.vms.size() + unlisted_names.size() > kMaxVmCount) {
      return make_error(ErrorCode::kTooLarge,
                        "the file has {} VMs and the cluster {} others; the limit is {} VMs",
                        inventory_.vms.size(), unlisted_names.size(), kMaxVmCount);
    }
    if (invocation_.has_argument("--prune")) {
      pruned_names_.assign(unlisted_names.begin(), unlisted_names.end());
      return check_rule_members(unlisted_names);
    }
    return {};
  }

  // The cluster would refuse the rules only after the VMs are stored.
  Status check_rule_count() {
    const Result<Json> response = invocation_.fetch_json({.target = "/v1/rules"});
    QFENCE_RETURN_IF_ERROR(response);
    std::set<std::string> names;
    for (const Json& rule : response->at("rules")) {
      names.insert(rule.at("name").get<std::string>());
    }
    for (const cluster_pb::Rule& rule : inventory_.rules) {
      names.insert(rule.name());
    }
    if (names.size() > kMaxRuleCount) {
      return make_error(ErrorCode::kTooLarge,
                        "the file has {} rules and the cluster {} others; the limit is {} rules",
                        inventory_.rules.size(), names.size() - inventory_.rules.size(),
                        kMaxRuleCount);
    }
    return {};
  }

  // The rules are stored before the removals, so the cluster would accept them.
  Status check_rule_members(const std::set<std::string>& removed_names) const {
    for (const cluster_pb::Rule& rule : inventory_.rules) {
      for (const auto* names : {&rule.vms(), &rule.after()}) {
        for (const std::string& name : *names) {
          if (removed_names.contains(name)) {
            return make_error(ErrorCode::kInvalidArgument,
                              "rule {} names VM {}, which --prune would remove", rule.name(), name);
          }
        }
      }
    }
    return {};
  }

  Status check_batches() {
    for (Batch& batch : batches_) {
      const Inventory part = make_part(batch);
      const Result<Json> response =
          invocation_.fetch_json({.method = "POST",
                                  .target = append_query(kApplyTarget, "dry_run", "true"),
                                  .body = dump_json(make_apply_body(invocation_, part)),
                                  .is_read_only = true,
                                  .is_validation_only = !is_dry_run_});
      if (!response) {
        return tl::unexpected(locate_errors(invocation_, part, response.error()));
      }
      batch.needs_storing = has_changes(*response);
      if (is_dry_run_ || !batch.needs_storing) {
        merge_response(*response, total_);
      }
    }
    return {};
  }

  // One request, so that an inventory can rename a label in the hosts and in their rules.
  Status send_rules() {
    const Inventory part{.rules = inventory_.rules,
                         .hosts = inventory_.hosts,
                         .webhook_url = inventory_.webhook_url,
                         .rule_lines = inventory_.rule_lines,
                         .host_lines = inventory_.host_lines};
    if (part.rules.empty() && part.hosts.empty() && part.webhook_url.empty()) {
      return {};
    }
    if (is_dry_run_ && has_new_vms_) {
      total_["warnings"].push_back(
          "the rules and hosts are not checked, because the cluster lacks some VMs of the file");
      return {};
    }
    return send_part(part);
  }

  Status change_vms(const std::string& action, std::span<const std::string> names) {
    for (std::size_t index = 0; index < names.size(); index += kMaxBatchVmCount) {
      const auto batch = names.subspan(index, std::min(kMaxBatchVmCount, names.size() - index));
      const Result<Json> response = send_request(
          "/v1/vms/change", {{"action", action}, {"vms", std::vector(batch.begin(), batch.end())}});
      QFENCE_RETURN_IF_ERROR(response);
      merge_response(
          {{"revision", response->at("revision")}, {"warnings", response->at("warnings")}}, total_);
    }
    return {};
  }

  Status store_changes() {
    for (const Batch& batch : batches_) {
      QFENCE_RETURN_IF_ERROR(batch.needs_storing ? send_part(make_part(batch)) : Status());
    }
    QFENCE_RETURN_IF_ERROR(send_rules());
    QFENCE_RETURN_IF_ERROR(
        change_vms("enable", std::vector(postponed_names_.begin(), postponed_names_.end())));
    return change_vms("remove", pruned_names_);
  }

  std::string describe_interruption() const {
    return fmt::format("\nearlier batches are stored; apply the file again to store the rest{}",
                       postponed_names_.empty()
                           ? ""
                           : ", and enable each new VM for which it does not set enabled = true");
  }

  Invocation& invocation_;
  const Inventory& inventory_;
  bool is_dry_run_ = invocation_.has_argument("--dry-run");
  std::vector<Batch> batches_;
  std::set<std::string> postponed_names_;  // VMs that are enabled after the rules are stored.
  std::vector<std::string> pruned_names_;
  bool has_new_vms_ = false;
  bool has_stored_change_ = false;
  Json total_{{"added", Json::array()}, {"updated", Json::array()}, {"unchanged_count", 0}};
};

}  // namespace

Result<Json> upload_inventory(Invocation& invocation, const Inventory& inventory) {
  std::optional<std::string> body = make_single_body(invocation, inventory);
  if (!body) {
    return BatchUpload(invocation, inventory).run();
  }
  return send_change(invocation, {.target = kApplyTarget, .body = std::move(*body)})
      .map_error([&](const Error& error) { return locate_errors(invocation, inventory, error); });
}

}  // namespace qfence::cli
