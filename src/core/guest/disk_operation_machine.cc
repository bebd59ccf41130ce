#include "core/guest/disk_operation_machine.h"

#include <utility>

namespace qfence {

void DiskOperationMachine::handle_connect() {
  session_.handle_connect();
  status_.has_new_client = status_.phase != Phase::kIdle;
}

void DiskOperationMachine::handle_disconnect() {
  session_.handle_disconnect();
  if (status_.phase == Phase::kClaiming) {
    finish_operation();
  }
}

void DiskOperationMachine::handle_qemu_line(std::string text) {
  if (const std::optional<QmpValue> event = session_.handle_qemu_line(text)) {
    handle_event(*event, std::move(text));
  }
  status_.has_connected = session_.is_ready();
}

void DiskOperationMachine::handle_claim(std::uint64_t sequence, const Status& result) {
  if (sequence != status_.sequence || status_.phase != Phase::kClaiming) {
    return;
  }
  if (!result) {
    refuse_operation(result.error().message);
    return;
  }
  status_.phase = Phase::kPausing;
  next_step_ = status_.is_switching() ? &DiskOperationMachine::pause_guest
                                      : &DiskOperationMachine::execute_operation;
}

void DiskOperationMachine::handle_commit(std::uint64_t sequence) {
  if (sequence == status_.sequence && status_.phase == Phase::kCommitting) {
    next_step_ = status_.is_switching() ? &DiskOperationMachine::finish_operation
                                        : &DiskOperationMachine::execute_operation;
  }
}

void DiskOperationMachine::reveal_switch(std::uint64_t sequence) {
  if (sequence == status_.sequence && status_.phase == Phase::kCommitting) {
    session_.release_output();
  }
}

void DiskOperationMachine::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  is_launching_ = false;
}

bool DiskOperationMachine::lock_disks(std::uint64_t sequence) {
  are_disks_locked_ = sequence == status_.sequence && status_.phase == Phase::kIdle;
  return are_disks_locked_;
}

MonotonicTime DiskOperationMachine::advance(MonotonicTime now) {
  if (is_frozen_) {
    deadline_.reset();
    return MonotonicTime::max();
  }
  if (deadline_ && now >= *deadline_) {
    handle_claim(status_.sequence,
                 make_error(ErrorCode::kUnknownOutcome,
                            "the cluster has not stored the change of the VM's disks within {} s",
                            kDiskRequestTimeout / 1s));
  }
  finalize_pulls();
  do {
    if (next_step_ != nullptr) {
      deadline_.reset();
      (this->*std::exchange(next_step_, nullptr))();
    }
  } while (dispatch_command());
  if (status_.phase == Phase::kClaiming) {
    deadline_ = deadline_.value_or(now + kDiskRequestTimeout);
  }
  return deadline_.value_or(MonotonicTime::max());
}

// Returns whether it has taken a command.
bool DiskOperationMachine::dispatch_command() {
  const ClientCommand* command = session_.peek_command();
  // The answer to query-status depends on whether `stop` has paused a running guest.
  if (command == nullptr || is_stopping_) {
    return false;
  }
  if (is_launching_ && cpu_filter_ && cpu_filter_->handle_command()) {
    return true;
  }
  DiskOperation operation =
      is_enabled_ ? classify_command(command->message, status_.graph) : DiskOperation();
  const Kind kind = operation.kind;
  // The unplug of a disk that the cluster has refused is the way to continue its guest.
  const bool can_overlap =
      kind == Kind::kNone || (kind == Kind::kClose && status_.operation.plugged_index != 0);
  if (!can_overlap && status_.phase != Phase::kIdle) {
    return false;
  }
  if (can_overlap || kind == Kind::kResume) {
    pass_command(session_.take_command());
  } else if (kind == Kind::kRefused) {
    session_.refuse_command(session_.take_command(),
                            "the cluster cannot follow this command; use libvirt's own operation");
  } else if (are_disks_locked_ && kind != Kind::kClose) {
    session_.refuse_command(session_.take_command(), "the VM is migrating");
  } else {
    begin_operation(std::move(operation));
  }
  return true;
}

