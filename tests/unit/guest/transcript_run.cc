#include "unit/guest/transcript_run.h"

#include <algorithm>
#include <fstream>

#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {
namespace {

std::set<std::string> list_images(const std::string& xml, bool includes_backing) {
  std::set<std::string> images;
  for (const WritableDisk& image : list_disk_images(xml, "db", false)) {
    if (image.is_top_image() || (includes_backing && image.role == ImageRole::kBacking)) {
      images.insert(image.identity);
    }
  }
  return images;
}

}  // namespace

std::vector<Transcript> read_transcripts(const std::string& file_name) {
  std::ifstream file(QFENCE_TRANSCRIPT_DIRECTORY "/" + file_name);
  std::vector<Transcript> transcripts;
  std::vector<QmpValue> steps;
  QmpValue state;
  for (std::string line; std::getline(file, line);) {
    QmpValue step = QmpValue::parse(line);
    for (const char* key : {"domain", "statistics", "tops"}) {
      step[key] = state[key] = step.value(key, state[key]);
    }
    steps.push_back(step);
    if (step.contains("operation")) {
      transcripts.push_back({step["operation"], std::exchange(steps, {state})});
    }
  }
  return transcripts;
}

TranscriptRun::TranscriptRun(const Transcript& transcript, unsigned int seed)
    : transcript_(transcript),
      random_(seed),
      live_xml_(transcript.steps.front()["domain"]),
      statistics_(transcript.steps.front()["statistics"]),
      top_images_(transcript.steps.front()["tops"].get<std::set<std::string>>()),
      executed_top_images_(top_images_),
      reporter_(extract_devices(live_xml_), Epoch(1)),
      committed_xml_(reporter_.get_committed_xml()),
      committed_top_images_(list_images(committed_xml_, false)) {
  machine_.set_enabled(true);
  connect_libvirtd();
  qemu_output_.push_back({{"QMP", QmpValue::object()}});
}

bool TranscriptRun::run_with_fault(Fault fault, int fault_step) {
  int step = 0;
  do {
    if (step++ == fault_step) {
      inject_fault(fault);
    }
    check_step();
  } while (!has_exited_ && take_step());
  check_end(step > fault_step ? fault : Fault::kNone);
  return step > fault_step;
}

bool TranscriptRun::take_step() {
  std::array actions{&TranscriptRun::send_libvirt_command, &TranscriptRun::receive_libvirt_line,
                     &TranscriptRun::execute_qemu_command, &TranscriptRun::deliver_qemu_line,
                     &TranscriptRun::run_supervisor,       &TranscriptRun::deliver_supervisor_input,
                     &TranscriptRun::commit_request};
  std::ranges::shuffle(actions, random_);
  if (std::ranges::none_of(actions, [this](auto action) { return (this->*action)(); })) {
    now_ = std::min(wakeup_time_, outage_end_ > now_ ? outage_end_ : MonotonicTime::max());
    if (now_ == MonotonicTime::max()) {
      return false;
    }
    if (now_ >= outage_end_ && std::exchange(is_frozen_, false)) {
      machine_.set_frozen(is_drained_ = false);
      if (has_libvirt_paused_) {
        extra_commands_.emplace_back("cont");
      }
    }
  }
  advance_machine();
  return true;
}

void TranscriptRun::advance_machine() {
  wakeup_time_ = machine_.advance(now_);
  const QmpOutput output = machine_.take_output();
  std::ranges::copy(output.to_qemu, std::back_inserter(qemu_input_));
  std::ranges::copy(output.to_client, std::back_inserter(libvirt_input_));
}

void TranscriptRun::connect_libvirtd() {
  machine_.handle_connect();
  is_libvirt_waiting_ = false;
  libvirt_input_.clear();
  extra_commands_ = {"qmp_capabilities", "query-status"};
}

// libvirtd waits for the reply and the events of each step.
bool TranscriptRun::send_libvirt_command() {
  if (is_libvirt_waiting_ || !libvirt_input_.empty() || !qemu_output_.empty()) {
    return false;
  }
  // A resume waits for the job of the operation.
  const bool has_job = !has_libvirt_given_up_ && !has_completed();
  if (!extra_commands_.empty() && !(has_job && extra_commands_.front() == "cont")) {
    machine_.handle_client_line({format_message({{"execute", extra_commands_.front()}})});
    extra_commands_.pop_front();
    return is_libvirt_waiting_ = true;
  }
  if (!has_job) {
    return false;
  }
  const QmpValue& step = transcript_.steps[next_step_++];
  live_xml_ = step["domain"];
  if (step.contains("command") && !(has_operator_paused_ && step["command"]["execute"] == "cont")) {
    machine_.handle_client_line({format_message(step["command"])});
    is_libvirt_waiting_ = true;
  }
  return true;
}

