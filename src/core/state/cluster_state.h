#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/host_runtime.h"
#include "base/result.h"
#include "core/state/cluster.pb.h"
#include "core/state/event.h"
#include "core/state/state_data.h"

namespace qfence {

class Transaction;

struct ApplyResult {
  // The error of the first command that was refused or stale. Such a command changes no VM, host,
  // rule or setting; the entry's other commands still apply.
  Status status;
  LogIndex revision;  // The entry's index, or the original one for a repeated idempotency key.
  EventList events;
  std::vector<VmId> changed_vms;          // Ascending, without duplicates; includes deleted VMs.
  std::vector<HostId> changed_hosts;      // Likewise. Excludes changes of reserved and vm_ids.
  bool has_membership_changed = false;    // A host was added or removed, or changed its rack.
  bool have_settings_changed = false;     // Includes lease_ms, disarm and arm.
  bool have_credentials_changed = false;  // Includes tokens, and added or removed hosts.
};

// What a host's agent must do about one VM, under the host's current incarnation.
struct DesiredInstance {
  Epoch epoch;
  InstanceGoal goal = InstanceGoal::kRun;
  // The state waits for a report that a responsive host sends promptly (for kStop, after at most
  // the VM's shutdown_timeout_ms). False for kSend, which may take long.
  bool is_confirmation_pending = false;
  bool is_adoption = false;  // kRun: take over the running domain; never launch it.
  // kSend: the target. kReceive: migration_peer is the source, and the other fields are unset.
  HostId migration_peer;
  Epoch migration_epoch;
  std::string migration_address;
  std::uint32_t migration_bandwidth_mib_s = 0;  // 0 is unlimited.

  bool operator==(const DesiredInstance&) const = default;
};

// The replicated state machine: a deterministic function of the log. A copy costs O(1) and is
// independent, so it may be read or modified on another thread. apply() invalidates every pointer
// and reference that was obtained from the same object.
class ClusterState {
 public:
  // The state of a host that has not received a snapshot: revision 0, no host, default settings.
  ClusterState();
  explicit ClusterState(StateData data);

  // Accepts any commands. A state delta must be that of evaluate_entry() for this state and
  // `index`. A dry run is apply() on a copy.
  ApplyResult apply(LogIndex index, const cluster_pb::Entry& entry);
  // Applies an entry that holds only `command`, at the next revision. For use on a copy.
  ApplyResult apply_speculatively(cluster_pb::Command command, std::int64_t cluster_time_ms);
  // Makes a change that no entry describes. Only for a state that is not replicated yet.
  Status apply_founding_change(const std::function<Status(Transaction&)>& change);

  // Equal states give equal bytes.
  std::string encode_snapshot() const;
  static Result<ClusterState> decode_snapshot(std::string_view bytes);
  // Verifies reservations, capacity limits and the consistency of each record, in O(VMs).
  Status check_invariants() const;

  // The index and the times of the latest applied entry.
  LogIndex get_revision() const { return data_.revision; }
  std::int64_t get_cluster_time_ms() const { return data_.cluster_time_ms; }
  std::int64_t get_wall_time_ms() const { return data_.wall_time_ms; }

  const std::string& get_cluster_id() const { return data_.metadata->cluster_id; }
  const std::string& get_cluster_name() const { return data_.metadata->cluster_name; }
  const cluster_pb::Settings& get_settings() const { return data_.metadata->settings; }
  // While this is false, a replica may run 0.4.0: every entry must then be one that 0.4.0 knows,
  // and apply() must give the state that 0.4.0 gives.
  bool has_feature_version(std::uint32_t version) const {
    return data_.metadata->feature_version >= version;
  }
  bool is_disarmed() const { return data_.metadata->is_disarmed; }
  bool are_vms_stopped() const { return data_.metadata->are_vms_stopped; }
  // Starts at 0, and increases with each effective Disarm and Arm.
  std::uint64_t get_arm_generation() const { return data_.metadata->arm_generation; }

  const std::string& get_cluster_credentials() const { return data_.metadata->credentials; }
  std::uint64_t get_credentials_version() const { return data_.metadata->credentials_version; }
  const std::vector<cluster_pb::ApiToken>& get_api_tokens() const {
    return data_.metadata->api_tokens;
  }
  // HostSpec.credentials of each removed host, oldest first.
  const std::vector<std::string>& get_removed_credentials() const {
    return data_.metadata->removed_credentials;
  }
  // May include expired tokens.
  const std::vector<cluster_pb::JoinToken>& get_join_tokens() const {
    return data_.metadata->join_tokens;
  }
  // The latest operator requests, oldest first. apply() invalidates their texts.
  std::vector<AuditRecord> list_audit_records() const;

  // Ranges in id order, with size(). The hosts include the witness.
  const ChunkedTable<Host>& get_hosts() const { return data_.hosts; }
  const ChunkedTable<Vm>& get_vms() const { return data_.vms; }
  // Each returns nullptr for an unknown or removed object.
  const Host* find_host(HostId id) const { return data_.hosts.find(id.get_value()); }
  const Host* find_host(std::string_view name) const { return data_.find_host(name); }
  const Vm* find_vm(VmId id) const { return data_.vms.find(id.get_value()); }
  const Vm* find_vm(std::string_view name) const { return data_.find_vm(name); }
  HostId get_next_host_id() const { return data_.last_host_id.get_next(); }

  std::size_t count_vms(VmState state) const;
  // Ascending; reads one bit per VM.
  std::vector<VmId> list_vm_ids(VmState state) const;
  const RuleSet& get_rule_set() const { return *data_.rule_set; }

  // The VMs that have an instance or a reservation on `host`, ascending.
  const std::vector<VmId>& get_vm_ids(HostId host) const;
  // Empty if the state knows no instance of `vm` on `host`.
  std::optional<DesiredInstance> get_desired_instance(HostId host, VmId vm) const;
  // Whether a ReportInstance with `report` would change the state.
  bool is_report_needed(HostId host, const InstanceReport& report) const;
  // Precondition: `host` exists.
  WatchdogPolicy get_watchdog_policy(HostId host) const;

  const StateData& get_data() const { return data_; }

 private:
  StateData data_;
};

}  // namespace qfence
