#include "network/worker.h"

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/sockets.h"
#include "base/os/threads.h"

namespace qfence::labnet {

Worker::Worker(const Topology& topology, std::size_t worker_index, Conditions conditions)
    : topology_(topology),
      conditions_(std::move(conditions)),
      random_(topology.seed * 2 * topology.thread_count + worker_index) {
  poller_.add_descriptor(tasks_.get_descriptor(), EPOLLIN);
}

Worker::~Worker() {
  if (thread_.joinable()) {
    post_task([this] { is_stopping_ = true; });
    thread_.join();
  }
}

Status Worker::bind_route(const Route& route, bool is_datagram) {
  Result<FileDescriptor> socket =
      is_datagram ? open_udp_socket(route.proxy) : open_tcp_listener(route.proxy);
  QFENCE_RETURN_IF_ERROR(socket);
  const int descriptor = socket->get();
  poller_.add_descriptor(descriptor, EPOLLIN);
  listeners_[descriptor] = {std::move(*socket), &route, is_datagram};
  if (is_datagram) {
    // Holds a burst from every host, so that the proxy adds no loss of its own.
    set_socket_option(descriptor, SOL_SOCKET, SO_RCVBUF, 4 << 20);
  }
  return {};
}

void Worker::start_thread(const char* name) {
  thread_ = qfence::start_thread(name, [this] { run_event_loop(); });
}

std::future<void> Worker::set_conditions(const Conditions& conditions) {
  return post_task([this, conditions] {
    for (const auto& [descriptor, entry] : streams_) {
      entry->stream.poll_blocked_client(get_environment());
      entry->stream.detect_client_exit(conditions);
    }
    serve_all_streams();
    conditions_ = conditions;
    serve_all_streams();
  });
}

Statistics Worker::get_statistics() {
  Statistics statistics;
  post_task([&] { statistics = statistics_; }).get();
  return statistics;
}

std::future<void> Worker::post_task(std::function<void()> task) {
  const auto packaged_task = std::make_shared<std::packaged_task<void()>>(std::move(task));
  std::future<void> completion = packaged_task->get_future();
  tasks_.post_task([packaged_task] { (*packaged_task)(); });
  return completion;
}

void Worker::run_event_loop() {
  while (!is_stopping_) {
    const MonotonicTime wakeup_time =
        std::min(datagram_forwarder_.get_next_wakeup(), get_stream_wakeup());
    const std::span<const epoll_event> events =
        poller_.wait_for_events(std::min<Duration>(wakeup_time - read_monotonic_time(), 1h));
    // Recorded first: serving one event can close a descriptor and reuse it for another stream.
    for (const epoll_event& event : events) {
      const int descriptor = event.data.fd;
      if (const auto entry = streams_.find(descriptor); entry != streams_.end()) {
        entry->second->stream.record_events(descriptor, event.events);
      }
    }
    for (const epoll_event& event : events) {
      handle_event(event);
    }
    const Environment environment = get_environment();
    datagram_forwarder_.deliver_due_datagrams(environment);
    while (get_stream_wakeup() <= environment.now) {
      serve_stream(stream_timers_.begin()->second);
    }
  }
}

void Worker::handle_event(const epoll_event& event) {
  const int descriptor = event.data.fd;
  if (const auto entry = listeners_.find(descriptor); entry != listeners_.end()) {
    const Listener& listener = entry->second;
    if (listener.is_datagram) {
      datagram_forwarder_.forward_batch(descriptor, *listener.route, get_environment());
    } else {
      accept_stream(listener);
    }
  } else if (streams_.contains(descriptor)) {
    serve_stream(descriptor);
  } else if (descriptor == tasks_.get_descriptor()) {
    tasks_.run_tasks();
  }
}

void Worker::accept_stream(const Listener& listener) {
  SocketAddress address;
  socklen_t length = sizeof(address);
  FileDescriptor socket(
      ::accept4(listener.socket.get(), &address.generic, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
  // Continuing would inject a fault that the scenario does not contain.
  QFENCE_CHECK(socket.is_open() || (errno != EMFILE && errno != ENFILE),
               "out of descriptors with {} stream sockets in this thread; raise RLIMIT_NOFILE",
               streams_.size());
  const Route& route = *listener.route;
  const auto sender = topology_.links_by_source_ip.find(address.ipv4.sin_addr.s_addr);
  if (!socket.is_open() || (!route.is_storage && sender == topology_.links_by_source_ip.end())) {
    return;
  }
  ++statistics_.accepted_connections;
  const int descriptor = socket.get();
  const Link client_link = route.is_storage ? route.link : sender->second;
  streams_[descriptor] = std::make_shared<ScheduledStream>(
      ScheduledStream{Stream(std::move(socket), client_link, route, get_environment())});
  poller_.add_descriptor(descriptor, Stream::kPolledEvents);
}

void Worker::serve_stream(int descriptor) {
  const std::shared_ptr<ScheduledStream> entry = streams_.at(descriptor);
  Stream& stream = entry->stream;
  const Environment environment = get_environment();
  statistics_.stream_bytes += stream.forward_data(environment);
  const auto [client_descriptor, server_descriptor] = stream.get_descriptors();
  stream_timers_.erase({entry->wakeup_time, client_descriptor});
  if (stream.is_finished()) {
    streams_.erase(client_descriptor);
    streams_.erase(server_descriptor);
    return;
  }
  if (server_descriptor >= 0 && streams_.try_emplace(server_descriptor, entry).second) {
    poller_.add_descriptor(server_descriptor, Stream::kPolledEvents);
  }
  entry->wakeup_time = stream.get_next_wakeup(environment.now);
  if (entry->wakeup_time != MonotonicTime::max()) {
    stream_timers_.emplace(entry->wakeup_time, client_descriptor);
  }
}

void Worker::serve_all_streams() {
  std::vector<int> client_descriptors;
  for (const auto& [descriptor, entry] : streams_) {
    if (descriptor == entry->stream.get_descriptors()[0]) {
      client_descriptors.push_back(descriptor);
    }
  }
  for (const int descriptor : client_descriptors) {
    serve_stream(descriptor);
  }
}

Environment Worker::get_environment() { return {conditions_, random_, read_monotonic_time()}; }

MonotonicTime Worker::get_stream_wakeup() const {
  return stream_timers_.empty() ? MonotonicTime::max() : stream_timers_.begin()->first;
}

}  // namespace qfence::labnet
