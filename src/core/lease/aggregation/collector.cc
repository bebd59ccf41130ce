#include "core/lease/aggregation/collector.h"

#include <google/protobuf/io/coded_stream.h>

#include <span>

#include "base/instrumentation.h"
#include "core/lease/aggregation/round_codec.h"

namespace qfence {

void RenewalCollector::handle_renewal(const RenewalRequest& request,
                                      const lease_pb::Renewal& renewal, MonotonicTime now) {
  if (pending_.empty()) {
    const std::size_t contact_count =
        peers_.count_contacts_since(now - context_.timers.get_grant_period());
    // After an outage, any number of hosts may return.
    expected_renewal_count_ = contact_count >= context_.view->committed.get_majority()
                                  ? contact_count
                                  : context_.all_voters.size();
  }
  CollectedRenewal& pending = pending_[request.host];
  if (pending.sequence == 0 || renewal.run_id() != pending.run_id ||
      renewal.sequence() > pending.sequence) {
    pending = {request, renewal.run_id(), renewal.sequence(), !request.incarnation.is_set()};
  }
  newest_arrival_time_ = now;
  if (renewal.is_broadcast_fallback()) {
    broadcast_fallback_arrival_time_ = now;
  }

  // The renewals of one slot arrive together. Late ones and retries wait for the rate limit.
  const LeaseTimers& timers = context_.timers;
  const Duration window = timers.retry_interval / 4;
  const Duration spacing =
      renewal.is_urgent() ? timers.retry_interval : timers.round_interval - window;
  const MonotonicTime ready_time = pending_.size() >= expected_renewal_count_ ? now : now + window;
  round_time_ = std::min(round_time_, std::max(ready_time, previous_round_time_ + spacing));
}

void RenewalCollector::handle_round_grant(HostId voter, const lease_pb::RoundGrant& grant,
                                          MonotonicTime now) {
  const auto entry = rounds_.find(grant.sequence());
  if (grant.run_id() != context_.get_run_id() || entry == rounds_.end()) {
    return;
  }
  OpenRound& round = entry->second;
  const auto get_host = [](const CollectedRenewal& renewal) { return renewal.request.host; };
  HostId refused_host = get_host(round.renewals.front());
  for (const std::uint32_t offset : grant.refused_offsets()) {
    refused_host = HostId(refused_host.get_value() + offset);
    for (CollectedRenewal& renewal :
         std::ranges::equal_range(round.renewals, refused_host, {}, get_host)) {
      QFENCE_PROBE("lease_collector_refusal");
      renewal.is_refused = true;
    }
  }

  const lease_pb::GrantParameters& parameters = grant.parameters();
  VoterGroup& group =
      round.groups[{parameters.lease_ms(), parameters.generation(), parameters.term()}];
  const std::size_t word_index = voter.get_value() / kBitmapWordBits;
  const std::uint64_t bit = std::uint64_t{1} << (voter.get_value() % kBitmapWordBits);
  group.parameters = parameters;
  group.bitmap.resize(std::max(group.bitmap.size(), word_index + 1));
  if ((group.bitmap[word_index] & bit) != 0) {
    return;
  }
  group.bitmap[word_index] |= bit;
  ++group.voter_count;
  schedule_aggregated_grant(round, parameters.lease_ms() > 0 ? group.voter_count : 0, now);
}

void RenewalCollector::schedule_aggregated_grant(OpenRound& round, std::size_t grant_count,
                                                 MonotonicTime now) {
  // One voter more than a majority is also a majority of any adjacent configuration, so the
  // aggregated grant waits briefly for it.
  const std::size_t majority = context_.view->committed.get_majority();
  round.has_majority |= grant_count >= majority;
  round.is_complete |= grant_count > majority;
  // Holders combine smaller aggregated grants across rounds and collectors. Each costs one datagram
  // for each host, so their interval increases while late answers keep arriving.
  const Duration delay =
      round.has_majority ? context_.timers.retry_interval / 8
                         : context_.timers.round_interval * (1 + 2 * round.aggregated_grant_count);
  round.aggregated_grant_time =
      std::min(round.aggregated_grant_time, round.is_complete ? now : now + delay);
  aggregated_grant_time_ = std::min(aggregated_grant_time_, round.aggregated_grant_time);
}

void RenewalCollector::run_timers(MonotonicTime now) {
  if (now >= aggregated_grant_time_) {
    send_due_aggregated_grants(now);
  }
  // Every voter would grant a stale renewal of a dead host, and so postpone its fence.
  if (peers_.may_be_backlog(now)) {
    pending_.clear();
    round_time_ = kDistantFuture;
  } else if (now >= get_round_start_time()) {
    start_rounds(now);
  }
  while (!rounds_.empty() && now - rounds_.begin()->second.start_time > context_.timers.lease) {
    rounds_.erase(rounds_.begin());
  }
}

// A round costs two datagrams for each voter, however few renewals it has. Congestion scatters the
// renewals, so a small round also waits for a majority's answer to the previous one.
MonotonicTime RenewalCollector::get_round_start_time() const {
  const auto previous = rounds_.find(sequence_);
  const bool is_small = 2 * pending_.size() < context_.view->committed.get_majority();
  const bool may_wait = is_small && broadcast_fallback_arrival_time_ < previous_round_time_;
  if (may_wait && previous != rounds_.end() && !previous->second.has_majority) {
    return std::max(round_time_, previous_round_time_ + 4 * context_.timers.round_interval);
  }
  return round_time_;
}

// Rounds down, so that no grant expires before the deadline that it supports.
std::uint32_t RenewalCollector::get_round_age_ms(MonotonicTime now) const {
  return static_cast<std::uint32_t>(std::min(now - newest_arrival_time_, context_.timers.lease) /
                                    1ms);
}

// Starts as many independent rounds as the pending renewals need datagrams.
void RenewalCollector::start_rounds(MonotonicTime now) {
  constexpr std::size_t kMaxOffsetBytes = 2;
  std::vector<HostId> hosts;
  for (auto next = pending_.begin(); next != pending_.end();) {
    OpenRound& round = rounds_[++sequence_];
    round.start_time = now;
    lease_pb::Datagram datagram;
    lease_pb::Round& message = *datagram.mutable_round();
    message.set_run_id(context_.get_run_id());
    message.set_sequence(sequence_);
    message.set_age_ms(get_round_age_ms(now));
    message.set_first_host(static_cast<std::uint32_t>(next->first.get_value()));
    for (std::size_t size = 0; next != pending_.end(); ++next) {
      const auto index = static_cast<int>(next->first.get_value() - message.first_host());
      const std::uint64_t code = encode_renewal(next->second.request);
      const bool is_stale = peers_.is_stale(next->first, now);
      size += index - message.renewal_codes_size() + (is_stale ? kMaxOffsetBytes : 0) +
              google::protobuf::io::CodedOutputStream::VarintSize64(code);
      if (size > kLeasePayloadBytes) {
        break;
      }
      message.mutable_renewal_codes()->Resize(index, 0);
      message.add_renewal_codes(code);
      if (is_stale) {
        QFENCE_PROBE("lease_stale_renewal_collected");
        message.add_stale_offsets(index);
      }
      round.renewals.push_back(next->second);
      hosts.push_back(next->first);
    }
    context_.send_datagram(context_.all_voters, std::move(datagram));
  }
  if (context_.view->leader.is_set() && !context_.is_leader()) {
    peers_.send_health(context_.view->leader, hosts, now);
  }
  pending_.clear();
  previous_round_time_ = now;
  round_time_ = kDistantFuture;
}

void RenewalCollector::send_due_aggregated_grants(MonotonicTime now) {
  aggregated_grant_time_ = kDistantFuture;
  for (auto entry = rounds_.begin(); entry != rounds_.end();) {
    OpenRound& round = entry->second;
    const bool is_due = round.aggregated_grant_time <= now;
    if (is_due) {
      round.aggregated_grant_time = kDistantFuture;
      ++round.aggregated_grant_count;
      for (const auto& [key, group] : round.groups) {
        send_aggregated_grants(round, group);
      }
    }
    aggregated_grant_time_ = std::min(aggregated_grant_time_, round.aggregated_grant_time);
    entry = is_due && round.is_complete ? rounds_.erase(entry) : std::next(entry);
  }
}

void RenewalCollector::send_aggregated_grants(const OpenRound& round, const VoterGroup& group) {
  constexpr std::size_t kMaxWordCount = kLeasePayloadBytes / sizeof(std::uint64_t);
  for (std::size_t first_word = 0; first_word < group.bitmap.size(); first_word += kMaxWordCount) {
    const auto words =
        std::span(group.bitmap)
            .subspan(first_word, std::min(kMaxWordCount, group.bitmap.size() - first_word));
    for (const CollectedRenewal& renewal : round.renewals) {
      lease_pb::Datagram datagram;
      lease_pb::AggregatedGrant& aggregated_grant = *datagram.mutable_aggregated_grant();
      aggregated_grant.mutable_grant()->set_run_id(renewal.run_id);
      aggregated_grant.mutable_grant()->set_sequence(renewal.sequence);
      // One refusal proves the revocation, so no voter's grant is passed on.
      if (!renewal.is_refused) {
        *aggregated_grant.mutable_grant()->mutable_parameters() = group.parameters;
      }
      aggregated_grant.set_first_word(static_cast<std::uint32_t>(first_word));
      aggregated_grant.mutable_voter_bitmap()->Add(words.begin(), words.end());
      context_.send_datagram({renewal.request.host}, std::move(datagram));
    }
  }
}

}  // namespace qfence
