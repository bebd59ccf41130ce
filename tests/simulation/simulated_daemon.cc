#include "simulation/simulated_daemon.h"

#include "simulation/mutant.h"
#include "simulation/upgrade_checker.h"

namespace qfence {
namespace {

constexpr Duration kThreadDelay = 50us;

// Empties the proposals of `host` in an encoded envelope, but not those that it relays.
std::string remove_proposals(HostId host, const std::string& bytes) {
  node_pb::Envelope envelope;
  if (!envelope.ParseFromString(bytes) || envelope.origin() != 0) {
    return bytes;
  }
  const auto filter_item = [host](node_pb::BundleItem& item) {
    item.set_envelope(remove_proposals(host, item.envelope()));
  };
  envelope.clear_proposal();
  if (envelope.has_for_leader()) {
    filter_item(*envelope.mutable_for_leader());
  }
  for (int index = 0; index < envelope.fan_in().items_size(); ++index) {
    if (HostId(envelope.fan_in().items(index).host()) == host) {
      filter_item(*envelope.mutable_fan_in()->mutable_items(index));
    }
  }
  return envelope.SerializeAsString();
}

}  // namespace

SimulatedDaemon::SimulatedDaemon(Environment& environment, HostId host,
                                 const DaemonOptions& options, const DriftingClock& clock,
                                 SimulatedWatchdog& watchdog)
    : environment_(environment),
      host_(host),
      options_(options),
      clock_(clock),
      watchdog_(watchdog),
      node_thread_(environment.scheduler, [this] { run_node_step(); }),
      lease_thread_(environment.scheduler, [this] { run_lease_step(); }),
      disk_thread_(environment.scheduler, [] {}) {
  environment.daemons.at(host.get_value()) = this;
}

void SimulatedDaemon::start_process() {
  Random& random = environment_.random;
  is_outdated_ = environment_.outdated_hosts[host_.get_value()];
  node_.emplace(NodeOptions{.self = host_,
                            .random_seed = random.draw_bits(),
                            .snapshot_entry_count = options_.snapshot_entry_count,
                            .rack_relays = options_.rack_relays,
                            .pacing = options_.pacing,
                            .shard_count = options_.shard_count,
                            .supported_feature_version =
                                is_outdated_ ? kPreviousFeatureVersion : kFeatureVersion,
                            .max_step_work_bytes = options_.max_step_work_bytes},
                disk_, watchdog_.get_mark(), get_now());
  lease_engine_.emplace(LeaseEngineOptions{host_, random.draw_bits()}, get_now(), grant_record_);
  lease_engine_->resume_renewals(watchdog_status_, get_now());
  checked_index_ = {};
  ++start_count_;
  for (SimulatedThread* thread : {&node_thread_, &lease_thread_, &disk_thread_}) {
    thread->set_alive(true);
  }
  set_storage_health(has_storage_);
  watchdog_.send_connect();
}

void SimulatedDaemon::kill_process() {
  for (SimulatedThread* thread : {&node_thread_, &lease_thread_, &disk_thread_}) {
    thread->set_alive(false);
  }
  node_.reset();
  lease_engine_.reset();
  published_view_.reset();
  stream_peers_.reset();
  links_ = {};
}

bool SimulatedDaemon::authenticate_datagram(SimulatedDaemon& sender) {
  if (keyring_.has_active_key(sender.host_, sender.keyring_) &&
      sender.keyring_.has_active_key(host_, keyring_)) {
    return true;
  }
  if (!is_mutant_enabled("transport_ignores_key_mismatch")) {
    stream_peers_.set(sender.host_.get_value());
    sender.stream_peers_.set(host_.get_value());
  }
  return false;
}

void SimulatedDaemon::erase_runtime_directory() {
  grant_record_ = {};
  watchdog_status_ = {};
}

void SimulatedDaemon::pause_process(Duration duration) {
  for (SimulatedThread* thread : {&node_thread_, &lease_thread_, &disk_thread_}) {
    thread->pause_for(duration);
  }
}

void SimulatedDaemon::set_storage_health(bool is_reachable) {
  has_storage_ = is_reachable;
  node_thread_.run_task([this] { node_->handle_storage_health(has_storage_); });
}

void SimulatedDaemon::handle_watchdog_output(const std::optional<WatchdogStatus>& status,
                                             const std::vector<InstanceReport>& reports) {
  node_thread_.post_task(kThreadDelay, [this, status, reports] {
    if (status) {
      watchdog_status_ = *status;
      watchdog_status_.min_lease = min_lease_;
      node_->handle_watchdog_status(watchdog_status_);
    }
    for (const InstanceReport& report : reports) {
      node_->handle_instance_report(report);
    }
  });
}

void SimulatedDaemon::handle_watchdog_reconnect() {
  node_thread_.post_task(kThreadDelay, [this] { node_->handle_watchdog_reconnect(); });
}

void SimulatedDaemon::run_on_node(const std::function<void(Node&, MonotonicTime)>& task) {
  node_thread_.run_task([this, task] { task(*node_, get_now()); });
}

void SimulatedDaemon::run_node_step() {
  // No decision may depend on the wall clock, so it steps at random.
  const auto wall_time_ms =
      static_cast<std::int64_t>(environment_.random.draw_index(std::size_t{1} << 41));
  NodeOutput output = node_->take_output(get_now(), wall_time_ms);
  if (output.write) {
    start_write(*output.write);
  }
  if (output.has_state_changed) {
    QFENCE_REQUIRE(
        !node_->get_state().has_feature_version(kFeatureVersion) ||
            environment_.outdated_hosts.none() ||
            std::ranges::none_of(node_->get_state().get_hosts(),
                                 [&](const Host& host) {
                                   return environment_.outdated_hosts.test(host.id.get_value());
                                 }),
        "upgrade: feature_version={} is committed before every voter supports it", kFeatureVersion);
    keyring_.update_members(node_->get_state());
    lease_engine_->set_applied_index(node_->get_state().get_revision());
    environment_.requests.record_commits(node_->get_raft(), checked_index_);
    if (options_.is_state_compared) {
      environment_.requests.record_state(host_, node_->get_state());
    }
    environment_.short_leases.record_state(node_->get_state());
    environment_.images.record_state(node_->get_state());
    checked_index_ = node_->get_raft().get_commit_index();
  }
  record_events(output);
  if (output.admission_check) {
    node_thread_.post_task(environment_.random.draw_duration(1ms, 400ms),
                           [this, check = output.admission_check] {
                             // Some checks end early, as slow ones do.
                             std::uint64_t count = check->state.get_revision().get_value();
                             check->compute_verdicts([&] { return ++count % 8 != 0; });
                             node_->handle_completed_check(check->term);
                           });
  }
  for (const TaskPointer& task : output.tasks) {
    node_thread_.post_task(
        environment_.random.draw_duration(options_.min_task_time, options_.max_task_time), [task] {
          task->run();
          Node::handle_completed_task(*task);
        });
  }
  if (output.lease_view) {
    published_view_ = output.lease_view;
    lease_thread_.post_task(kThreadDelay, [] {});
  }
  for (PeerMessage& message : output.messages) {
    send_message(std::move(message));
  }
  if (output.watchdog_policy) {
    watchdog_.send_policy(*output.watchdog_policy);
  }
  for (const InstanceCommand& command : output.instance_commands) {
    watchdog_.send_command(command);
  }
  for (const storage_pb::Request& request : output.storage_requests) {
    const auto respond = [this, start_count = start_count_](const storage_pb::Reply& reply) {
      if (start_count == start_count_) {
        node_thread_.run_task([this, reply] { node_->handle_storage_reply(reply); });
      }
    };
    if (request.has_image()) {
      storage_pb::Reply reply;
      reply.set_id(request.id());
      cluster_pb::ResolvedImage& image = *reply.mutable_image()->mutable_image() =
          request.image().image();
      image.set_storage_key(image.source());
      respond(reply);
    } else if (request.has_slots()) {
      environment_.slots.send_request(host_, request, respond);
    } else {
      environment_.handle_storage_request(request, respond);
    }
  }
  node_thread_.request_wakeup(clock_.to_true_time(node_->get_next_wakeup()));
}

DaemonUsage SimulatedDaemon::take_usage() {
  usage_.node_cpu_time = node_thread_.take_cpu_time();
  usage_.lease_cpu_time = lease_thread_.take_cpu_time();
  return std::exchange(usage_, {});
}

void SimulatedDaemon::send_message(PeerMessage message) {
  ++usage_.message_count;
  usage_.message_bytes += message.bytes.size();
  if (environment_.observe_message) {
    environment_.observe_message(host_, message);
  }
  if (drops_proposals_) {
    message.bytes = remove_proposals(host_, message.bytes);
  }
  if (SimulatedDaemon* peer = environment_.daemons.at(message.to.get_value())) {
    environment_.network.send_packet(
        host_, message.to, [peer, from = host_, bytes = std::move(message.bytes)](LinkSet) mutable {
          peer->node_thread_.run_task([peer, from, bytes = std::move(bytes)] {
            SimulatedDaemon& sender = *peer->environment_.daemons.at(from.get_value());
            if ((peer->stream_peers_[from.get_value()] &&
                 sender.stream_peers_[peer->host_.get_value()]) ||
                peer->authenticate_datagram(sender)) {
              peer->node_->handle_message(from, bytes, peer->get_now());
            }
          });
        });
  }
}

void SimulatedDaemon::record_events(const NodeOutput& output) {
  if (output.elected_term) {
    environment_.trace_event("host {} is elected in term {}", host_, *output.elected_term);
  }
  std::ranges::for_each(output.events, [&](const ClusterEvent& event) {
    if (output.are_events_from_leader) {
      environment_.trace_event("revision {}: {} host={} incarnation={} vm={} state={} epoch={} {}",
                               event.revision, get_event_name(event.kind), event.host,
                               event.incarnation, event.vm, get_state_name(event.state),
                               event.epoch, describe_reason(event));
    }
    if (const Host* host = node_->get_state().find_host(event.host)) {
      environment_.host_ids[event.host] = host->id;
    }
    if (event.kind == ClusterEventKind::kHostFenced && environment_.host_ids.contains(event.host)) {
      environment_.writes.record_fence(environment_.host_ids.at(event.host), event.incarnation);
    }
  });
  for (const RequestOutcome& outcome : output.outcomes) {
    environment_.trace_event("request {}: {}", outcome.id,
                             outcome.status ? "ok" : outcome.status.error().message);
    environment_.requests.record_outcome(outcome);
  }
}

// A crash can fall before the fsync, before the watchdog has the mark, or before the node knows.
void SimulatedDaemon::start_write(const WriteBatch& batch) {
  if (is_outdated_) {
    require_previous_version_content(host_, batch);
  }
  const Duration stall_time = std::max(Duration(), disk_stall_end_time_ - environment_.get_time());
  const Duration fsync_time =
      stall_time + environment_.random.draw_duration(200us, options_.max_fsync_time);
  disk_thread_.post_task(fsync_time, [this, batch] {
    apply_write_batch(disk_, batch);
    environment_.requests.record_durable_entries(host_, batch);
    disk_thread_.post_task(
        options_.max_fsync_time / 4, [this, mark = batch.mark, sequence = batch.sequence] {
          watchdog_.send_mark(mark);
          node_thread_.post_task(
              kThreadDelay, [this, sequence] { node_->handle_persisted(sequence, get_now()); });
        });
  });
}

void SimulatedDaemon::deliver_view() {
  if (published_view_) {
    lease_engine_->handle_view(std::exchange(published_view_, nullptr), get_now());
  }
}

void SimulatedDaemon::receive_datagram(HostId from, const std::string& bytes, LinkSet links) {
  deliver_view();
  if (authenticate_datagram(*environment_.daemons.at(from.get_value()))) {
    if (environment_.network.has_several_links()) {
      lease_engine_->set_link_mask(from,
                                   links_.record_packet(from, links, environment_.get_time()));
    }
    lease_engine_->handle_datagram(from, bytes, get_now());
  }
}

void SimulatedDaemon::run_lease_step() {
  deliver_view();
  LeaseOutput output = lease_engine_->take_output(get_now());
  if (output.has_record_changed) {
    grant_record_ = lease_engine_->get_record();
  }
  if (output.extension) {
    watchdog_.send_extension(*output.extension);
  }
  for (LeaseDatagram& datagram : output.datagrams) {
    const auto bytes = std::make_shared<const std::string>(std::move(datagram.bytes));
    usage_.datagram_count += datagram.recipients.size();
    for (const HostId recipient : datagram.recipients) {
      if (SimulatedDaemon* peer = environment_.daemons.at(recipient.get_value())) {
        environment_.network.send_packet(
            host_, recipient, [peer, from = host_, bytes](LinkSet links) {
              peer->lease_thread_.run_task([=] { peer->receive_datagram(from, *bytes, links); });
            });
      }
    }
  }
  if (output.report) {
    lease_report_ = output.report;
    node_thread_.post_task(kThreadDelay,
                           [this, report = output.report] { node_->handle_lease_report(report); });
  }
  lease_thread_.request_wakeup(clock_.to_true_time(lease_engine_->get_next_wakeup()));
}

}  // namespace qfence
