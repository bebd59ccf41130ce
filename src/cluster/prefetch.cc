#include "cluster/prefetch.h"

namespace qfence {
namespace {

constexpr std::size_t kCacheLineBytes = 64;

void prefetch_bytes(const void* address, std::size_t byte_count) {
  const char* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + byte_count);
  // GCC deletes calls to a function whose only effects are prefetches.
  asm volatile("");
}

template <typename Record>
void prefetch_and_collect(const Record* record, std::vector<const Record*>& records) {
  if (record != nullptr) {
    prefetch_bytes(record, sizeof(Record));
    records.push_back(record);
  }
}

}  // namespace

// Each loop follows one more level of pointers, and its iterations are independent.
void prefetch_records(const ClusterState& state,
                      std::span<const cluster_pb::Command* const> commands) {
  std::vector<const Host*> hosts;
  std::vector<const Vm*> vms;
  hosts.reserve(commands.size());
  vms.reserve(commands.size());
  const auto add_records = [&](const auto& command) {
    prefetch_and_collect(state.find_host(HostId(command.host())), hosts);
    prefetch_and_collect(state.find_vm(VmId(command.vm())), vms);
  };
  for (const cluster_pb::Command* command : commands) {
    if (command->has_plan_action()) {
      add_records(command->plan_action());
    } else if (command->has_report_instance()) {
      add_records(command->report_instance());
    } else if (command->has_fenced()) {
      for (const VmId id : state.get_vm_ids(HostId(command->fenced().host()))) {
        prefetch_and_collect(state.find_vm(id), vms);
      }
    }
  }
  for (const Host* host : hosts) {
    prefetch_bytes(host->spec.get(), sizeof(*host->spec));
    __builtin_prefetch(&*host->vm_ids);
  }
  for (const Vm* vm : vms) {
    prefetch_bytes(vm->spec.get(), sizeof(*vm->spec));
    prefetch_bytes(vm->history.get_bytes().data(), vm->history.get_bytes().size());
  }
  for (const Host* host : hosts) {
    prefetch_bytes(&host->get_name(), sizeof(std::string));
    prefetch_bytes(host->vm_ids->data(), std::span(*host->vm_ids).size_bytes());
  }
  for (const Vm* vm : vms) {
    prefetch_bytes(&vm->get_name(), sizeof(std::string));
  }
}

}  // namespace qfence
