#include "core/state/roll.h"

#include <algorithm>
#include <map>

#include "core/state/transaction.h"

namespace qfence {

bool contains_host(const google::protobuf::RepeatedField<std::uint64_t>& ids, const Host& host) {
  return std::ranges::find(ids, host.id.get_value()) != ids.end();
}

Result<std::vector<cluster_pb::Roll::Batch>> make_roll_batches(
    const ClusterState& state, const cluster_pb::StartRoll& command) {
  const bool is_by_rack = command.by() == cluster_pb::StartRoll::RACK;
  if (!is_by_rack && command.by() != cluster_pb::StartRoll::HOST) {
    return make_error(ErrorCode::kInvalidArgument, "by must be host or rack");
  }
  const Result<std::set<HostId>> selection =
      resolve_selectors(state, {command.selectors().begin(), command.selectors().end()});
  QFENCE_RETURN_IF_ERROR(selection);
  std::vector<cluster_pb::Roll::Batch> batches;
  std::map<std::string_view, std::size_t> indexes_by_rack;  // Of each rack's latest batch.
  for (const Host& host : state.get_hosts()) {
    if (host.spec->is_witness() || !(selection->empty() || selection->contains(host.id))) {
      continue;
    }
    std::size_t& index = indexes_by_rack.try_emplace(host.spec->rack(), SIZE_MAX).first->second;
    if (!is_by_rack || index == SIZE_MAX ||
        std::cmp_equal(batches[index].hosts_size(), command.max_hosts())) {
      index = batches.size();
      batches.emplace_back();
    }
    batches[index].add_hosts(host.id.get_value());
  }
  if (batches.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the selectors name only witnesses, which a roll omits");
  }
  return batches;
}

std::vector<const Host*> list_batch_hosts(const ClusterState& state, const cluster_pb::Roll& roll) {
  std::vector<const Host*> hosts;
  for (const std::uint64_t id : roll.batches(static_cast<int>(roll.batch_index())).hosts()) {
    if (const Host* host = state.find_host(HostId(id));
        host != nullptr && !contains_host(roll.skipped_hosts(), *host)) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

bool is_out_of_service(const cluster_pb::Roll& roll, const Host& host) {
  if (contains_host(roll.skipped_hosts(), host)) {
    return true;
  }
  return roll.phase() == cluster_pb::Roll::SERVICING
             ? contains_host(roll.batches(static_cast<int>(roll.batch_index())).hosts(), host)
             : roll.phase() != cluster_pb::Roll::RESTORING &&
                   contains_host(roll.serviced_hosts(), host);
}

bool has_rebooted(const cluster_pb::Roll& roll, const Host& host) {
  const auto index =
      static_cast<int>(std::ranges::find(roll.serviced_hosts(), host.id.get_value()) -
                       roll.serviced_hosts().begin());
  return index < std::min(roll.serviced_hosts_size(), roll.reboot_revisions_size()) &&
         host.joined_revision > LogIndex(roll.reboot_revisions(index));
}

std::optional<std::string> find_roll_failure(const ClusterState& state,
                                             const cluster_pb::Roll& roll) {
  for (const Host& host : state.get_hosts()) {
    if (host.revoked_revision > LogIndex(roll.accepted_revision()) && !host.is_retired &&
        !is_out_of_service(roll, host)) {
      return fmt::format("host {} was revoked: {}", host.get_name(),
                         host.fences->back().revocation_reason);
    }
  }
  if (roll.phase() == cluster_pb::Roll::DRAINING || roll.phase() == cluster_pb::Roll::SERVICING) {
    for (const Host* host : list_batch_hosts(state, roll)) {
      if (!host->is_drained && !contains_host(roll.serviced_hosts(), *host)) {
        return fmt::format("another request has undrained host {}", host->get_name());
      }
    }
  }
  return std::nullopt;
}

}  // namespace qfence
