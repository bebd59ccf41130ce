#include "cluster/prefetch.h"

namespace qfence {
namespace {

// Omits the indexes that have no record.
template <typename Record>
std::vector<const Record*> load_records(const ChunkedTable<Record>& table,
                                        const std::vector<std::size_t>& indexes) {
  std::vector<const Record*> records;
  records.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    if (const Record* record = table.find(index)) {
      prefetch_bytes(record, sizeof(Record));
      records.push_back(record);
    }
  }
  return records;
}

// Each loop follows one more level of pointers, and its iterations are independent.
void prefetch_members(const std::vector<const Host*>& hosts, const std::vector<const Vm*>& vms) {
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

}  // namespace

void prefetch_records(const ClusterState& state,
                      std::span<const cluster_pb::Command* const> commands) {
  std::vector<std::size_t> host_indexes;
  std::vector<std::size_t> vm_indexes;
  host_indexes.reserve(commands.size());
  vm_indexes.reserve(commands.size());
  const auto add_indexes = [&](const auto& command) {
    host_indexes.push_back(command.host());
    vm_indexes.push_back(command.vm());
  };
  for (const cluster_pb::Command* command : commands) {
    if (command->has_plan_action()) {
      add_indexes(command->plan_action());
    } else if (command->has_report_instance()) {
      add_indexes(command->report_instance());
    } else if (command->has_fenced()) {
      std::ranges::transform(state.get_vm_ids(HostId(command->fenced().host())),
                             std::back_inserter(vm_indexes), &VmId::get_value);
    }
  }
  prefetch_members(load_records(state.get_hosts(), host_indexes),
                   load_records(state.get_vms(), vm_indexes));
}

}  // namespace qfence
