#include "core/leader/request_preparer.h"

#include "base/instrumentation.h"
#include "core/state/request_log.h"

namespace qfence {

void RequestPreparer::start_preparation(const ClusterState& state, const HostHealth& health,
                                        SharedEntry entry, const LeaderTimes& times) {
  request_ = {entry->origin_boot(), entry->request_id()};
  index_ = raft_.get_last_index().get_next();
  const LogPosition position{raft_.get_term(), index_};
  result_ = tasks_.start_task(
      TaskKind::kEntry, [state, health, entry = std::move(entry), position, times] {
        cluster_pb::Entry copy = *entry;
        const Status status = find_earlier_outcome(state.get_data(), copy)
                                  ? Status()
                                  : prepare_request(state, health, *copy.mutable_commands(0));
        return status.and_then(
            [&] { return prepare_request_entry(state, position, std::move(copy), times); });
      });
}

std::optional<Status> RequestPreparer::append_if_prepared(const cluster_pb::Entry& entry,
                                                          LeaderLog& log, MonotonicTime now) {
  Result<PreparedRequest>* prepared = result_.find_value();
  if (prepared == nullptr || !is_preparing(entry)) {
    return std::nullopt;
  }
  QFENCE_PROBE("leader_prepared_request");
  return std::move(*prepared).map(
      [&](PreparedRequest request) { log.append_prepared_request(std::move(request), now); });
}

bool RequestPreparer::remove_complete_task() {
  if (result_.find_value() == nullptr) {
    return false;
  }
  tasks_.destroy_in_background(std::exchange(result_, {}));
  return true;
}

}  // namespace qfence