bool TranscriptRun::receive_libvirt_line() {
  if (libvirt_input_.empty()) {
    return false;
  }
  const QmpValue message = QmpValue::parse(libvirt_input_.front().text);
  libvirt_input_.pop_front();
  is_libvirt_waiting_ &= !message.contains("return") && !message.contains("error");
  if (message.contains("error") && !std::exchange(has_libvirt_given_up_, true) &&
      has_libvirt_paused_ && !has_operator_paused_) {
    extra_commands_.emplace_back("cont");
  }
  if (const std::string event = get_text(message, "event"); event == "STOP" || event == "RESUME") {
    has_libvirt_paused_ = event == "STOP";
  } else if (const QmpValue& running = get_member(get_member(message, "return"), "running");
             running.is_boolean()) {
    has_libvirt_paused_ = running == false;
    if (has_libvirt_paused_ && !has_operator_paused_) {
      extra_commands_.emplace_back("cont");  // It ends an interrupted snapshot, or a freeze.
    }
  }
  return true;
}

void TranscriptRun::emit_event(const std::string& name) {
  if (std::exchange(is_running_, name == "RESUME") != is_running_) {
    qemu_output_.push_back({{"event", name}});
  }
}

bool TranscriptRun::execute_qemu_command() {
  if (qemu_input_.empty()) {
    return false;
  }
  const QmpValue command = QmpValue::parse(qemu_input_.front().text);
  qemu_input_.pop_front();
  const std::string name = command["execute"];
  expect_condition(!is_drained_ || name.starts_with("query-"), "a frozen QEMU received " + name);
  QmpValue value = QmpValue::object();
  if (name == "stop" || name == "cont") {
    emit_event(name == "stop" ? "STOP" : "RESUME");
    is_drained_ |= get_member(command, "arguments").contains("freeze");
  } else if (name == "query-status") {
    value = {{"status", is_running_ ? "running" : "paused"}, {"running", is_running_}};
  } else if (name == "query-blockstats") {
    value = statistics_;
  } else if (command.contains("id")) {
    answer_recorded_command(*std::ranges::find_if(transcript_.steps, [&](const QmpValue& step) {
      return get_member(get_member(step, "command"), "id") == command["id"];
    }));
    return true;
  }
  qemu_output_.push_back({{"return", value}});
  return true;
}

void TranscriptRun::answer_recorded_command(const QmpValue& step) {
  for (const QmpValue& line : step["output"]) {
    if (get_text(line, "event") == "STOP") {
      emit_event("STOP");
    } else {
      qemu_output_.push_back(line);
    }
  }
  // QEMU clears the dirty flag of a former top image when it closes it.
  for (const std::string image : step["written"]) {
    expect_condition(claimed_images_.contains(image) || executed_top_images_.contains(image) ||
                         top_images_.contains(image) ||
                         step["command"]["execute"] == "blockdev-del",
                     "QEMU wrote an unclaimed image");
  }
  // libvirt or its user may delete a closed image. An unplug removes its disk only afterwards.
  if (step["command"]["execute"] == "blockdev-del" && transcript_.operation.starts_with("block")) {
    expect_condition(
        list_images(committed_xml_, true) == list_images(transcript_.steps.back()["domain"], true),
        "the definition needs an image that QEMU has closed");
  }
  statistics_ = step["statistics"];
  top_images_ = step["tops"].get<std::set<std::string>>();
}

bool TranscriptRun::deliver_qemu_line() {
  if (qemu_output_.empty()) {
    return false;
  }
  machine_.handle_qemu_line(format_message(qemu_output_.front()));
  qemu_output_.pop_front();
  return true;
}

