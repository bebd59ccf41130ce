#pragma once

#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "core/state/cluster_state.h"

namespace qfence {

// Write access to the state while one entry is applied. It keeps the indexes, reservations, history
// and events consistent with each change. A command validates first, or uses apply_atomically().
// Each modification invalidates references to the modified table, so callers keep ids.
class Transaction {
 public:
  Transaction(const ClusterState& state, StateData& data, ApplyResult& result)
      : state_(state), data_(data), result_(result) {}

  const ClusterState& get_state() const { return state_; }
  StateData& get_data() { return data_; }
  ApplyResult& get_result() { return result_; }
  std::int64_t get_time_ms() const { return data_.cluster_time_ms; }

  // Calls modify(Vm&). Deletes the VM if it is then removed and has no instance.
  void update_vm(VmId id, auto&& modify) {
    Vm& vm = data_.vms.get_mutable(id.get_value());
    const Assignment previous{vm.state,
                              vm.host,
                              vm.target_host,
                              vm.epoch,
                              vm.get_size(),
                              vm.spec,
                              vm.pending_spec,
                              vm.is_enabled,
                              vm.get_reported_state(),
                              vm.get_reserved_size(vm.target_host),
                              vm.running_since_ms,
                              vm.origin};
    modify(vm);
    finish_vm_update(previous, vm);
  }

  // Returns the Status of change(), and rolls its modifications back if that is an error.
  Status apply_atomically(const auto& change) {
    StateData previous_data = data_;
    ApplyResult previous_result = result_;
    Status status = change();
    if (!status) {
      data_ = std::move(previous_data);
      result_ = std::move(previous_result);
    }
    return status;
  }

  // Inserts a stopped VM. The caller's first update_vm() emits its first event.
  VmId insert_vm(SpecPointer spec);
  Host& get_mutable_host(HostId id);
  void emit_host_event(ClusterEventKind kind, HostId id, std::string_view detail = {});
  void emit_vm_event(ClusterEventKind kind, const Vm& vm, std::string_view detail);
  void emit_event(ClusterEventKind kind, std::string_view detail = {});

 private:
  struct Assignment {
    VmState state;
    HostId host;
    HostId target_host;
    Epoch epoch;
    Resources size;
    SpecPointer spec;
    SpecPointer pending_spec;
    bool is_enabled;
    VmState reported_state;
    Resources target_size;
    std::int64_t running_since_ms;
    InstanceOrigin origin;
  };

  void finish_vm_update(const Assignment& previous, Vm& vm);
  void fit_target_to_latest_spec(const Assignment& previous, Vm& vm);
  void update_reservations(const Assignment& previous, const Vm& vm);
  void update_disk_claims(const Assignment& previous, const VmDefinitions& previous_definitions,
                          Vm& vm);
  void raise_disk_floors(const Vm& vm);
  void record_transition(Vm& vm);
  void append_event(ClusterEvent event);
  void delete_vm(const Vm& vm);

  const ClusterState& state_;
  StateData& data_;
  ApplyResult& result_;
};

// Inserts `vm` into data.vms, or replaces the record with its id. Updates the indexes and the
// reservations.
void store_vm_record(StateData& data, Vm vm);
// Deletes a record of data.vms, with all that is indexed by its id.
void erase_vm(StateData& data, const Vm& vm);

// Each returns kNotFound for an unknown name.
Result<const Vm*> resolve_vm(const ClusterState& state, std::string_view name);
Result<const Host*> resolve_host(const ClusterState& state, std::string_view name);
// Each selector is the name of a host or of a rack.
Result<std::set<HostId>> resolve_selectors(const ClusterState& state,
                                           const std::set<std::string>& selectors);

// Succeeds if `incarnation` is the host's latest one and is in `expected_state`.
Status check_incarnation(const ClusterState& state, HostId host_id, Incarnation incarnation,
                         HostState expected_state);

}  // namespace qfence
