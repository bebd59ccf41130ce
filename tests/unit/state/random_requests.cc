#include "unit/state/random_requests.h"

#include <map>

namespace qfence {
namespace {

// A grammar of commands in protobuf's text format. A repeated alternative is drawn more often.
const std::vector<std::string>& get_alternatives(const std::string& symbol) {
  static const std::map<std::string, std::vector<std::string>> grammar{
      {"N", {"1", "2", "3"}},
      {"BOOL", {"true", "false"}},
      {"TEXT",
       {"", "x", "\\303\\251", "\\360\\237\\230\\200", "\\n\\t\\001", "&#55357;&#56832;",
        "&#xD800;", "&#x110000;", "&#x1F600;", "&#0;", "&amp;#xD800;", "<![CDATA[&#xD800;]]>",
        "{}%s\\\\", "$TEXT$TEXT"}},
      {"VM", {"'a$N'", "'a$N'", "'a$N'", "'b$N'", "'b$N'", "'b$N'", "'b$N$TEXT'"}},
      {"HOSTNAME", {"r$N-h1", "r$N-h1", "r$N-h2"}},
      {"HOST", {"'$HOSTNAME'"}},
      {"SELECTOR", {"$HOST", "'r$N'"}},
      {"PATH", {"/d$N/$N$N$N", "/d$N/$N$N$N", "/d$N/$N$TEXT"}},
      {"SOURCE", {R"(<source file=\"$PATH\"/>)"}},
      {"DISKPART",
       {"", "", "<shareable/>", "<readonly/>", "<mirror>$SOURCE</mirror>",
        "<backingStore>$SOURCE</backingStore>"}},
      {"DISK", {"", R"(<disk type=\"file\">$SOURCE<target dev=\"vd$N\"/>$DISKPART</disk>)"}},
      {"DOMAIN",
       {"'<domain><description>$TEXT</description><devices>$DISK$DISK</devices></domain>'"}},
      {"XML", {"$DOMAIN", "$DOMAIN", "$DOMAIN", "'$TEXT'"}},
      {"HYPERVISOR", {"", "libvirt_xml: $XML", "libvirt_xml: $XML adopt_host: $HOST"}},
      {"FIELD",
       {"", "ha: $BOOL", "tags: 't$N'", "enabled: $BOOL", "priority: $N", "live_migration: $BOOL",
        "max_restart: 0 max_relocate: 0", "initial_hosts: $SELECTOR",
        "storage_enforces_epochs: true"}},
      {"SPEC", {"vms { name: $VM memory_mib: $N000 vcpus: $N $HYPERVISOR $FIELD }"}},
      {"MEMBERS", {"vms: [$VM, $VM]", "tags: 't$N'", "tags: 't$N' vms: $VM"}},
      {"LOCATION", {"hosts: $HOST", "racks: 'r$N'", "racks: ['r1', 'r$N']", "labels: 'l$N'"}},
      {"CONSTRAINT",
       {"REQUIRED_LOCATION $LOCATION", "PREFERRED_LOCATION $LOCATION", "HOST_ANTI_AFFINITY",
        "RACK_ANTI_AFFINITY", "AFFINITY", "START_AFTER after: $VM", "RACK_SPREAD"}},
      {"RULE", {"{ name: 'rule$N' $MEMBERS kind: $CONSTRAINT }"}},
      {"DATASTORE", {"{ name: 'd$N' type: SHARED path: '/d$N' hosts: $SELECTOR }"}},
      {"VERB",
       {"enable_vm", "enable_vm", "disable_vm", "remove_vm", "restart_vm", "relocate_vm",
        "migrate_vm", "cancel_migration", "release_vm"}},
      {"ACTION",
       {"ENABLE", "RELOCATE", "MIGRATE", "REMOVE", "SET add_tags: 't$N'", "SET fields { $FIELD }",
        "SET fields { $HYPERVISOR $FIELD }"}},
      {"VMREQUEST",
       {"apply_vms { $SPEC }", "apply_vms { $SPEC }", "$VERB { vm: $VM }", "$VERB { vm: $VM }",
        "change_vms { vms: '?$N' action: $ACTION }", "apply_vms { $SPEC replace_disks: true }",
        "confirm_disks { vm: $VM }", "expect_disk { vm: $VM target: 'vd$N' path: '$PATH' }"}},
      {"CLUSTERREQUEST",
       {"apply_vms { $SPEC $SPEC rules $RULE prune: $BOOL }", "apply_vms { datastores $DATASTORE }",
        "remove_datastore { name: 'd$N' }", "set_rule { rule $RULE }", "set_rule { rule $RULE }",
        "remove_rule { name: 'rule$N$TEXT' }", "set_host { host: $HOST labels: 'l$N' }",
        "set_host { host: $HOST rack: 'r$N' }", "set_host { host: $HOST memory_mib: $N999 }",
        "drain_host { selectors: $SELECTOR }", "undrain_host { host: $HOST restore: $BOOL }",
        "retire_host { host: $HOST }", "remove_host { host: $HOST }",
        "add_host { host { name: $HOST rack: 'r$N' memory_mib: 8192 vcpus: 8 } }",
        "create_api_token { token { name: 't$TEXT' secret_hash: '\\377$N' } }",
        "remove_api_token { name: 't$TEXT' }", "set_webhook { url: 'http://localhost/$TEXT' }",
        "record_notification { error: '$TEXT' }"}},
      {"REQUEST", {"$VMREQUEST", "$VMREQUEST", "$CLUSTERREQUEST"}},
      {"ROLE", {"TOP", "AUXILIARY", "BACKING", "BACKING parent_source: '$PATH'"}},
      {"IMAGE",
       {"images { source: '$PATH' storage_key: 'key$N$N' is_stable_key: $BOOL role: $ROLE }"}},
      {"GUESTREPORT",
       {"devices: $DOMAIN", "devices: $DOMAIN", "condition { problem: '$TEXT' }",
        "condition { release: 'defined' }", "has_unmanaged_migration: true"}}};
  return grammar.at(symbol);
}

std::vector<cluster_pb::HostSpec> make_uneven_racks() {
  std::vector<cluster_pb::HostSpec> hosts = make_uniform_hosts(3, 1, {8192, 8});
  hosts.push_back(make_host_spec("r1-h2", "r1", {4096, 4}));
  return hosts;
}

}  // namespace

RandomRequests::RandomRequests(std::uint64_t seed) : random_(seed), cluster_(make_uneven_racks()) {}

std::string RandomRequests::expand_symbols(std::string text) {
  for (std::size_t begin = text.rfind('$'); begin != std::string::npos; begin = text.rfind('$')) {
    const std::size_t end =
        std::min(text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ", begin + 1), text.size());
    const auto& alternatives = get_alternatives(text.substr(begin + 1, end - begin - 1));
    text.replace(begin, end - begin, alternatives[draw_index(alternatives.size())]);
  }
  return text;
}

void RandomRequests::apply_host_event() {
  const std::string name = expand_symbols("$HOSTNAME");
  const Host* host = cluster_.get_state().find_host(name);
  if (host == nullptr) {
    return;
  }
  if (host->state == HostState::kRevoked) {
    cluster_.fence_host(name);
  } else if (host->state == HostState::kOnline && draw_index(3) == 0) {
    cluster_.revoke_host(name);
  } else if (host->state == HostState::kOnline) {
    cluster_.submit_for_host(
        "report_datastore", name,
        expand_symbols("datastore: $N health { attachment { health: AVAILABLE } }"));
  } else if (host->is_retired || draw_index(3) == 0) {
    cluster_.submit(fmt::format("remove_host {{ host: '{}' }}", name));
  } else {
    cluster_.join_host(name);
  }
}

void RandomRequests::apply_vm_event() {
  const std::string name = expand_symbols(draw_index(2) == 0 ? "a$N" : "b$N");
  const Vm* vm = cluster_.get_state().find_vm(name);
  if (vm == nullptr || !vm->host.is_set()) {
    return;
  }
  if (draw_index(3) == 0) {
    cluster_.submit(expand_symbols(
        fmt::format("claim_images {{ host: {} vm: {} epoch: {} is_open: $BOOL $IMAGE $IMAGE }}",
                    vm->host, vm->id, vm->epoch)));
  } else if (draw_index(2) == 0) {
    cluster_.submit(expand_symbols(fmt::format(
        "report_guest {{ host: {} vm: {} epoch: {} $GUESTREPORT }}", vm->host, vm->id, vm->epoch)));
  } else {
    const std::string host = cluster_.get_state().find_host(vm->host)->get_name();
    cluster_.report_instance(host, name, InstancePhase::kStopped,
                             static_cast<StopCause>(1 + draw_index(5)));
  }
}

void RandomRequests::apply_next_operation() {
  const std::size_t choice = draw_index(12);
  if (choice == 0) {
    apply_host_event();
  } else if (choice == 1) {
    apply_vm_event();
  } else if (choice == 2) {
    cluster_.run_agents();
  } else if (choice <= 4) {
    cluster_.advance_time(5000);
    cluster_.run_planner();
  } else {
    const std::string idempotency_key = choice == 5 ? expand_symbols("$TEXT") : "";
    cluster_.submit(expand_symbols("$REQUEST"), idempotency_key);
  }
}

}  // namespace qfence
