#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/os/event_poller.h"
#include "slots/slot_store.h"

namespace qfence {

// One connection to a store. No method blocks, and neither does the destructor.
class SlotSession {
 public:
  // By request id. An error is the store's answer, which a repetition would not change.
  using Replies = std::vector<std::pair<std::uint64_t, Result<SlotValues>>>;

  virtual ~SlotSession() = default;

  virtual void send_request(std::uint64_t id, const std::vector<SlotOperation>& operations) = 0;
  // Polled edge-triggered, for input and output.
  virtual int get_descriptor() const = 0;
  // Makes all possible progress, and appends to `replies`. After an error the session is unusable.
  virtual Status transfer_data(Replies& replies) = 0;
  // True while it repeats its own attempts at short intervals, so that another would gain nothing.
  virtual bool is_connecting() const { return false; }
};

struct HedgingOptions {
  std::string store_name;  // For error messages.
  // How long a request is unanswered before each further session.
  Duration write_interval{};  // While a win or a mark is pending.
  Duration probe_interval{};
  std::size_t max_session_count = 0;  // At least 2.
  // `index` is below max_session_count, and differs from that of each other open session.
  std::function<std::unique_ptr<SlotSession>(std::size_t index)> open_session;
};

// Sends each request on every open session, and takes the first reply. TCP's retransmissions back
// off during a stall, so a request without a reply gets new sessions at a fixed interval. The
// oldest session stays, because the store may only be slow. All slot operations are idempotent.
class HedgingSlotStore final : public SlotStore {
 public:
  explicit HedgingSlotStore(HedgingOptions options);

  void start_operations(std::vector<SlotOperation> operations, Completion completion) override;
  int get_descriptor() const override { return poller_.get_descriptor(); }
  void handle_events() override;

 private:
  struct Request {
    std::vector<SlotOperation> operations;
    Completion completion;
    MonotonicTime start_time;
    bool is_write = false;  // A win or a mark.
  };
  struct Session {
    std::unique_ptr<SlotSession> connection;
    std::size_t index = 0;
    std::uint64_t last_sent_id = 0;
    std::map<std::uint64_t, MonotonicTime> send_times;  // Of the requests without a reply.
    MonotonicTime reply_time = MonotonicTime::min();    // Of the latest reply.
  };

  Status serve_session(Session& session, MonotonicTime now, SlotSession::Replies& replies);
  void serve_sessions(MonotonicTime now, SlotSession::Replies& replies);
  MonotonicTime get_next_session_time() const;
  void add_session(MonotonicTime now);
  void set_timer(Duration delay);

  HedgingOptions options_;
  EventPoller poller_;
  FileDescriptor timer_;
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t last_request_id_ = 0;
  std::vector<Session> sessions_;  // The oldest first.
  MonotonicTime last_open_time_;
  bool has_open_failed_ = false;  // The last session to fail had never replied.
  std::string last_error_;        // Since the latest reply.
};

}  // namespace qfence
