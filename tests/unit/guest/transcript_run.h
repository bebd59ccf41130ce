#pragma once

// Replays a transcript of record_transcript.py through a DiskOperationMachine and a DeviceReporter.
// libvirtd sends the recorded commands, QEMU gives the recorded answers, and a seeded scheduler
// interleaves them with the supervisor and the cluster.

#include <deque>
#include <random>
#include <set>

#include "core/guest/device_reporter.h"

namespace qfence {

// The steps of one virsh command. The first has the whole state, and no command.
struct Transcript {
  std::string operation;
  std::vector<QmpValue> steps;
};

std::vector<Transcript> read_transcripts(const std::string& file_name);

enum class Fault {
  kNone,
  kLibvirtdCrash,
  kLeaderChange,  // The cluster loses what it has not committed, and answers nothing for 3 s.
  kQuorumLoss,    // The same for longer than kDiskRequestTimeout.
  kFreeze,        // With a loss of the quorum.
  kOperatorPause,
};

// Each step checks what a failure of the host, the supervisor or the machine would then leave.
class TranscriptRun {
 public:
  TranscriptRun(const Transcript& transcript, unsigned int seed);

  // Runs until nothing can happen. Returns false if that was before fault_step.
  bool run_with_fault(Fault fault, int fault_step);
  // Makes the supervisor acknowledge each switch before the cluster has.
  void skip_commits() { skips_commits_ = true; }

  const std::set<std::string>& get_violations() const { return violations_; }
  bool has_completed() const { return next_step_ == transcript_.steps.size(); }

 private:
  bool take_step();
  bool send_libvirt_command();
  bool receive_libvirt_line();
  bool execute_qemu_command();
  bool deliver_qemu_line();
  bool run_supervisor();
  bool deliver_supervisor_input();
  bool commit_request();
  void advance_machine();
  void answer_recorded_command(const QmpValue& step);
  void emit_event(const std::string& name);
  void inject_fault(Fault fault);
  void connect_libvirtd();
  void check_step();
  void check_end(Fault fault);
  void expect_condition(bool condition, const std::string& violation);

  const Transcript& transcript_;
  std::mt19937 random_;
  MonotonicTime now_;
  MonotonicTime wakeup_time_ = MonotonicTime::max();
  std::set<std::string> violations_;
  DiskOperationMachine machine_;
  // libvirtd.
  std::size_t next_step_ = 1;
  std::deque<std::string> extra_commands_;  // They precede the next step.
  bool is_libvirt_waiting_ = false;
  bool has_libvirt_given_up_ = false;
  bool has_libvirt_paused_ = false;  // It has received a STOP event and no later RESUME.
  bool has_operator_paused_ = false;
  std::string live_xml_;
  std::deque<QmpLine> libvirt_input_;
  // QEMU.
  std::deque<QmpLine> qemu_input_;
  std::deque<QmpValue> qemu_output_;
  bool is_running_ = true;
  bool is_drained_ = false;
  QmpValue statistics_;
  std::set<std::string> top_images_;
  std::set<std::string> executed_top_images_;  // Those with which the guest has last executed.
  // The supervisor.
  DeviceReporter reporter_;
  bool skips_commits_ = false;
  bool has_exited_ = false;
  bool is_frozen_ = false;
  std::uint64_t claim_sequence_ = 0;
  std::pair<std::uint64_t, CommitVerdict> posted_verdict_;
  std::deque<std::function<void()>> machine_inputs_;
  // The cluster.
  MonotonicTime outage_end_;
  std::optional<std::vector<BlockImage>> claim_;
  std::set<std::string> claimed_images_;
  std::string committed_xml_;
  std::set<std::string> committed_top_images_;
  std::uint64_t stored_sequence_ = 0;
};

}  // namespace qfence