void DiskOperationMachine::pass_command(const ClientCommand& command) {
  const std::string name = get_text(command.message, "execute");
  if (name == "query-status" && hidden_stop_event_) {
    session_.answer_command(command, {{"return", {{"status", "running"}, {"running", true}}}});
    return;
  }
  if (name == "stop" && status_.is_switching()) {
    keep_guest_paused();
  }
  if (name == "block-stream" && is_enabled_ &&
      get_member(get_member(command.message, "arguments"), "auto-finalize") == true) {
    start_pull(command);
    return;
  }
  if (!name.starts_with("blockdev-") && name != "transaction") {
    session_.forward_command(command);
    return;
  }
  session_.forward_command(command, [this, message = command.message](const QmpValue& reply) {
    if (reply.contains("return")) {
      record_success(message);
    }
  });
}

// QEMU 7.2 removes the backing file from an image's header before it has flushed the tables of the
// pulled clusters, so a crash would lose them. The job therefore waits for a flush.
void DiskOperationMachine::start_pull(ClientCommand command) {
  QmpValue& arguments = command.message["arguments"];
  arguments["auto-finalize"] = false;
  command.line.text = format_message(command.message);
  const std::string id = get_text(arguments, "job-id");
  const bool is_new = status_.pull_jobs.emplace(id, get_text(arguments, "device")).second;
  session_.forward_command(command, [this, id, is_new](const QmpValue& reply) {
    if (is_new && !reply.contains("return")) {
      status_.pull_jobs.erase(id);
    }
  });
}

void DiskOperationMachine::finalize_pulls() {
  for (const std::string& id : std::exchange(pending_pulls_, {})) {
    if (const auto job = status_.pull_jobs.find(id); job != status_.pull_jobs.end()) {
      session_.execute_command("human-monitor-command",
                               {{"command-line", fmt::format("qemu-io {} flush", job->second)}},
                               {});
      session_.execute_command("job-finalize", {{"id", id}}, {});
    }
  }
}

void DiskOperationMachine::record_success(const QmpValue& command) {
  const std::string name = get_text(command, "execute");
  const QmpValue& arguments = get_member(command, "arguments");
  if (name == "blockdev-add") {
    status_.graph.add_node(arguments);
  } else if (name == "blockdev-del") {
    if (status_.graph.find_image_index(get_member(arguments, "node-name")) ==
        status_.operation.plugged_index) {
      status_.operation.plugged_index = 0;
    }
    status_.graph.remove_node(get_text(arguments, "node-name"));
  } else if (name == "block-commit") {
    status_.graph.add_job(get_text(arguments, "job-id"), get_text(arguments, "base-node"));
  } else if (name == "transaction") {
    ++status_.transaction_count;
  }
}

// A switch without a new image claims nothing, but so learns that the cluster answers before it
// pauses the guest.
void DiskOperationMachine::begin_operation(DiskOperation operation) {
  command_ = session_.take_command();
  ++status_.sequence;
  status_.operation = std::move(operation);
  status_.phase = Phase::kClaiming;
  if (status_.operation.kind == Kind::kClose) {
    query_chains();
  }
}

void DiskOperationMachine::pause_guest() {
  is_stopping_ = true;
  session_.execute_command("stop", {}, [this](const QmpValue&) { is_stopping_ = false; });
  session_.execute_command("query-status", {}, [this](const QmpValue& reply) {
    const std::string state = get_text(get_member(reply, "return"), "status");
    // A timer can wake a suspended guest, which older versions of QEMU do not stop.
    if (state.empty() || state == "running" || state == "suspended") {
      refuse_operation("the guest cannot be paused in the state '" + state + "'");
      return;
    }
    if (state != "paused") {
      keep_guest_paused();  // An I/O error, its watchdog or a panic has stopped it first.
    }
    next_step_ = &DiskOperationMachine::execute_operation;
  });
}

