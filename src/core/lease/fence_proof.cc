#include "core/lease/fence_proof.h"

#include <span>

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {

using lease_pb::Observation;

bool FenceProver::GrantBounds::lower_bounds(const GrantBounds& other) {
  const bool has_decreased = other.expiry < expiry || other.send_time < send_time;
  expiry = std::min(expiry, other.expiry);
  send_time = std::min(send_time, other.send_time);
  return has_decreased;
}

bool FenceProver::is_unfenced(HostId host, Incarnation incarnation) const {
  const LeaseHostView host_view = context_.view->get_host(host);
  return host_view.state != IncarnationState::kNone && host_view.incarnation == incarnation;
}

void FenceProver::handle_view(MonotonicTime now) {
  if (history_.empty() ||
      history_.back().configuration.generation < context_.view->committed.generation) {
    record_configuration(now);
  }
  std::erase_if(proofs_, [&](const auto& entry) {
    return !is_unfenced(entry.first, entry.second.incarnation);
  });
}

void FenceProver::record_configuration(MonotonicTime now) {
  const LeaseView& view = *context_.view;
  MonotonicTime older_lease_expiry = now + view.longest_lease;
  if (view.committed.generation <= context_.record.committed.generation) {
    // An earlier daemon saw this configuration, or a later one, committed.
    older_lease_expiry = std::min(older_lease_expiry, context_.record.scalars.older_lease_expiry);
  }
  const GrantBounds older_leases{older_lease_expiry, std::min(now, older_lease_expiry)};
  // No lease precedes the founding configuration, so it is covered without having been seen.
  const std::uint64_t known_generation =
      history_.empty() ? 1 : history_.back().configuration.generation;
  if (view.committed.generation > known_generation + 1) {
    QFENCE_PROBE("lease_configuration_skipped");
    uncovered_leases_ = {std::max(uncovered_leases_.expiry, older_leases.expiry),
                         std::max(uncovered_leases_.send_time, older_leases.send_time)};
  }
  // No lease, long or short, exceeds kMaximumLease.
  std::erase_if(history_, [&](const CommittedConfiguration& entry) {
    return entry.configuration.generation <= 1 ||
           entry.older_leases.send_time + kMaximumLease + kFenceMargin < now;
  });
  history_.push_back({view.committed, older_leases});
  for (auto& [host, proof] : proofs_) {
    proof.is_outdated = true;
  }
}

void FenceProver::handle_report(HostId voter, const lease_pb::VoterReport& report,
                                MonotonicTime now) {
  for (const Observation& observation : report.observations()) {
    const HostId host(observation.host());
    const Incarnation incarnation(observation.incarnation());
    if (observation.kind() == Observation::NO_USABLE_LEASE ||
        observation.kind() == Observation::SILENCE || !is_unfenced(host, incarnation)) {
      continue;
    }
    Proof& proof = proofs_[host];
    proof.incarnation = incarnation;
    // The report's time in transit only makes this bound later.
    const MonotonicTime bound = now + from_milliseconds(observation.remaining_ms());
    const GrantBounds bounds{bound, observation.has_time_since_grant_ms()
                                        ? now - from_milliseconds(observation.time_since_grant_ms())
                                        : kDistantFuture};
    if (observation.kind() == Observation::FINAL_DEADLINE && bound < proof.final_deadline) {
      QFENCE_PROBE("lease_final_deadline_reported");
      proof.final_deadline = bound;
      proof.is_outdated = true;
    } else if (observation.kind() == Observation::GRANT_EXPIRY) {
      proof.is_outdated |= proof.grants[voter].lower_bounds(bounds);
    } else if (observation.kind() == Observation::CONDITIONAL_GRANT_EXPIRY) {
      proof.conditional_expiries[voter] = {LogIndex(observation.revoke_index()),
                                           Term(observation.revoke_term()), bounds};
      proof.is_outdated = true;
    }
  }
}

// A voter refuses the incarnation while its log holds the Revoke. If that entry commits in
// revoke_term, every leader that the voter can still follow has it too, so the refusal is
// permanent. spec/conditional_report.pml checks this. Precondition: the view includes the
// revocation of `host`.
void FenceProver::resolve_conditional_expiries(HostId host, Proof& proof) const {
  const LeaseView& view = *context_.view;
  for (const auto& [voter, report] : std::exchange(proof.conditional_expiries, {})) {
    if (report.revoke_term == view.term &&
        report.revoke_index == view.get_host(host).revoke_index) {
      QFENCE_PROBE("lease_conditional_expiry_counted");
      proof.grants[voter].lower_bounds(report.bounds);
    }
  }
}

MonotonicTime FenceProver::find_bound(const Proof& proof,
                                      MonotonicTime GrantBounds::* field) const {
  const auto find_majority_bound = [&](const LeaseConfiguration& configuration) {
    const auto get_bound = [&](HostId voter) { return proof.grants.get_value(voter).*field; };
    return find_majority_value(configuration, get_bound, std::less<>());
  };
  MonotonicTime bound =
      std::max(find_majority_bound(history_.back().configuration), uncovered_leases_.*field);
  for (const CommittedConfiguration& earlier : std::span(history_).first(history_.size() - 1)) {
    const MonotonicTime earlier_bound =
        std::min(find_majority_bound(earlier.configuration), earlier.older_leases.*field);
    if (earlier_bound > bound) {
      QFENCE_PROBE("lease_proof_waits_for_earlier_configuration");
      bound = earlier_bound;
    }
  }
  return bound;
}

MonotonicTime FenceProver::find_deadline_bound(const Proof& proof) const {
  return std::min(find_bound(proof, &GrantBounds::expiry), proof.final_deadline);
}

MonotonicTime FenceProver::get_early_fence_time(HostId host, const Proof& proof) const {
  const LeaseHostView host_view = context_.view->get_host(host);
  const MonotonicTime early_time = proof.send_time + host_view.short_lease + kFenceMargin;
  return host_view.is_marked && early_time < proof.fence_time ? early_time : kDistantFuture;
}

void FenceProver::update_fence_times() {
  for (auto& [host, proof] : proofs_) {
    // history_ covers every lease of the incarnation only once this view includes the revocation.
    if (proof.is_outdated && context_.view->get_host(host).state == IncarnationState::kRevoked) {
      resolve_conditional_expiries(host, proof);
      // A complete proof stays valid, so later configuration changes cannot postpone the fence.
      proof.fence_time = std::min(proof.fence_time, find_deadline_bound(proof) + kFenceMargin);
      proof.send_time = std::min(proof.send_time, find_bound(proof, &GrantBounds::send_time));
      proof.is_outdated = false;
    }
  }
}

std::vector<FenceableIncarnation> FenceProver::find_fenceable(MonotonicTime now) const {
  std::vector<FenceableIncarnation> fenceable;
  for (const auto& [host, proof] : proofs_) {
    if (proof.fence_time - kFenceLookahead <= now && context_.is_leader()) {
      const Incarnation refused_through = context_.view->get_host(host).refused_through;
      QFENCE_CHECK(proof.incarnation <= refused_through,
                   "host {}: incarnation={} has a fence time, but refused_through={}", host,
                   proof.incarnation, refused_through);
      fenceable.push_back({host, proof.incarnation, proof.fence_time});
    }
    if (const MonotonicTime early_time = get_early_fence_time(host, proof);
        early_time - kFenceLookahead <= now && context_.is_leader()) {
      fenceable.push_back({host, proof.incarnation, early_time, true});
    }
  }
  return fenceable;
}

MonotonicTime FenceProver::find_next_fence_time(MonotonicTime now) const {
  MonotonicTime next_time = kDistantFuture;
  for (const auto& [host, proof] : proofs_) {
    const MonotonicTime early_time = get_early_fence_time(host, proof);
    for (const MonotonicTime time : {early_time - kFenceLookahead, early_time,
                                     proof.fence_time - kFenceLookahead, proof.fence_time}) {
      next_time = time > now ? std::min(next_time, time) : next_time;
    }
  }
  return next_time;
}

}  // namespace qfence
