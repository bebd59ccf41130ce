#include "slots/hedging_slot_store.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <ranges>

#include "base/os/clock.h"

namespace qfence {

HedgingSlotStore::HedgingSlotStore(HedgingOptions options)
    : options_(std::move(options)),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  poller_.add_descriptor(timer_.get(), EPOLLIN);
}

void HedgingSlotStore::start_operations(std::vector<SlotOperation> operations,
                                        Completion completion) {
  const bool is_write = std::ranges::any_of(operations, [](const SlotOperation& operation) {
    return operation.get_new_value().has_value();
  });
  requests_[++last_request_id_] = {std::move(operations), std::move(completion),
                                   read_monotonic_time(), is_write};
  set_timer(1ns);
}

void HedgingSlotStore::handle_events() {
  poller_.wait_for_events(0s);
  const MonotonicTime now = read_monotonic_time();
  SlotSession::Replies replies;
  if (sessions_.empty() && now >= get_next_session_time()) {
    add_session(now);
  }
  serve_sessions(now, replies);
  for (const auto& [id, request] : requests_) {
    // A write outlasts a refused connection, as during a restart of the store.
    if (!request.is_write && sessions_.empty() && has_open_failed_ &&
        last_open_time_ >= request.start_time) {
      replies.emplace_back(id, make_error(ErrorCode::kSystem, "{}", last_error_));
    } else if (now >= request.start_time + kTimeout) {
      replies.emplace_back(
          id, make_error(ErrorCode::kSystem, "no answer within {} ms{}", to_milliseconds(kTimeout),
                         last_error_.empty() ? "" : "; " + last_error_));
    }
  }
  for (auto& [id, values] : replies) {
    if (auto entry = requests_.extract(id)) {
      if (!values) {
        values.error().message = options_.store_name + ": " + values.error().message;
      }
      entry.mapped().completion(values);
    }
  }
  if (requests_.empty()) {
    if (sessions_.size() > 1) {
      std::iter_swap(sessions_.begin(),
                     std::ranges::max_element(sessions_, {}, &Session::reply_time));
      sessions_.resize(1);
    }
    set_timer(0s);
    return;
  }
  if (!sessions_.empty() && now >= get_next_session_time()) {
    add_session(now);
  }
  const bool has_unsent_request = std::ranges::any_of(sessions_, [this](const Session& session) {
    return session.last_sent_id < last_request_id_;
  });
  const MonotonicTime wakeup_time =
      std::min(get_next_session_time(), requests_.begin()->second.start_time + kTimeout);
  set_timer(has_unsent_request ? 1ns : std::max<Duration>(wakeup_time - now, 1ns));
}

Status HedgingSlotStore::serve_session(Session& session, MonotonicTime now,
                                       SlotSession::Replies& replies) {
  for (const bool is_write : {true, false}) {  // A write does not queue behind a stalled probe.
    for (auto entry = requests_.upper_bound(session.last_sent_id); entry != requests_.end();
         ++entry) {
      if (entry->second.is_write == is_write) {
        session.connection->send_request(entry->first, entry->second.operations);
        session.send_times[entry->first] = now;
      }
    }
  }
  session.last_sent_id = last_request_id_;
  const std::size_t previous_count = replies.size();
  const bool was_connecting = session.connection->is_connecting();
  const Status status = session.connection->transfer_data(replies);
  if (was_connecting && !session.connection->is_connecting()) {
    last_open_time_ = now;
  }
  for (const auto& [id, values] : replies | std::views::drop(previous_count)) {
    session.send_times.erase(id);
    session.reply_time = now;
    has_open_failed_ = false;
    last_error_.clear();
  }
  return status;
}

void HedgingSlotStore::serve_sessions(MonotonicTime now, SlotSession::Replies& replies) {
  std::erase_if(sessions_, [&](Session& session) {
    const Status status = serve_session(session, now, replies);
    if (!status) {
      has_open_failed_ = session.reply_time == MonotonicTime::min();
      last_error_ = status.error().message;
    }
    return !status ||
           (!session.send_times.empty() && now >= session.send_times.begin()->second + kTimeout);
  });
}

MonotonicTime HedgingSlotStore::get_next_session_time() const {
  if (requests_.empty() || (!sessions_.empty() && sessions_.back().connection->is_connecting())) {
    return MonotonicTime::max();
  }
  const MonotonicTime request_time = requests_.begin()->second.start_time;
  if (sessions_.empty() && (!has_open_failed_ || last_open_time_ < request_time)) {
    return request_time;
  }
  const bool has_write =
      std::ranges::any_of(requests_, [](const auto& entry) { return entry.second.is_write; });
  return std::max(last_open_time_, request_time) +
         (has_write ? options_.write_interval : options_.probe_interval);
}

void HedgingSlotStore::add_session(MonotonicTime now) {
  if (sessions_.size() == options_.max_session_count) {
    sessions_.erase(sessions_.begin() + 1);
  }
  last_open_time_ = now;
  std::size_t index = 0;
  while (std::ranges::count(sessions_, index, &Session::index) != 0) {
    ++index;
  }
  sessions_.push_back({.connection = options_.open_session(index), .index = index});
  if (const int descriptor = sessions_.back().connection->get_descriptor(); descriptor >= 0) {
    poller_.add_descriptor(descriptor, EPOLLIN | EPOLLOUT | EPOLLET);
  }
}

// A delay of 0 disarms the timer. Each call also clears an expiration.
void HedgingSlotStore::set_timer(Duration delay) {
  const itimerspec value{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  ::timerfd_settime(timer_.get(), 0, &value, nullptr);
}

}  // namespace qfence