void DiskOperationMachine::execute_operation() {
  if (!session_.is_current(command_)) {
    finish_operation();
    return;
  }
  status_.phase = Phase::kExecuting;
  has_reply_ = false;
  is_job_running_ = !status_.operation.job_id.empty();
  if (status_.is_switching()) {
    session_.defer_output();
  }
  session_.forward_command(command_, [this](const QmpValue& reply) {
    has_reply_ = true;
    if (reply.contains("return")) {
      record_success(command_.message);
    } else {
      is_job_running_ = false;
      status_.operation.plugged_index = 0;
    }
    if (!status_.is_switching()) {
      finish_operation();
    } else if (!is_job_running_) {
      query_chains();
    }
  });
}

void DiskOperationMachine::query_chains() {
  status_.phase = Phase::kExecuting;
  session_.execute_command("query-blockstats", {}, [this](const QmpValue& reply) {
    status_.phase = Phase::kCommitting;
    if (!status_.graph.set_chains(get_member(reply, "return")) && !status_.is_switching()) {
      handle_commit(status_.sequence);
    }
  });
}

void DiskOperationMachine::finish_operation() {
  resume_guest();
  session_.release_output();
  command_ = {};
  deadline_.reset();
  status_.phase = Phase::kIdle;
  status_.operation = {};
  status_.has_new_client = false;
}

void DiskOperationMachine::refuse_operation(const std::string& reason) {
  session_.refuse_command(command_, reason);
  finish_operation();
}

void DiskOperationMachine::handle_event(const QmpValue& event, std::string text) {
  const std::string name = get_text(event, "event");
  const QmpValue& data = get_member(event, "data");
  if (name == "STOP" && std::exchange(is_stopping_, false)) {
    hidden_stop_event_ = std::move(text);
  } else if (name != "RESUME" || !std::exchange(is_resuming_, false)) {
    session_.send_to_client(std::move(text));
  }
  if (name == "BLOCK_IO_ERROR") {
    ++status_.io_error_count;
    if (get_text(data, "action") == "stop") {
      keep_guest_paused();
    }
  }
  if (name == "MIGRATION") {
    const std::string state = get_text(data, "status");
    status_.is_saving_memory = state != "completed" && state != "failed" && state != "cancelled";
  }
  const std::string job_status = name == "JOB_STATUS_CHANGE" ? get_text(data, "status") : "";
  if (name == "BLOCK_JOB_PENDING") {
    pending_pulls_.push_back(get_text(data, "id"));
  }
  if (job_status == "concluded") {
    status_.pull_jobs.erase(get_text(data, "id"));
  }
  if (job_status == "null") {
    status_.graph.remove_job(get_text(data, "id"));
  }
  // QEMU reports BLOCK_JOB_PENDING only for a job that awaits job-finalize, the actual switch.
  if ((job_status == "concluded" || job_status == "null" || name == "BLOCK_JOB_PENDING") &&
      get_text(data, "id") == status_.operation.job_id && std::exchange(is_job_running_, false) &&
      has_reply_) {
    query_chains();
  }
}

void DiskOperationMachine::resume_guest() {
  if (!hidden_stop_event_) {
    return;
  }
  is_resuming_ = true;
  session_.execute_command(
      "cont", {}, [this, event = *std::exchange(hidden_stop_event_, {})](const QmpValue& reply) {
        is_resuming_ = false;
        if (!reply.contains("return")) {
          session_.send_to_client(event);
        }
      });
}

// The pause then belongs to the client, which alone ends it.
void DiskOperationMachine::keep_guest_paused() {
  is_stopping_ = false;
  if (hidden_stop_event_) {
    session_.send_to_client(*std::exchange(hidden_stop_event_, {}));
  }
}

}  // namespace qfence
