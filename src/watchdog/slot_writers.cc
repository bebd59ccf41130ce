#include "watchdog/slot_writers.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "base/text.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

// A writer answers each request within 10 s, also while its storage is unreachable.
constexpr Duration kHangTimeout = 15s;
constexpr Duration kMinLaunchInterval = 1s;

std::string format_request_line(const SlotWriterRequest& request) {
  switch (request.operation) {
    case SlotWriterRequest::Operation::kCreate:
      return fmt::format("create {}\n", request.id);
    case SlotWriterRequest::Operation::kProbe:
      return fmt::format("probe {}\n", request.id);
    case SlotWriterRequest::Operation::kWin:
      break;
  }
  return fmt::format("win {} {}\n", request.id, request.generation);
}

// Leaves `store` unset. A malformed line has an error, and perhaps the id 0.
SlotWriterAnswer parse_answer_line(const std::string& line) {
  using enum SlotWriterAnswer::Winner;
  std::istringstream words(line);
  SlotWriterAnswer answer;
  std::string outcome;
  std::string rest;
  std::uint64_t generation = 0;
  words >> answer.id >> outcome;
  if (outcome == "error") {
    std::getline(words >> std::ws, rest);
    answer.error = sanitize_text(rest);
  } else if (outcome == "ok" && words >> generation >> rest &&
             (rest == "none" || rest == "alive" || rest == "marked")) {
    answer.generation = SlotGeneration(generation);
    if (rest != "none") {
      answer.winner = rest == "alive" ? kAlive : kMarked;
    }
  } else {
    answer.error = "its writer sent the malformed line " + sanitize_text(line);
  }
  return answer;
}

}  // namespace

SlotWriters::SlotWriters(EventPoller& poller, int cgroup_descriptor)
    : poller_(poller),
      cgroup_descriptor_(cgroup_descriptor),
      null_device_(::open("/dev/null", O_RDONLY | O_CLOEXEC)) {}

SlotWriters::~SlotWriters() {
  set_writers({});
  for (const Writer& writer : writers_) {
    writer.child->get_process().wait_for_exit(100ms);
  }
}

void SlotWriters::set_writers(const std::vector<SlotWriterSpec>& specs) {
  for (Writer& writer : writers_) {
    writer.stores.clear();
  }
  for (const SlotWriterSpec& spec : specs) {
    auto position = std::ranges::find(writers_, spec.command, &Writer::command);
    if (position == writers_.end()) {
      position = writers_.insert(position, {.command = spec.command});
    }
    position->stores.push_back(spec.store);
  }
  std::erase_if(writers_,
                [](const Writer& writer) { return writer.stores.empty() && !writer.child; });
  for (const Writer& writer : writers_) {
    if (writer.stores.empty()) {
      writer.child->get_process().send_signal(SIGKILL);
    }
  }
}

void SlotWriters::send_requests(const std::vector<SlotWriterRequest>& requests, MonotonicTime now) {
  for (Writer& writer : writers_) {
    std::map<SlotWriterRequest::Operation, std::vector<SlotWriterRequest>> groups;
    for (const SlotWriterRequest& request : requests) {
      if (std::ranges::count(writer.stores, request.store) != 0) {
        groups[request.operation].push_back(request);
      }
    }
    for (auto& [operation, group] : groups) {
      send_line(writer, std::move(group), now);
    }
  }
}

void SlotWriters::send_line(Writer& writer, std::vector<SlotWriterRequest> requests,
                            MonotonicTime now) {
  if (!writer.child && now >= writer.next_launch_time) {
    if (const Status status = launch_child(writer, now); !status) {
      writer.launch_error = status.error().message;
    }
  }
  if (!writer.child) {
    answer_requests(requests, {.error = writer.launch_error});
    return;
  }
  if (!writer.pending_lines.empty() &&
      now - writer.pending_lines.begin()->second.send_time >= kHangTimeout) {
    writer.child->get_process().send_signal(SIGKILL);
    answer_requests(requests, {.error = "its writer does not answer"});
    return;
  }
  // If the socket is full, the line counts as unanswered.
  send_packet(writer.child->get_socket(), format_request_line(requests.front()));
  const std::uint64_t id = requests.front().id;
  writer.pending_lines[id] = {now, std::move(requests)};
}

Status SlotWriters::launch_child(Writer& writer, MonotonicTime now) {
  writer.next_launch_time = now + kMinLaunchInterval;
  Result<ChildProcess> child =
      ChildProcess::launch(writer.command, null_device_.get(), cgroup_descriptor_);
  QFENCE_RETURN_IF_ERROR(child);
  // Busy guests must not delay a win. Without privileges this fails, which costs only time.
  ::setpriority(PRIO_PROCESS, child->get_process().get_pid(), PRIO_MIN);
  poller_.add_descriptor(child->get_socket(), EPOLLIN | EPOLLET);
  poller_.add_descriptor(child->get_process().get_descriptor(), EPOLLIN | EPOLLET);
  writer.child = std::move(*child);
  return {};
}

void SlotWriters::handle_descriptor(int descriptor) {
  const auto writer = std::ranges::find_if(writers_, [&](const Writer& candidate) {
    return candidate.child && (descriptor == candidate.child->get_socket() ||
                               descriptor == candidate.child->get_process().get_descriptor());
  });
  if (writer == writers_.end()) {
    return;
  }
  // Sampled first, so that every line of an exited child is read below.
  const bool has_exited = writer->child->get_process().has_exited();
  read_answers(*writer);
  if (!has_exited) {
    return;
  }
  writer->launch_error = "its writer ended: " + writer->child->collect_exit_status();
  writer->child.reset();
  for (const auto& [id, line] : std::exchange(writer->pending_lines, {})) {
    answer_requests(line.requests, {.error = writer->launch_error});
  }
  if (writer->stores.empty()) {
    writers_.erase(writer);
  }
}

// A line that answers no request ends the child, so that the work here has a bound.
void SlotWriters::read_answers(Writer& writer) {
  while (true) {
    const std::string line = receive_packet(writer.child->get_socket()).value_or("");
    if (line.empty()) {
      return;
    }
    const SlotWriterAnswer answer = parse_answer_line(line);
    const auto pending_line = writer.pending_lines.extract(answer.id);
    if (pending_line.empty()) {
      writer.child->get_process().send_signal(SIGKILL);
      return;
    }
    answer_requests(pending_line.mapped().requests, answer);
  }
}

void SlotWriters::answer_requests(const std::vector<SlotWriterRequest>& requests,
                                  SlotWriterAnswer answer) {
  for (const SlotWriterRequest& request : requests) {
    answer.id = request.id;
    answer.store = request.store;
    answers_.push_back(answer);
  }
}

}  // namespace qfence