bool TranscriptRun::run_supervisor() {
  const DiskOperationStatus& status = machine_.get_status();
  bool has_acted = reporter_.observe_domain(live_xml_, status).has_value();
  has_acted |= reporter_.handle_acknowledgement(skips_commits_ ? reporter_.get_sequence()
                                                               : stored_sequence_);
  if (status.phase == DiskOperationStatus::Phase::kClaiming &&
      std::exchange(claim_sequence_, status.sequence) != status.sequence) {
    claim_ =
        status.graph
            .list_images(status.operation.written_nodes, status.operation.read_nodes, live_xml_)
            .value();
    has_acted = true;
  }
  const std::pair verdict(status.sequence, reporter_.get_verdict());
  if (std::exchange(posted_verdict_, verdict) == verdict) {
    return has_acted;
  }
  has_exited_ = verdict.second == CommitVerdict::kForgotten;
  machine_inputs_.emplace_back([this, verdict] {
    if (verdict.second == CommitVerdict::kCommitted) {
      machine_.handle_commit(verdict.first);
    } else if (verdict.second == CommitVerdict::kReveal) {
      machine_.reveal_switch(verdict.first);
    }
  });
  return true;
}

bool TranscriptRun::deliver_supervisor_input() {
  if (machine_inputs_.empty()) {
    return false;
  }
  machine_inputs_.front()();
  machine_inputs_.pop_front();
  return true;
}

bool TranscriptRun::commit_request() {
  if (now_ < outage_end_) {
    return false;
  }
  if (claim_) {
    for (const BlockImage& image : *claim_) {
      if (image.is_written) {
        claimed_images_.insert(image.get_identity());
      }
    }
    claim_.reset();
    machine_inputs_.emplace_back(
        [this, sequence = claim_sequence_] { machine_.handle_claim(sequence, {}); });
    return true;
  }
  if (std::exchange(stored_sequence_, reporter_.get_sequence()) == stored_sequence_) {
    return false;
  }
  committed_xml_ = follow_devices(committed_xml_, committed_xml_, reporter_.get_devices());
  committed_top_images_ = list_images(committed_xml_, false);
  expect_condition(has_libvirt_given_up_ ||
                       transcript_.operation.find("snapshot-") == std::string::npos ||
                       committed_top_images_ == list_images(live_xml_, false),
                   "libvirtd could still delete the committed overlay");
  expect_condition(
      remove_unready_mirrors(committed_xml_, Epoch(2)).find("<mirror") == std::string::npos,
      "a start would need an operator");
  return true;
}

void TranscriptRun::inject_fault(Fault fault) {
  if (fault == Fault::kLibvirtdCrash) {
    machine_.handle_disconnect();
    has_libvirt_given_up_ = true;
    connect_libvirtd();
  } else if (fault == Fault::kOperatorPause) {
    has_operator_paused_ = true;
    extra_commands_.emplace_back("stop");
  } else if (fault != Fault::kNone) {
    outage_end_ = now_ + (fault == Fault::kLeaderChange ? 3s : 5 * kDiskRequestTimeout);
  }
  if (fault == Fault::kFreeze && machine_.get_status().has_connected) {
    machine_.set_frozen(is_frozen_ = true);
    machine_.execute_command("stop", {{"freeze", true}}, {});
  }
  advance_machine();
}

// An unplug removes an image from both sets, but not at the same time.
void TranscriptRun::check_step() {
  if (is_running_) {
    executed_top_images_ = top_images_;
    expect_condition(std::ranges::includes(committed_top_images_, top_images_),
                     "the guest executes on an uncommitted image");
  }
  expect_condition(std::ranges::includes(committed_top_images_, executed_top_images_) ||
                       std::ranges::includes(committed_top_images_, top_images_),
                   "a restart would lose writes");
}

void TranscriptRun::check_end(Fault fault) {
  if (has_exited_) {
    expect_condition(transcript_.operation.starts_with("attach-disk"), "the guest was restarted");
    return;
  }
  expect_condition(machine_.get_status().phase == DiskOperationStatus::Phase::kIdle,
                   "the operation never ends");
  expect_condition(!is_libvirt_waiting_, "libvirtd never gets its reply");
  expect_condition(has_libvirt_paused_ != is_running_, "libvirtd has the wrong run state");
  expect_condition(is_running_ == (fault != Fault::kOperatorPause),
                   is_running_ ? "the operator's pause was undone" : "the guest stays paused");
  if (!has_libvirt_given_up_) {
    expect_condition(list_images(committed_xml_, true) == list_images(live_xml_, true),
                     "the definition has other images than libvirt");
  }
}

void TranscriptRun::expect_condition(bool condition, const std::string& violation) {
  if (!condition) {
    violations_.insert(violation);
  }
}

}  // namespace qfence
