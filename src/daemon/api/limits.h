#pragma once

// The limits that docs/api.md states. Each applies to one host.

#include <cstddef>

#include "base/time.h"

namespace qfence {

struct ApiLimits {
  // What one read-only token may use of a limit, so that it locks out no other client.
  static constexpr std::size_t get_read_only_share(std::size_t limit) { return limit - limit / 8; }

  std::size_t max_connections = 2048;
  std::size_t max_header_bytes = std::size_t{8} << 10;
  std::size_t max_body_bytes = std::size_t{1} << 20;
  std::size_t max_bulk_body_bytes = std::size_t{48} << 20;
  std::size_t max_small_body_bytes = std::size_t{64} << 10;  // Where no admin token is needed.
  // The total of the request bodies above max_small_body_bytes that are in progress.
  std::size_t max_large_body_total_bytes = std::size_t{96} << 20;
  // While responses of this total size wait for their clients, large reads are refused.
  std::size_t max_unsent_bytes = std::size_t{64} << 20;
  std::size_t max_pending_requests = 1024;
  std::size_t max_pending_analyses = 64;       // What-if plans, dry runs and headroom checks.
  std::size_t max_pending_token_checks = 256;  // Unknown tokens that wait for a linearizable read.
  std::size_t max_event_streams = 128;
  // For each token; requests without a valid token share one allowance. The burst is one second's.
  double requests_per_second = 10'000;
  // The fraction of the API thread's time for building lists, so that changes and status stay fast.
  double list_time_fraction = 0.5;
  Duration list_time_burst = 2s;
  Duration handshake_timeout = 15s;
  Duration idle_timeout = 300s;
  Duration transfer_timeout = 60s;
  bool requires_libvirt_xml = false;  // The host runs libvirt guests, and no stand-in VM.
};

}  // namespace qfence
