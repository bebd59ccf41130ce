#pragma once

// The transitions of one VM record. Call them inside Transaction::update_vm().

#include <cstdint>
#include <string_view>

#include "core/state/host.h"
#include "core/state/vm.h"

namespace qfence {

void set_cause(Vm& vm, VmCause cause, std::string_view failure_detail = {});

// Precondition: the VM has no instance.
void start_instance(Vm& vm, HostId host);
void enable_vm(Vm& vm, VmCause cause, std::int64_t now_ms);
void disable_vm(Vm& vm, VmCause cause);
void stop_with_cluster(Vm& vm);
// Call after an active VM has lost its instance during StopVms. StartVms then starts it, also
// without HA.
void include_in_cluster_stop(Vm& vm);
// Stops the instance, if any, and reserves `target_host` for the next one. With an unset
// target_host the VM is queued. Precondition: no migration is in progress.
void reassign_vm(Vm& vm, HostId target_host);
// Gives up target_host. A migration target keeps its reservation until its stop is confirmed.
void release_target(Vm& vm);

// Call before a failure of the instance is handled. Only an operator's request then starts a VM
// with ha=false again, also if it was moving. Needs feature version 2.
void keep_stopped_without_ha(Vm& vm);
// Needs the watchdog's confirmation that it never admitted the epoch, and never will. The VM waits
// as it did before that start, and keeps its reservation if `host` may still take it.
void withdraw_start(Vm& vm, const Host& host, std::int64_t now_ms);
// Each of these three needs the instance's confirmed stop, or Fenced for its host.
void finish_stop(Vm& vm, std::int64_t now_ms);
void handle_instance_failure(Vm& vm, const Host& host, bool has_storage, std::int64_t now_ms);
void handle_host_fenced(Vm& vm, std::int64_t io_drain_ms, std::int64_t now_ms);

// Invariant: a migration target is told to resume only by complete_migration(), after the source's
// confirmed stop. A source that was told to send is told to resume only by
// finish_migration_abort(), after the target's confirmed stop or Fenced.
void begin_migration(Vm& vm, HostId target_host, std::uint32_t bandwidth_mib_s);
void complete_migration(Vm& vm);
void finish_migration_abort(Vm& vm, std::int64_t now_ms);

// Whether the next start should be on another host than previous_host.
bool should_avoid_previous_host(const Vm& vm);

// Whether only self-fencing, and no epoch check, protects the VM's disks.
template <typename Spec>  // VmSpec or StoredSpec.
bool needs_io_drain(const Spec& spec) {
  return !spec.libvirt_xml().empty() && !spec.storage_enforces_epochs();
}

}  // namespace qfence
