#include "unit/raft/raft_cluster.h"

namespace qfence {
namespace {

// Adds its lifetime to `total`.
struct ScopedStopwatch {
  ~ScopedStopwatch() { total += std::chrono::steady_clock::now() - start_time; }

  Duration& total;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

}  // namespace

RaftCluster::RaftCluster(const Options& options)
    : options_(options), random_(options.seed), hosts_(options.voter_count + options.spare_count) {
  reboot_hosts(list_voters(), make_founding_state({list_voters(), 8000, 1, options.feature_version,
                                                   options.trusts_intact_disks},
                                                  "0"));
}

void RaftCluster::advance_time(Duration duration) {
  run_until([] { return false; }, duration);
}

bool RaftCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime deadline = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > deadline || !violation_.empty()) {
      now_ = deadline;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

HostId RaftCluster::wait_for_convergence(const HostList& hosts, Duration timeout) {
  const MonotonicTime deadline = now_ + timeout;
  for (; now_ <= deadline; advance_time(5ms)) {
    const HostId leader = find_leader(hosts);
    if (leader.is_set() && std::ranges::all_of(hosts, [&](HostId host) {
          return !get_node(host).is_recovering() && get_node(host).get_leader() == leader &&
                 get_host(host).applied_index == get_node(leader).get_last_index();
        })) {
      advance_time(5ms);  // Delivers the followers' last responses.
      return leader;
    }
  }
  return {};
}

bool RaftCluster::commit_entry(HostId leader, Duration timeout) {
  const Term term = get_node(leader).get_term();
  const Result<LogIndex> index = propose_entry(leader);
  return index && run_until([&] { return get_host(leader).applied_index >= *index; }, timeout) &&
         get_node(leader).get_term() == term;
}

Result<LogIndex> RaftCluster::propose_entry(HostId leader, std::size_t payload_bytes) {
  schedule_output(leader);
  return get_node(leader).propose(fmt::format("{:<{}}", ++request_count_, payload_bytes), now_);
}

Result<LogIndex> RaftCluster::propose_voters(HostId leader, const HostList& voters) {
  schedule_output(leader);
  return get_node(leader).propose_configuration(
      {voters, 8000, 1, options_.feature_version, options_.trusts_intact_disks}, "change", now_);
}

RequestId RaftCluster::start_read(HostId host) {
  const RequestId id(++request_count_);
  pending_reads_[id] = LogIndex(committed_hashes_.size() - 1);
  get_node(host).request_read(id, now_);
  schedule_output(host);
  return id;
}

void RaftCluster::start_hosts(const HostList& hosts) {
  for (const HostId id : hosts) {
    if (Host& host = get_host(id); !host.node) {
      RaftOptions options = options_.node;
      options.self = id;
      options.supported_feature_version = host.supported_feature_version;
      options.random_seed = random_();
      host.node.emplace(options, host.disk, host.mark, now_);
      schedule_output(id);
    }
  }
}

void RaftCluster::stop_daemons(const HostList& hosts) {
  for (const HostId id : hosts) {
    Host& host = get_host(id);
    host.node.reset();
    host.applied_index = LogIndex();
    host.wakeup_time = MonotonicTime::max();
    ++host.run_count;
  }
}

void RaftCluster::shut_down_host(HostId host, Duration timeout) {
  if (get_host(host).node) {
    get_node(host).begin_shutdown(now_);
    schedule_output(host);
    run_until([&] { return get_node(host).is_shutdown_complete(); }, timeout);
  }
  crash_hosts({host});
}

void RaftCluster::crash_hosts(const HostList& hosts) {
  stop_daemons(hosts);
  for (const HostId host : hosts) {
    get_host(host).mark.reset();
  }
}

void RaftCluster::reboot_hosts(const HostList& hosts, const std::optional<StoredState>& disk) {
  crash_hosts(hosts);
  for (const HostId host : hosts) {
    get_host(host).disk = disk.value_or(get_host(host).disk);
  }
  start_hosts(hosts);
}

void RaftCluster::partition_hosts(const std::vector<HostList>& groups) {
  std::vector<unsigned> group_masks(hosts_.size() + 1);
  for (std::size_t group = 0; group < groups.size(); ++group) {
    for (const HostId host : groups[group]) {
      group_masks[host.get_value()] |= 1U << group;
    }
  }
  network_.filter = [group_masks](HostId from, const RaftMessage& message) {
    return (group_masks[from.get_value()] & group_masks[message.to.get_value()]) != 0
               ? std::optional(Duration())
               : std::nullopt;
  };
}

HostList RaftCluster::list_voters_except(const HostList& excluded) const {
  HostList voters;
  for (HostId host(1); host.get_value() <= options_.voter_count; host = host.get_next()) {
    if (std::ranges::count(excluded, host) == 0) {
      voters.push_back(host);
    }
  }
  return voters;
}

HostId RaftCluster::find_leader(const HostList& hosts) {
  HostId leader;
  for (const HostId host : hosts) {
    if (get_host(host).node && get_node(host).is_leader() &&
        (!leader.is_set() || get_node(host).get_term() > get_node(leader).get_term())) {
      leader = host;
    }
  }
  return leader;
}

std::string RaftCluster::describe_hosts() const {
  std::string description;
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    if (const std::optional<RaftNode>& node = hosts_[index].node) {
      const RaftStatus status = node->get_status();
      description += fmt::format(
          "host {}: term={} leader={} trust={} snapshot={} commit={} last={} voters={}\n",
          index + 1, status.term, status.leader, static_cast<int>(status.trust),
          status.snapshot_index, status.commit_index, status.last_index,
          fmt::join(node->get_latest_configuration().configuration.voters, ","));
    }
  }
  return description;
}

void RaftCluster::schedule_wakeup(HostId host, MonotonicTime time) {
  if (time >= get_host(host).wakeup_time) {
    return;
  }
  get_host(host).wakeup_time = time;
  events_.emplace(time, [this, host] {
    if (get_host(host).wakeup_time == now_) {
      get_host(host).wakeup_time = MonotonicTime::max();
      process_output(host);
    }
  });
}

void RaftCluster::process_output(HostId host) {
  RaftNode& node = get_node(host);
  RaftOutput output = [&] {
    const ScopedStopwatch stopwatch{get_host(host).busy_time};
    return node.take_output(now_);
  }();
  if (node.is_leader()) {
    const std::pair run(host, get_host(host).run_count);
    check_property(leaders_.emplace(node.get_term(), run).first->second == run,
                   "two leaders in one term");
  }
  check_property(is_history_truncated_ || node.get_commit_index() >= get_host(host).applied_index,
                 "committed entries discarded");
  if (output.write) {
    start_write(host, std::move(*output.write));
  }
  for (const RaftMessage& message : output.messages) {
    send_message(host, message);
  }
  if (output.snapshot) {
    get_host(host).applied_index = output.snapshot->position.index;
    get_host(host).state_hash = std::stoull(output.snapshot->payload);
  }
  for (const LogEntryPointer& entry : output.committed_entries) {
    apply_entry(host, *entry);
  }
  for (const ReadResult& read : output.reads) {
    check_property(read.index >= pending_reads_.at(read.id), "stale read");
    pending_reads_.erase(read.id);
  }
  schedule_wakeup(host, node.get_next_wakeup());
}

void RaftCluster::start_write(HostId host, WriteBatch batch) {
  ++traffic_.write_count;
  Host& writer = get_host(host);
  events_.emplace(now_ + writer.fsync_time, [this, host, &writer, run_count = writer.run_count,
                                             batch = std::move(batch)] {
    if (writer.run_count != run_count) {
      return;
    }
    apply_write_batch(writer.disk, batch);
    writer.mark = batch.mark;
    writer.synchronized_positions.insert({batch.mark.last_log_term, batch.mark.last_log_index});
    writer.node->handle_persisted(batch.sequence, now_);
    schedule_output(host);
  });
}

void RaftCluster::send_message(HostId from, RaftMessage message) {
  insert_payload(message.payload, message.message);
  ++traffic_.message_count;
  traffic_.byte_count += message.message.ByteSizeLong();
  if (message.message.has_vote_request()) {
    traffic_.candidates.insert(from);
  }
  const std::optional<Duration> filter_delay =
      network_.filter ? network_.filter(from, message) : Duration();
  if (!filter_delay || std::cmp_less(draw_below(100), network_.loss_percent)) {
    return;
  }
  do {
    events_.emplace(now_ + *filter_delay + network_.delay + draw_duration(network_.jitter),
                    [this, from, message] {
                      if (get_host(message.to).node) {
                        const ScopedStopwatch stopwatch{get_host(message.to).busy_time};
                        get_node(message.to).handle_message(from, message.message, now_);
                        schedule_output(message.to);
                      }
                    });
  } while (std::cmp_less(draw_below(100), network_.duplicate_percent));
}

void RaftCluster::apply_entry(HostId host, const LogEntry& entry) {
  Host& replica = get_host(host);
  check_property(entry.index == replica.applied_index.get_next(), "gap in committed entries");
  replica.applied_index = entry.index;
  replica.state_hash = replica.state_hash * 1'000'003 + std::hash<std::string>()(entry.payload) +
                       entry.term.get_value();
  if (entry.index.get_value() == committed_hashes_.size()) {
    committed_hashes_.push_back(replica.state_hash);
    check_durability(host, entry);
  }
  check_property(committed_hashes_.at(entry.index.get_value()) == replica.state_hash,
                 "different entries committed at one index");
  if (entry.index.get_value() >=
      replica.node->get_snapshot_index().get_value() + options_.compaction_interval) {
    replica.node->compact_log(entry.index,
                              fmt::format("{:>{}}", replica.state_hash, options_.snapshot_bytes));
  }
}

void RaftCluster::check_durability(HostId host, const LogEntry& entry) {
  // A host can hold the entry only if it once synchronized a log that ends at or after it.
  const std::size_t copy_count = std::ranges::count_if(hosts_, [&](const Host& replica) {
    const std::set<LogPosition>& positions = replica.synchronized_positions;
    return std::any_of(positions.lower_bound({entry.term, entry.index}), positions.end(),
                       [&](const LogPosition& position) { return position.index >= entry.index; });
  });
  const ConfigurationRecord& latest = get_node(host).get_latest_configuration();
  std::size_t voter_count = latest.configuration.voters.size();
  if (entry.index <= latest.position.index) {
    voter_count = std::min(voter_count, committed_voter_count_);
  }
  if (entry.configuration) {
    committed_voter_count_ = entry.configuration->voters.size();
  }
  check_property(copy_count > voter_count / 2, "entry committed without a durable majority");
}

void RaftCluster::check_property(bool holds, std::string_view description) {
  if (!holds && violation_.empty()) {
    violation_ = fmt::format("{} at {} ms", description, to_milliseconds(now_.time_since_epoch()));
  }
}

}  // namespace qfence
