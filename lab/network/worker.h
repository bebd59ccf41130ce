#pragma once

#include <future>
#include <memory>
#include <set>
#include <thread>
#include <unordered_map>

#include "base/os/event_poller.h"
#include "base/os/task_queue.h"
#include "base/result.h"
#include "network/datagram_forwarder.h"
#include "network/stream.h"

namespace qfence::labnet {

// One thread that serves a share of the routes. The control thread calls the public methods, and
// waits for each future before its next call.
class Worker {
 public:
  Worker(const Topology& topology, std::size_t worker_index, Conditions conditions);
  ~Worker();

  // Precondition: start_thread has not been called.
  Status bind_route(const Route& route, bool is_datagram);
  void start_thread(const char* name);

  std::future<void> set_conditions(const Conditions& conditions);
  Statistics get_statistics();

 private:
  struct Listener {
    FileDescriptor socket;
    const Route* route = nullptr;
    bool is_datagram = false;
  };
  struct ScheduledStream {
    Stream stream;
    MonotonicTime wakeup_time = MonotonicTime::max();
  };

  std::future<void> post_task(std::function<void()> task);
  void run_event_loop();
  void handle_event(const epoll_event& event);
  void accept_stream(const Listener& listener);
  // `descriptor` is either socket of the stream.
  void serve_stream(int descriptor);
  void serve_all_streams();
  Environment get_environment();
  MonotonicTime get_stream_wakeup() const;

  const Topology& topology_;
  Conditions conditions_;
  RandomEngine random_;
  Statistics statistics_;
  EventPoller poller_;
  DatagramForwarder datagram_forwarder_{topology_, statistics_};
  std::unordered_map<int, Listener> listeners_;
  std::unordered_map<int, std::shared_ptr<ScheduledStream>> streams_;  // By both descriptors.
  std::set<std::pair<MonotonicTime, int>> stream_timers_;
  bool is_stopping_ = false;

  TaskQueue tasks_;
  std::jthread thread_;
};

}  // namespace qfence::labnet
