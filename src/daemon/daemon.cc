#include "daemon/daemon.h"

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "config/configured_keyring.h"
#include "core/state/rules/eligibility.h"
#include "daemon/credential_routes.h"
#include "daemon/domain_guard.h"
#include "daemon/domain_route.h"
#include "daemon/lease_startup.h"
#include "daemon/main_loop_monitor.h"
#include "daemon/process_restart.h"
#include "daemon/webhook_sender.h"
#include "security/tokens.h"

namespace qfence {
namespace {

// While the node thread is this far behind, its datagrams are dropped.
constexpr std::size_t kMaxPendingTaskCount = 8192;
// The first verdict of a batch waits this long for the further ones.
constexpr Duration kMaxAdmissionBatchTime = 3ms;
constexpr const char* kUnopenedStateFault =
    "the state directory cannot be opened; the log of qfenced has the cause";

Result<std::unique_ptr<HostRuntime>> create_runtime(std::optional<HostRuntimeOptions> options,
                                                    const std::string& host_name,
                                                    const Keyring& keyring) {
  if (!options) {
    return nullptr;
  }
  options->host_name = host_name;
  options->member_identity = get_member_identity(keyring);
  return HostRuntime::create(*options);
}

// Only a host on which a daemon has run since the boot can have VMs to keep.
bool may_have_vms(const std::unique_ptr<HostRuntime>& runtime) {
  return runtime && runtime->get_last_persisted_state();
}

NodeOptions make_node_options(const DaemonConfig& config, HostId self) {
  NodeOptions options{
      .self = self, .random_seed = generate_random_id(), .run_loop = run_loop_in_parallel};
  if (config.rack_relay_min_voter_count != 0) {
    options.rack_relays.min_voter_count = config.rack_relay_min_voter_count;
  }
  if (config.runtime) {
    options.shard_count = config.runtime->storage_addresses.size();
  }
  return options;
}

bool runs_libvirt_guests(const DaemonConfig& config) {
  return config.runtime && config.runtime->hypervisor == HypervisorKind::kLibvirt;
}

ApiCertificate get_api_certificate(const Keyring& keyring) {
  return {keyring.get_active_key().pem, keyring.get_active_key().pem};
}

}  // namespace

Result<std::unique_ptr<Daemon>> Daemon::start_daemon(const DaemonConfig& config) {
  const Result<KeyringPointer> keyring = load_configured_keyring(config);
  QFENCE_RETURN_IF_ERROR(keyring);
  const std::string& host_name = (*keyring)->get_own_member().name();
  // Reading the state directory can take longer than a lease.
  Result<std::unique_ptr<LeaseThread>> lease = start_lease_thread(config, *keyring);
  QFENCE_RETURN_IF_ERROR(lease);
  const StoreIdentity identity{(*keyring)->get_member_list().cluster_id(), (*keyring)->get_self()};
  Result<OpenedStateStore> store = StateStore::open_directory(config.state_directory, identity);
  if (!store && store.error().code != ErrorCode::kSystem) {
    return tl::unexpected(store.error());
  }
  if (store && !store->corruption.empty()) {
    write_log(LogLevel::kError, "the state was corrupt; recovering from peers",
              {{"error", store->corruption}});
  }
  Result<std::unique_ptr<HostRuntime>> runtime =
      create_runtime(config.runtime, host_name, **keyring);
  if (!runtime || !may_have_vms(*runtime)) {
    QFENCE_RETURN_IF_ERROR(store);
    QFENCE_RETURN_IF_ERROR(runtime);
  }

  std::unique_ptr<Daemon> daemon(new Daemon(config, *keyring,
                                            store ? std::move(*store) : OpenedStateStore(),
                                            std::move(*runtime), std::move(*lease)));
  if (!store) {
    daemon->restart_when_state_opens(config.state_directory, identity);
  }
  QFENCE_RETURN_IF_ERROR(daemon->open_endpoints(config));
  record_completed_start(config, **keyring);
  write_log(LogLevel::kInfo, "started",
            {{"host", host_name}, {"version", QFENCE_VERSION}, {"api", config.api_listen_address}});
  return daemon;
}

Daemon::Daemon(const DaemonConfig& config, const KeyringPointer& keyring, OpenedStateStore store,
               std::unique_ptr<HostRuntime> runtime, std::unique_ptr<LeaseThread> lease)
    : event_log_(keyring->get_own_member().name()),
      store_(std::move(store.store)),
      runtime_(std::move(runtime)),
      own_mark_(runtime_ ? std::nullopt
                         : std::optional(open_boot_mark_file(config.mark_directory))),
      cpu_sampler_(runs_libvirt_guests(config) ? std::optional(CpuSampler()) : std::nullopt),
      storage_helpers_(config.runtime.value_or(HostRuntimeOptions())),
      ready_checks_(config.runtime.value_or(HostRuntimeOptions())),
      block_service_claimer_(config.runtime ? config.runtime->storage_addresses
                                            : std::vector<std::string>()),
      node_(make_node_options(config, keyring->get_self()), store.state,
            runtime_ ? runtime_->get_last_persisted_state() : own_mark_->read_mark(),
            read_monotonic_time()),
      backend_(keyring->get_self(), node_, tasks_),
      api_(backend_, {.requires_libvirt_xml = runs_libvirt_guests(config)}),
      transport_(keyring, {lease->get_boot_id(), config.uses_datagram_fallback}),
      disk_(std::in_place, tasks_),
      lease_(std::move(lease)),
      keys_(keyring, config.keys_directory, *disk_,
            std::bind_front(&Daemon::distribute_keyring, this)) {}

// Callbacks of API calls must be destroyed before api_.
Daemon::~Daemon() {
  webhook_sender_ = {};
  api_.stop();
  disk_.reset();
  store_.reset();  // Its checkpoint can stall, so the lease thread outlives it.
  tasks_.discard_tasks();
  backend_.discard_requests();
}

bool Daemon::run_until_signal(int signal_descriptor) {
  const MainLoopMonitor monitor(tasks_,
                                std::bind_front(&NodeBackend::publish_main_loop_stall, &backend_));
  const std::vector<int> descriptors{tasks_.get_descriptor(),
                                     transport_.get_poll_descriptor(),
                                     storage_helpers_.get_poll_descriptor(),
                                     ready_checks_.get_poll_descriptor(),
                                     runtime_ ? runtime_->get_poll_descriptor() : -1,
                                     signal_descriptor};
  while (true) {
    for (const ReceivedMessage& message : transport_.take_messages()) {
      node_.handle_message(message.from, message.bytes, read_monotonic_time());
    }
    apply_node_output();
    if (node_.is_host_shutdown_complete()) {
      return false;
    }
    const MonotonicTime deadline = std::min(node_.get_next_wakeup(), transport_.get_next_wakeup());
    for (const int descriptor : wait_until_readable(descriptors, deadline)) {
      if (descriptor == tasks_.get_descriptor()) {
        tasks_.run_tasks();
      } else if (descriptor == transport_.get_poll_descriptor()) {
        transport_.handle_events(read_monotonic_time());
      } else if (descriptor == storage_helpers_.get_poll_descriptor()) {
        for (storage_pb::Reply& reply : storage_helpers_.take_replies()) {
          node_.handle_storage_reply(std::move(reply));
        }
      } else if (descriptor == ready_checks_.get_poll_descriptor()) {
        for (const ready_pb::Verdict& verdict : ready_checks_.take_verdicts()) {
          node_.handle_ready_verdict(verdict);
        }
      } else if (descriptor == signal_descriptor) {
        return true;
      } else {
        receive_runtime_output();
      }
    }
  }
}

bool Daemon::finish_write(Duration timeout) {
  api_.stop();
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  while (is_writing_ && read_monotonic_time() < deadline) {
    wait_until_readable({tasks_.get_descriptor()}, deadline);
    tasks_.run_tasks();
  }
  while (is_blocked_on_disk()) {
    std::this_thread::sleep_for(10ms);
  }
  return !is_writing_;
}

// Until then, the node runs as with an empty disk, and all its writes queue behind this one.
void Daemon::restart_when_state_opens(const std::filesystem::path& directory,
                                      const StoreIdentity& identity) {
  const auto open_and_restart = [directory, identity,
                                 program = read_own_program_path()]() -> Status {
    QFENCE_RETURN_IF_ERROR(StateStore::open_directory(directory, identity).map([](const auto&) {}));
    write_log(LogLevel::kInfo, "the state directory works again; restarting");
    replace_process(program);
    return make_error(ErrorCode::kSystem, "cannot restart; restart qfenced");
  };
  disk_->submit_write(open_and_restart, [] {});
}

Status Daemon::open_endpoints(const DaemonConfig& config) {
  if (!config.event_log.empty()) {
    if (const Status status = event_log_.open_file(config.event_log); !status) {
      if (!may_have_vms(runtime_)) {
        return status;
      }
      write_log(LogLevel::kError, "continuing without event_log",
                {{"error", status.error().message}});
    }
  }
  QFENCE_RETURN_IF_ERROR(transport_.listen_on_links(parse_listen_addresses(config)));
  lease_->set_callbacks(make_lease_callbacks());
  wait_for_watchdog_status();
  // Loads the stored state, without which the API would refuse every token.
  apply_node_output();
  if (runs_libvirt_guests(config)) {
    runtime_->set_offer_query_source([this] { return collect_offer_queries(node_.get_state()); });
    domain_guard_ = start_domain_guard(
        *config.runtime, config.state_directory,
        [this] {
          const LocalView view = backend_.get_local_view();
          return view.node.is_synchronized ? view.state : nullptr;
        },
        [this](std::function<void(Status)> done) { backend_.submit_read(std::move(done)); });
  }
  QFENCE_RETURN_IF_ERROR(
      api_.get_http_server().set_certificate(get_api_certificate(*keys_.get_keyring())));
  add_credential_routes(api_, backend_, keys_);
  api_.add_route(make_domain_route(config.runtime, domain_list_worker_));
  webhook_sender_ = start_webhook_sender(backend_);
  const SocketAddress api_address = *parse_socket_address(config.api_listen_address);
  const std::string api_ip_address = format_ip_address(api_address);
  const bool is_on_link =
      std::ranges::count(parse_listen_addresses(config), api_ip_address, format_ip_address) != 0;
  QFENCE_RETURN_IF_ERROR(
      api_.get_http_server().start(api_ip_address, api_address.get_port(),
                                   is_on_link ? AbsentAddress::kAllow : AbsentAddress::kRefuse));
  return {};
}

LeaseThreadCallbacks Daemon::make_lease_callbacks() {
  const auto handle_report = [this](std::shared_ptr<const LeaseReport> report,
                                    std::vector<std::uint8_t> link_masks) {
    tasks_.post_task([this, report = std::move(report), link_masks = std::move(link_masks)] {
      event_log_.record_lease_report(*backend_.get_published_view().lease, *report,
                                     node_.get_state());
      backend_.publish_lease_report(report, link_masks);
      node_.handle_lease_report(report);
    });
  };
  const auto handle_peer_datagrams = [this](std::vector<ReceivedDatagram> datagrams) {
    if (tasks_.count_tasks() >= kMaxPendingTaskCount) {
      return;
    }
    tasks_.post_task([this, datagrams = std::move(datagrams)] {
      for (const ReceivedDatagram& datagram : datagrams) {
        transport_.handle_datagram(datagram, read_monotonic_time());
      }
    });
  };
  const auto handle_key_mismatch = [this](KeyMismatch mismatch) {
    tasks_.post_task([this, mismatch] {
      transport_.handle_key_mismatch(mismatch.peer, read_monotonic_time());
      keys_.report_key_mismatch(mismatch, read_monotonic_time());
    });
  };
  return {handle_report, handle_peer_datagrams, handle_key_mismatch};
}

void Daemon::distribute_keyring(const KeyringPointer& keyring) {
  lease_->set_keyring(keyring);
  transport_.set_keyring(keyring, read_monotonic_time());
  if (const Status status = api_.get_http_server().set_certificate(get_api_certificate(*keyring));
      !status) {
    write_log(LogLevel::kError, "the API keeps its previous certificate",
              {{"error", status.error().message}});
  }
}

void Daemon::receive_runtime_output() {
  const HostRuntimeOutput output = runtime_->take_output();
  block_service_claimer_.claim_shards(node_.get_state().get_data().epoch_floor.get_value(),
                                      read_monotonic_time());
  if (output.capacity) {
    node_.set_detected_capacity(
        {static_cast<std::int64_t>(output.capacity->memory_mib), output.capacity->vcpus});
  }
  if (output.is_storage_reachable) {
    node_.handle_storage_health(*output.is_storage_reachable);
  }
  if (output.hypervisor) {
    node_.handle_hypervisor_status({std::thread::hardware_concurrency(),
                                    output.hypervisor->is_responsive, output.hypervisor->offers,
                                    output.hypervisor->link_mbit_s});
  }
  if (output.status) {
    handle_watchdog_status(*output.status);
  }
  for (const InstanceReport& report : output.reports) {
    event_log_.record_instance_report(report, node_.get_state());
    node_.handle_instance_report(report);
  }
  for (const std::string& warning : output.warnings) {
    write_log(LogLevel::kWarning, warning);
  }
}

// A first view without the watchdog's incarnation would stop the renewals while the log is applied.
void Daemon::wait_for_watchdog_status() {
  const MonotonicTime deadline = read_monotonic_time() + kWatchdogStatusTimeout;
  while (runtime_ && backend_.get_published_view().watchdog == WatchdogStatus() &&
         read_monotonic_time() < deadline) {
    wait_until_readable({runtime_->get_poll_descriptor()}, deadline);
    receive_runtime_output();
  }
}

void Daemon::handle_watchdog_status(const WatchdogStatus& status) {
  if (status == WatchdogStatus()) {
    node_.handle_watchdog_reconnect();
  }
  node_.handle_watchdog_status(status);
  backend_.publish_watchdog_status(status);
}

void Daemon::update_witness_status() {
  const Host* self = node_.get_state().find_host(keys_.get_keyring()->get_self());
  if (runtime_ || self == nullptr || !self->spec->is_witness()) {
    return;
  }
  const WatchdogStatus status = derive_witness_status(node_.get_state(), *self);
  if (status != backend_.get_published_view().watchdog) {
    tasks_.post_task([this, status] { handle_watchdog_status(status); });
  }
}

// NodeOutput and LeaseEngine state the constraints on this order.
void Daemon::apply_node_output() {
  const MonotonicTime now = read_monotonic_time();
  node_.set_state_disk_fault(store_ ? disk_monitor_.check_disk(*disk_, *store_, now)
                                    : kUnopenedStateFault);
  if (const auto sample = cpu_sampler_ ? cpu_sampler_->take_sample_if_due(now) : std::nullopt) {
    node_.handle_cpu_sample(*sample, now);
  }
  NodeOutput output = backend_.take_node_output(now, to_milliseconds(read_clock(CLOCK_REALTIME)));
  if (output.write) {
    submit_write(std::move(*output.write));
  }
  if (output.admission_check) {
    start_admission_check(output.admission_check);
  }
  for (TaskPointer& task : output.tasks) {
    start_background_task(std::move(task));
  }
  if (output.have_credentials_changed) {
    keys_.update_members(node_.get_state());
  }
  if (output.lease_view) {
    lease_->publish_view(output.lease_view);
  }
  lease_->set_applied_index(node_.get_state().get_revision());
  SharedEventList events = std::make_shared<const EventList>(std::move(output.events));
  event_log_.record_output(output, events);
  event_log_.flush_rows();

  for (const PeerMessage& message : output.messages) {
    transport_.send_message(message.to, message.bytes, message.maintains_stream, now);
  }
  flush_transport();
  if (runtime_) {
    if (output.watchdog_policy) {
      runtime_->send_policy(*output.watchdog_policy);
    }
    for (const InstanceCommand& command : output.instance_commands) {
      runtime_->send_command(command);
    }
    for (const storage_pb::Request& request : output.storage_requests) {
      storage_helpers_.send_request(request);
    }
    for (const ready_pb::Request& request : output.ready_requests) {
      ready_checks_.send_request(request);
    }
  }

  backend_.complete_requests(output);
  if (output.snapshot_revision.is_set()) {
    api_.publish_snapshot(output.snapshot_revision);
  }
  if (!events->empty()) {
    api_.publish_shared_events(std::move(events));
  }
  update_witness_status();
  status_log_.log_changes(backend_.get_published_view());
}

void Daemon::start_admission_check(std::shared_ptr<AdmissionCheck> check) {
  admission_worker_.post_task([this, check = std::move(check)] {
    const MonotonicTime deadline = read_monotonic_time() + kMaxAdmissionBatchTime;
    check->compute_verdicts([&] { return read_monotonic_time() < deadline; });
    tasks_.post_task([this, term = check->term] { node_.handle_completed_check(term); });
  });
}

void Daemon::start_background_task(TaskPointer task) {
  ThreadPool& worker = task_workers_.at(static_cast<std::size_t>(task->kind));
  worker.post_task([this, task = std::move(task)] {
    task->run();
    tasks_.post_task([task] { Node::handle_completed_task(*task); });
  });
}

void Daemon::submit_write(WriteBatch batch) {
  is_writing_ = true;
  const auto handle_completion = [this, mark = batch.mark, sequence = batch.sequence] {
    if (runtime_) {
      runtime_->store_last_persisted_state(mark);
    } else {
      own_mark_->write_mark(mark);
    }
    node_.handle_persisted(sequence, read_monotonic_time());
    is_writing_ = false;
  };
  disk_->submit_write(
      [this, batch = std::move(batch)]() -> Status {
        if (!store_) {
          return make_error(ErrorCode::kSystem, "{}", kUnopenedStateFault);
        }
        return store_->write_batch(batch);
      },
      handle_completion);
}

void Daemon::flush_transport() {
  PeerTransportOutput output = transport_.take_output(read_monotonic_time());
  if (!output.datagrams.empty()) {
    lease_->send_peer_datagrams(std::move(output.datagrams));
  }
  for (const std::string& diagnostic : output.diagnostics) {
    write_log(LogLevel::kDebug, diagnostic);
  }
}

}  // namespace qfence
