#include "core/state/prefetch.h"

#include <boost/container/small_vector.hpp>

namespace qfence {
namespace {

using cluster_pb::Command;

template <typename Value>
using StackVector = boost::container::small_vector<Value, 4 * kPrefetchCommandCount>;

struct RecordIndexes {
  StackVector<std::size_t> hosts;
  StackVector<std::size_t> vms;
};

// Empty unless `command` is one of the frequent requests for one VM.
std::string_view get_requested_vm_name(const Command& command) {
  switch (command.kind_case()) {
    case Command::kEnableVm:
      return command.enable_vm().vm();
    case Command::kDisableVm:
      return command.disable_vm().vm();
    case Command::kRelocateVm:
      return command.relocate_vm().vm();
    default:
      return {};
  }
}

RecordIndexes collect_indexes(const ClusterState& state, std::span<const Command* const> commands) {
  const HashIndex& vm_ids = state.get_data().vm_ids;
  RecordIndexes indexes;
  StackVector<std::uint32_t> name_hashes;
  const auto add_indexes = [&](const auto& command) {
    indexes.hosts.push_back(command.host());
    indexes.vms.push_back(command.vm());
  };
  for (const Command* command : commands) {
    if (command->has_plan_action()) {
      add_indexes(command->plan_action());
    } else if (command->has_report_instance()) {
      add_indexes(command->report_instance());
    } else if (command->has_fenced()) {
      std::ranges::transform(state.get_vm_ids(HostId(command->fenced().host())),
                             std::back_inserter(indexes.vms), &VmId::get_value);
    } else if (const std::string_view name = get_requested_vm_name(*command); !name.empty()) {
      name_hashes.push_back(vm_ids.prefetch_slot(name));
      indexes.hosts.push_back(command->move_hints().suggested_host());
    }
  }
  for (const std::uint32_t hash : name_hashes) {
    indexes.vms.push_back(vm_ids.find_by_hash(hash, [](std::size_t) { return true; }).value_or(0));
  }
  return indexes;
}

// Omits the indexes that have no record.
template <typename Record>
StackVector<const Record*> load_records(const ChunkedTable<Record>& table,
                                        const StackVector<std::size_t>& indexes) {
  StackVector<const Record*> records;
  for (const std::size_t index : indexes) {
    table.prefetch_slot(index);
  }
  for (const std::size_t index : indexes) {
    if (const Record* record = table.find(index)) {
      prefetch_bytes(record, sizeof(Record));
      records.push_back(record);
    }
  }
  return records;
}

}  // namespace

// Each loop follows one more level of pointers, and its iterations are independent.
void prefetch_records(const ClusterState& state, std::span<const Command* const> commands) {
  RecordIndexes indexes = collect_indexes(state, commands);
  const auto vms = load_records(state.get_vms(), indexes.vms);
  for (const Vm* vm : vms) {
    prefetch_bytes(vm->spec.get(), sizeof(*vm->spec));
    prefetch_bytes(vm->history.get_bytes().data(), vm->history.get_bytes().size());
    if (vm->state == VmState::kRunning &&
        (indexes.hosts.empty() || indexes.hosts.back() != vm->host.get_value())) {
      indexes.hosts.push_back(vm->host.get_value());
    }
  }
  const auto hosts = load_records(state.get_hosts(), indexes.hosts);
  for (const Vm* vm : vms) {
    prefetch_bytes(&vm->get_name(), sizeof(std::string));
  }
  for (const Host* host : hosts) {
    prefetch_bytes(host->spec.get(), sizeof(*host->spec));
    __builtin_prefetch(&*host->vm_ids);
  }
  for (const Host* host : hosts) {
    prefetch_bytes(&host->get_name(), sizeof(std::string));
    prefetch_bytes(host->vm_ids->data(), std::span(*host->vm_ids).size_bytes());
  }
}

}  // namespace qfence
