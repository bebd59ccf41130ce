#include "core/raft/read_requester.h"

#include <utility>

namespace qfence {

void ReadRequester::add_read(RequestId id) {
  reads_.push_back({id, context_.last_round});
  next_send_time_ = context_.now;
}

void ReadRequester::cancel_read(RequestId id) {
  std::erase_if(reads_, [&](const PendingRead& read) { return read.id == id; });
  std::erase_if(results_, [&](const ReadResult& result) { return result.id == id; });
}

void ReadRequester::handle_response(const raft_pb::Message& message) {
  const std::uint64_t round = message.tag().round();
  while (!reads_.empty() && reads_.front().preceding_round < round &&
         round <= context_.last_round) {
    results_.push_back({reads_.front().id, LogIndex(message.read_response().read_index())});
    reads_.pop_front();
  }
}

void ReadRequester::send_request(HostId leader) {
  if (std::exchange(leader_, leader) != leader) {
    next_send_time_ = context_.now;
  }
  if (context_.now >= get_next_wakeup()) {
    context_.send_request(leader, ++context_.last_round).mutable_read_request();
    next_send_time_ = context_.now + context_.get_heartbeat_interval();
  }
}

MonotonicTime ReadRequester::get_next_wakeup() const {
  return reads_.empty() || !leader_.is_set() ? MonotonicTime::max() : next_send_time_;
}

std::vector<ReadResult> ReadRequester::take_results() { return std::exchange(results_, {}); }

}  // namespace qfence
