#include "slots/writer/slot_writer.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <array>
#include <map>
#include <sstream>

#include "base/integer_parser.h"
#include "base/os/event_poller.h"
#include "base/text.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

// Combines the stores' results for one request into its answer.
class PendingAnswer {
 public:
  PendingAnswer(int socket, std::string id, const SlotOperation& operation, std::size_t store_count)
      : socket_(socket),
        id_(std::move(id)),
        new_value_(operation.get_new_value()),
        awaited_count_(store_count) {}

  void add_result(const Result<SlotValues>& values) {
    if (awaited_count_ == 0) {
      return;
    }
    --awaited_count_;
    if (!values || !values->front()) {
      error_ = values ? std::string(kMissingSlotMessage) : values.error().message;
    } else if (values->front() == new_value_) {
      value_ = *values->front();
      error_.clear();
      awaited_count_ = 0;
    } else {
      value_ = std::max(value_, *values->front());
    }
    if (awaited_count_ == 0) {
      constexpr std::array kWinnerNames{"none", "alive", "marked"};
      send_packet(socket_, error_.empty()
                               ? fmt::format("{} ok {} {}\n", id_, value_.generation,
                                             kWinnerNames.at(static_cast<int>(value_.winner)))
                               : fmt::format("{} error {}\n", id_, sanitize_text(error_)));
    }
  }

 private:
  int socket_;
  std::string id_;
  std::optional<SlotValue> new_value_;
  std::size_t awaited_count_;
  SlotValue value_;
  std::string error_;
};

void start_request(int socket, const SlotStores& stores, const std::string& line,
                   SlotOperation operation) {
  std::string verb;
  std::string id;
  std::string argument;
  std::istringstream(line) >> verb >> id >> argument;
  operation.generation = parse_unsigned(argument).value_or(0);
  if (verb == "win" && operation.generation != 0) {
    operation.kind = SlotOperation::Kind::kWin;
  } else if ((verb == "create" || verb == "probe") && argument.empty()) {
    operation.kind = verb == "create" ? SlotOperation::Kind::kCreate : SlotOperation::Kind::kProbe;
  } else {
    send_packet(socket, fmt::format("{} error expected `create ID`, `probe ID` or `win ID "
                                    "GENERATION`, with a GENERATION above 0\n",
                                    id));
    return;
  }
  const auto answer = std::make_shared<PendingAnswer>(socket, id, operation, stores.size());
  for (const std::unique_ptr<SlotStore>& store : stores) {
    store->start_operations({operation}, std::bind_front(&PendingAnswer::add_result, answer));
  }
}

// A win must not wait for a page fault. MCL_FUTURE would make allocations fail at a limit.
void lock_memory() {
  rlimit limit{};
  ::getrlimit(RLIMIT_MEMLOCK, &limit);
  ::mlockall(MCL_CURRENT | MCL_ONFAULT | (limit.rlim_cur == RLIM_INFINITY ? MCL_FUTURE : 0));
}

}  // namespace

void serve_slot_requests(int socket, const SlotStores& stores, std::uint64_t host,
                         std::uint64_t incarnation) {
  EventPoller poller;
  poller.add_descriptor(socket, EPOLLIN);
  std::map<int, SlotStore*> stores_by_descriptor;
  for (const std::unique_ptr<SlotStore>& store : stores) {
    poller.add_descriptor(store->get_descriptor(), EPOLLIN);
    stores_by_descriptor[store->get_descriptor()] = store.get();
  }
  while (true) {
    for (const epoll_event& event : poller.wait_for_events(std::nullopt)) {
      if (event.data.fd != socket) {
        stores_by_descriptor.at(event.data.fd)->handle_events();
        continue;
      }
      const std::string line = receive_packet(socket).value_or("");
      if (line.empty()) {
        return;
      }
      start_request(socket, stores, line, {.host = host, .incarnation = incarnation});
    }
  }
}

int run_slot_writer(
    CLI::App& parser, int argument_count, char** argument_values,
    const std::function<Result<SlotStores>(const std::string& cluster_id)>& open_stores) {
  constexpr int kExitUsage = 2;
  std::string cluster_id;
  std::uint64_t host = 0;
  std::uint64_t incarnation = 0;
  parser.set_version_flag("--version", QFENCE_VERSION);
  parser.add_option("--cluster", cluster_id, "The cluster's id")->required();
  parser.add_option("--host", host, "The host's id")->required();
  parser.add_option("--incarnation", incarnation, "The host's incarnation")->required();
  try {
    parser.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : kExitUsage;
  }
  int socket_type = 0;
  socklen_t length = sizeof(socket_type);
  ::getsockopt(STDIN_FILENO, SOL_SOCKET, SO_TYPE, &socket_type, &length);
  const Result<SlotStores> stores =
      socket_type == SOCK_SEQPACKET
          ? open_stores(cluster_id)
          : make_error(ErrorCode::kInvalidArgument,
                       "This program is a helper of qfence-watchdog, which starts it.");
  if (!stores) {
    fmt::print(stderr, "{}\n", stores.error().message);
    return kExitUsage;
  }
  lock_memory();
  serve_slot_requests(STDIN_FILENO, *stores, host, incarnation);
  ::_exit(0);  // Threads may be blocked on the storage.
}

}  // namespace qfence
