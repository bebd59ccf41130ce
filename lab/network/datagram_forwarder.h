#pragma once

#include <map>
#include <string>
#include <vector>

#include "network/conditions.h"
#include "network/statistics.h"

namespace qfence::labnet {

// Forwards the datagrams of one worker's UDP sockets.
class DatagramForwarder {
 public:
  DatagramForwarder(const Topology& topology, Statistics& statistics);

  // Receives one batch from `socket`, which is bound to route.proxy.
  void forward_batch(int socket, const Route& route, const Environment& environment);
  void deliver_due_datagrams(const Environment& environment);
  MonotonicTime get_next_wakeup() const;

 private:
  static constexpr std::size_t kBatchSize = 32;
  using Buffer = std::array<char, 1 << 16>;

  struct DelayedDatagram {
    int socket = -1;
    const Route* route = nullptr;
    Path path;
    std::string bytes;
  };

  void send_datagram(int socket, const Route& route, std::string_view bytes);

  const Topology& topology_;
  Statistics& statistics_;
  std::vector<Buffer> buffers_{kBatchSize};
  std::multimap<MonotonicTime, DelayedDatagram> delayed_datagrams_;
};

}  // namespace qfence::labnet
