#include <deque>
#include <iostream>

#include "base/os/files.h"
#include "base/os/sockets.h"
#include "network/control_protocol.h"
#include "network/worker.h"

namespace qfence::labnet {
namespace {

constexpr std::size_t kMaxTopologyBytes = 64 << 20;

Status start_workers(const Topology& topology, const Conditions& conditions,
                     std::deque<Worker>& workers) {
  while (workers.size() < 2 * topology.thread_count) {
    workers.emplace_back(topology, workers.size(), conditions);
  }
  for (const Route& route : topology.routes) {
    // Datagrams have their own workers, so that they never wait behind the streams' processing.
    const std::size_t index = 2 * (route.link.host_index % topology.thread_count);
    QFENCE_RETURN_IF_ERROR(workers[index].bind_route(route, /*is_datagram=*/false));
    if (!route.is_storage) {
      QFENCE_RETURN_IF_ERROR(workers[index + 1].bind_route(route, /*is_datagram=*/true));
    }
  }
  for (std::size_t index = 0; index < workers.size(); ++index) {
    workers[index].start_thread(index % 2 == 0 ? "labnet-stream" : "labnet-datagram");
  }
  return {};
}

void publish_conditions(const Conditions& conditions, std::deque<Worker>& workers) {
  std::vector<std::future<void>> acknowledgements;
  acknowledgements.reserve(workers.size());
  for (Worker& worker : workers) {
    acknowledgements.push_back(worker.set_conditions(conditions));
  }
  for (std::future<void>& acknowledgement : acknowledgements) {
    acknowledgement.get();
  }
}

Statistics sum_statistics(std::deque<Worker>& workers) {
  Statistics total;
  for (Worker& worker : workers) {
    total += worker.get_statistics();
  }
  return total;
}

void print_line(const std::string& line) { std::cout << line + "\n" << std::flush; }

Status run_network(const char* topology_path) {
  const Result<Topology> topology =
      read_file(topology_path, kMaxTopologyBytes).and_then(parse_topology);
  QFENCE_RETURN_IF_ERROR(topology);
  raise_descriptor_limit();
  reserve_descriptor_table(1 << 16);
  Conditions conditions{.powered_off_hosts = HostSet(topology->host_indexes.size())};
  std::deque<Worker> workers;
  QFENCE_RETURN_IF_ERROR(start_workers(*topology, conditions, workers));
  print_line(format_reply({}));
  for (std::string line; std::getline(std::cin, line);) {
    const Result<std::optional<Conditions>> result = apply_command(line, *topology, conditions);
    if (!result) {
      print_line(format_reply(tl::unexpected(result.error())));
    } else if (!result->has_value()) {
      print_line(format_statistics(sum_statistics(workers)));
    } else {
      conditions = **result;
      publish_conditions(conditions, workers);
      print_line(format_reply({}));
    }
  }
  return {};
}

}  // namespace
}  // namespace qfence::labnet

int main(int argument_count, char** arguments) {
  using namespace qfence;
  const Status status = argument_count == 2 ? labnet::run_network(arguments[1])
                                            : make_error(ErrorCode::kInvalidArgument,
                                                         "usage: qfence-labnet TOPOLOGY.json");
  if (!status) {
    labnet::print_line(labnet::format_reply(status));
  }
  return status ? 0 : 2;
}
