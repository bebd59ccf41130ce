#include "network/conditions.h"

#include <algorithm>
#include <ranges>

namespace qfence::labnet {
namespace {

constexpr std::size_t kHeaderBytes = 66;

// Both ends of a storage connection belong to its host.
bool is_local(Path path) { return path.source.host_index == path.destination.host_index; }

bool covers_path(const Fault& fault, Path path) {
  return is_local(path) ? fault.covers_storage && fault.hosts[path.source.host_index]
                        : fault.covers_link(path.source) || fault.covers_link(path.destination);
}

bool cuts_path(const Fault& fault, Path path) {
  if (const auto* partition = std::get_if<Partition>(&fault.effect)) {
    const auto leads_to_peer = [&](Path direction) {
      const std::size_t peer_index = direction.destination.host_index;
      return fault.covers_link(direction.source) && partition->peers[peer_index] &&
             !fault.hosts[peer_index];
    };
    return leads_to_peer(path) || (!partition->is_one_way && leads_to_peer(path.get_reverse()));
  }
  return std::holds_alternative<Blackout>(fault.effect) && covers_path(fault, path);
}

// Calls `visit` for each saturated queue of `fault` on `path`.
template <typename Visitor>
void visit_queues(const Fault& fault, const Saturation& saturation, Path path, Visitor visit) {
  const auto visit_link = [&](const Saturation::Queues& queues, Link link) {
    if (queues && fault.covers_link(link)) {
      visit((*queues)[link.host_index * kMaxLinkCount + link.link_index]);
    }
  };
  visit_link(saturation.egress_queues, path.source);
  visit_link(saturation.ingress_queues, path.destination);
}

// Returns the bulk transfer's backlog. In units of `buffer`, it grows for 4.25, is full for 0.5,
// and drains at the link's rate for 0.25, so packets never overtake each other.
Duration get_bulk_backlog(Duration buffer, MonotonicTime time) {
  const Duration cycle = 5 * buffer;
  const Duration phase = time.time_since_epoch() % cycle;
  return buffer * 3 / 4 + std::min({phase / 17, buffer / 4, cycle - phase});
}

Transit pass_queue(const Saturation& saturation, Saturation::Queue& queue, const Packet& packet,
                   RandomEngine& random) {
  const auto bit_count = static_cast<double>(8 * (packet.byte_count + kHeaderBytes));
  const Duration transmission(std::llround(1000 * bit_count / (saturation.link_mbit_s / 2)));
  const Duration bulk_backlog = get_bulk_backlog(saturation.buffer, packet.send_time);
  if (bulk_backlog >= saturation.buffer && std::bernoulli_distribution(0.5)(random)) {
    return {.is_lost = true};
  }
  std::atomic<MonotonicTime>& idle_time = queue[static_cast<std::size_t>(packet.kind)];
  MonotonicTime previous_idle_time = idle_time.load();
  const MonotonicTime draw_time = packet.send_time + packet.draw_delay;
  Duration wait{};
  do {
    wait = std::max(previous_idle_time - draw_time, 0ns);
    if (packet.kind == PacketKind::kDatagram && wait > saturation.buffer / 4) {
      return {.is_lost = true};
    }
  } while (!idle_time.compare_exchange_weak(previous_idle_time, draw_time + wait + transmission));
  // A retransmission has passed the backlog while it waited to be drawn, but not the link.
  return {.delay = std::max(bulk_backlog, packet.draw_delay) + wait + transmission};
}

Transit draw_degradation(const Degradation& degradation, MonotonicTime send_time,
                         RandomEngine& random) {
  std::uniform_int_distribution<std::int64_t> jitter(0, degradation.jitter.count());
  return {.delay = std::clamp(degradation.release_time - send_time, Duration(), degradation.delay) +
                   Duration(jitter(random)),
          .is_lost = std::bernoulli_distribution(degradation.loss_probability)(random)};
}

}  // namespace

bool Conditions::is_cut(Path path) const {
  return powered_off_hosts[path.source.host_index] ||
         powered_off_hosts[path.destination.host_index] ||
         std::ranges::any_of(faults | std::views::values,
                             [&](const Fault& fault) { return cuts_path(fault, path); });
}

bool Conditions::is_storage_cut(std::size_t host_index) const {
  return powered_off_hosts[host_index] ||
         std::ranges::any_of(faults | std::views::values, [&](const Fault& fault) {
           const auto* partition = std::get_if<Partition>(&fault.effect);
           return partition != nullptr && partition->cuts_storage && fault.hosts[host_index];
         });
}

bool Conditions::holds_writes(std::size_t host_index) const {
  return std::ranges::any_of(faults | std::views::values, [&](const Fault& fault) {
    return std::holds_alternative<WriteHold>(fault.effect) && fault.hosts[host_index];
  });
}

Transit Conditions::draw_transit(const Packet& packet, RandomEngine& random) const {
  Transit total;
  const auto add_transit = [&total](Transit transit) {
    total.delay += transit.delay;
    total.is_lost |= transit.is_lost;
  };
  for (const Fault& fault : faults | std::views::values) {
    if (!covers_path(fault, packet.path)) {
      continue;
    }
    if (const auto* degradation = std::get_if<Degradation>(&fault.effect)) {
      add_transit(draw_degradation(*degradation, packet.send_time, random));
    } else if (const auto* saturation = std::get_if<Saturation>(&fault.effect)) {
      visit_queues(fault, *saturation, packet.path, [&](Saturation::Queue& queue) {
        add_transit(pass_queue(*saturation, queue, packet, random));
      });
    }
  }
  return total;
}

Duration Conditions::estimate_round_trip(Path path) const {
  Duration round_trip{};
  for (const Fault& fault : faults | std::views::values) {
    if (!covers_path(fault, path)) {
      continue;
    }
    if (const auto* degradation = std::get_if<Degradation>(&fault.effect)) {
      round_trip += 2 * (degradation->delay + degradation->jitter);
    } else if (const auto* saturation = std::get_if<Saturation>(&fault.effect)) {
      for (const Path direction : {path, path.get_reverse()}) {
        visit_queues(fault, *saturation, direction,
                     [&](const Saturation::Queue&) { round_trip += saturation->buffer; });
      }
    }
  }
  return round_trip;
}

}  // namespace qfence::labnet
