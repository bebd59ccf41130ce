#include "blockd/slot_table.h"

#include <algorithm>
#include <sstream>

namespace qfence::blockd {
namespace {

constexpr std::string_view kSlotFormatName = "qfence-blockd slots, version 1";
// Probes alone cause at most five fdatasync calls a second, for any number of hosts.
constexpr Duration kProbeCommitInterval = 200ms;

}  // namespace

SlotTable::SlotTable() : file_(kSlotFormatName) {}

Status SlotTable::open_file(const std::filesystem::path& path) {
  path_ = path;
  status_ = file_.open_file(path).and_then([this](const std::string& content) {
    return load_slots(content).map_error([this](Error error) {
      error.message = fmt::format(
          "{}: {}; once no host is on the short lease, delete the file and restart the service",
          path_.string(), error.message);
      return error;
    });
  });
  return status_;
}

Status SlotTable::load_slots(std::string_view content) {
  const Result<Records> records = decode_records(kSlotFormatName, content);
  QFENCE_RETURN_IF_ERROR(records);
  for (const auto& [index, text] : *records) {
    std::string words = text;
    std::ranges::replace(words, '/', ' ');
    Name name;
    Slot slot{.record_index = index};
    auto& [cluster_id, shard_index, host] = name;
    unsigned winner = 0;
    std::istringstream(words) >> cluster_id >> shard_index >> host >> slot.incarnation >>
        slot.value.generation >> winner;
    slot.value.winner = static_cast<SlotWinner>(winner);
    if (slot.value.winner > SlotWinner::kMarked || format_record(name, slot) != text ||
        !slots_.emplace(name, slot).second) {
      return make_corrupt_record_error(index);
    }
    last_record_index_ = index;
  }
  return {};
}

std::string SlotTable::format_record(const Name& name, const Slot& slot) {
  const auto& [cluster_id, shard_index, host] = name;
  return fmt::format("{}/{}/{}/{}/{}/{}", cluster_id, shard_index, host, slot.incarnation,
                     slot.value.generation, static_cast<unsigned>(slot.value.winner));
}

void SlotTable::execute_request(const nbd::SlotRequest& request, Completion completion) {
  if (!status_) {
    completion(tl::unexpected(status_.error()));
    return;
  }
  SlotValues values;
  for (const SlotOperation& operation : request.operations) {
    values.push_back(
        apply_operation({request.cluster_id, request.shard_index, operation.host}, operation));
    has_urgent_waiter_ |= operation.kind != SlotOperation::Kind::kProbe;
  }
  waiters_.emplace_back(std::move(completion), std::move(values));
}

std::optional<SlotValue> SlotTable::apply_operation(const Name& name,
                                                    const SlotOperation& operation) {
  auto entry = slots_.find(name);
  bool has_changed = false;
  if (operation.kind == SlotOperation::Kind::kCreate) {
    if (entry == slots_.end() && last_record_index_ < kMaxRecordCount) {
      entry = slots_.emplace(name, Slot{operation.incarnation, {}, ++last_record_index_}).first;
      has_changed = true;
    } else if (entry != slots_.end() && entry->second.incarnation < operation.incarnation) {
      entry->second = {operation.incarnation, {}, entry->second.record_index};
      has_changed = true;
    }
  }
  if (entry == slots_.end() || entry->second.incarnation != operation.incarnation) {
    return std::nullopt;
  }
  Slot& slot = entry->second;
  if (const std::optional<SlotValue> value = operation.get_new_value();
      value && value->generation > slot.value.generation) {
    slot.value = *value;
    has_changed = true;
  }
  if (has_changed) {
    uncommitted_records_[slot.record_index] = format_record(name, slot);
  }
  return slot.value;
}

MonotonicTime SlotTable::start_due_commit(MonotonicTime now) {
  if (is_committing_ || waiters_.empty()) {
    return MonotonicTime::max();
  }
  if (!has_urgent_waiter_ && now < next_probe_commit_time_) {
    return next_probe_commit_time_;
  }
  is_committing_ = true;
  has_urgent_waiter_ = false;
  next_probe_commit_time_ = now + kProbeCommitInterval;
  // After a failed commit, a later one does not show that the values in memory are durable.
  auto store_records = [this, status = status_, records = std::exchange(uncommitted_records_, {})] {
    return status ? file_.store_records(records) : status;
  };
  auto finish_commit = [this, waiters = std::exchange(waiters_, {})](const Status& status) {
    is_committing_ = false;
    if (!status && status_) {
      status_ = make_error(ErrorCode::kSystem, "{}: {}; repair that, and restart the service",
                           path_.string(), status.error().message);
      fmt::print(stderr, "slots are refused: {}\n", status_.error().message);
    }
    for (const auto& [completion, values] : waiters) {
      completion(status_.map([&] { return values; }));
    }
  };
  commit_worker_.submit_job(std::move(store_records), std::move(finish_commit));
  return MonotonicTime::max();
}

}  // namespace qfence::blockd
