// `qfence host roll`. The cluster holds the roll and says what its next step waits for; this runner
// takes the steps, and runs the operator's command.

#include <nlohmann/json.hpp>
#include <thread>

#include "base/os/clock.h"
#include "base/text.h"
#include "cli/command_table.h"
#include "cli/host_command_runner.h"
#include "cli/requests.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

constexpr const char* kRollTarget = "/v1/roll";
// A blocker can also be a host that lags, or that has yet to report its datastores.
constexpr Duration kBlockerTimeout = 5s;
constexpr std::uint64_t kDefaultPhaseTimeoutSeconds = 3600;

std::vector<std::string> get_reasons(const Json& roll, const char* key) {
  return roll.at(key).at("reasons");
}

bool has_reason(const Json& roll, const char* key) { return roll.at(key).at("count") != 0; }

std::string format_first_reason(const Json& roll, const char* key) {
  const std::size_t count = roll.at(key).at("count");
  return get_reasons(roll, key).front() +
         (count > 1 ? fmt::format(", and {} more", count - 1) : "");
}

std::string format_batch(const Json& roll) {
  std::vector<std::string> names;
  for (const Json& host : roll.at("hosts")) {
    names.push_back(host.at("name"));
  }
  return fmt::format("batch {} of {} ({})", format_value(roll.at("batch_number")),
                     format_value(roll.at("batch_count")),
                     names.empty() ? "skipped" : format_names(names, 3));
}

std::vector<ServicedHost> list_unserviced_hosts(const Json& roll) {
  std::vector<ServicedHost> hosts;
  for (const Json& host : roll.at("hosts")) {
    if (!host.at("serviced")) {
      hosts.push_back({host.at("name"), host.at("rack")});
    }
  }
  return hosts;
}

class RollRunner {
 public:
  RollRunner(Invocation& invocation, std::string id)
      : invocation_(invocation), id_(std::move(id)) {}

  // Returns once the roll has finished, has stopped, or has another runner.
  Status run_roll() {
    Status status;
    while (status && !is_finished_) {
      status = wait_for_completion(invocation_, std::bind_front(&RollRunner::probe_step, this),
                                   kDefaultPhaseTimeoutSeconds)
                   .and_then([&] { return take_step(); });
    }
    if (!status) {
      return is_runner_ ? stop_roll(status.error()) : status;
    }
    const std::vector<std::string> skipped_hosts = roll_.at("skipped_hosts");
    if (!skipped_hosts.empty()) {
      return make_error(ErrorCode::kConflict, "the roll has finished, but has skipped {}: {}",
                        format_count(skipped_hosts.size(), "host"),
                        format_names(skipped_hosts, skipped_hosts.size()));
    }
    invocation_.print_result({{"revision", revision_}, {"batch_count", roll_.at("batch_count")}},
                             "the roll has finished\n");
    return {};
  }

 private:
  Status fetch_roll() {
    const Result<Json> response = invocation_.fetch_json({.target = kRollTarget});
    QFENCE_RETURN_IF_ERROR(response);
    const Json& roll = response->at("roll");
    is_runner_ = !roll.is_null() && roll.at("runner") == id_;
    if (roll.is_null()) {
      return make_error(ErrorCode::kConflict, "another request has ended the roll");
    }
    roll_ = roll;
    if (roll.at("runner").is_null()) {
      return describe_stop(format_value(roll.at("stop_reason")));
    }
    return is_runner_ ? Status()
                      : make_error(ErrorCode::kConflict, "another runner has resumed the roll");
  }

  // Complete when the next step may be taken.
  Result<Progress> probe_step(Invocation& /*invocation*/) {
    QFENCE_RETURN_IF_ERROR(fetch_roll());
    if (has_reason(roll_, "failures")) {
      return make_error(ErrorCode::kConflict, "{}", format_first_reason(roll_, "failures"));
    }
    const char* const key = has_reason(roll_, "waits")      ? "waits"
                            : has_reason(roll_, "blockers") ? "blockers"
                                                            : "unreturned";
    const MonotonicTime now = read_monotonic_time();
    const bool is_stalled = has_reason(roll_, key) && !has_reason(roll_, "waits");
    stall_time_ = is_stalled ? std::min(stall_time_, now) : MonotonicTime::max();
    const bool is_final = is_stalled && now - stall_time_ >= kBlockerTimeout;
    if (is_final && has_reason(roll_, "blockers")) {
      return make_error(ErrorCode::kConflict, "{}", format_first_reason(roll_, "blockers"));
    }
    const bool is_complete = is_final || !has_reason(roll_, key);
    return Progress{
        is_complete,
        fmt::format("{}, {}: {}", format_batch(roll_), format_value(roll_.at("phase")),
                    is_complete ? "ready for the next step" : format_first_reason(roll_, key))};
  }

  Status take_step() {
    stall_time_ = MonotonicTime::max();
    const Json& phase = roll_.at("phase");
    if (phase == "pending") {
      return send_step("drain");
    }
    if (phase != "restoring") {
      const std::vector<ServicedHost> hosts = list_unserviced_hosts(roll_);
      return phase == "servicing" && hosts.empty() ? send_step("restore") : service_hosts(hosts);
    }
    if (has_reason(roll_, "unreturned")) {
      print_notice("warning: " + format_first_reason(roll_, "unreturned"));
    }
    is_finished_ = roll_.at("batch_number") == roll_.at("batch_count");
    return send_step("finish");
  }

  // Every command runs to its end, since an interrupted upgrade is worse than a finished one.
  Status service_hosts(const std::vector<ServicedHost>& hosts) {
    QFENCE_RETURN_IF_ERROR(send_step("service"));
    roll_["phase"] = "servicing";
    print_notice(fmt::format("running the command for {}", format_count(hosts.size(), "host")));
    Status first_error;
    run_host_commands(invocation_.get_string("--command"), hosts,
                      [&](const ServicedHost& host, const Status& exit_status) {
                        const Status status = exit_status.and_then([&] {
                          return send_step("serviced", {{"hosts", Json::array({host.name})}});
                        });
                        print_notice(status ? fmt::format("host {} is serviced", host.name)
                                            : status.error().message);
                        first_error = first_error ? status : first_error;
                      });
    return first_error;
  }

  // It outlasts a loss of quorum, such as an election after the leader's reboot.
  Status send_step(const char* action, Json body = Json::object()) {
    body["action"] = action;
    body["runner"] = id_;
    const ClientRequest request{"PATCH", kRollTarget, dump_json(body), generate_idempotency_key()};
    const MonotonicTime deadline = read_monotonic_time() + 5min;
    while (true) {
      const Result<Json> response = invocation_.fetch_json(request);
      if (response) {
        revision_ = response->at("revision");
        invocation_.record_stored_change(revision_);
        return {};
      }
      if (!is_transient_error(response.error()) || read_monotonic_time() >= deadline) {
        return tl::unexpected(response.error());
      }
      std::this_thread::sleep_for(1s);
    }
  }

  Status stop_roll(const Error& error) {
    if (!send_step("stop", {{"reason", sanitize_text(error.message)}})) {
      return tl::unexpected(error);
    }
    return describe_stop(error.message);
  }

  Status describe_stop(const std::string& reason) const {
    return make_error(ErrorCode::kConflict,
                      "the roll has stopped at {}{}: {}; continue it with `qfence host roll "
                      "--resume --command CMD`, or end it with --cancel",
                      format_batch(roll_),
                      roll_.at("phase") == "servicing" ? ", which stays drained" : "", reason);
  }

  Invocation& invocation_;
  std::string id_;
  Json roll_;
  bool is_runner_ = false;
  bool is_finished_ = false;
  std::uint64_t revision_ = 0;
  MonotonicTime stall_time_ = MonotonicTime::max();  // Since when nothing has been in progress.
};

std::string format_roll_preview(const Json& preview) {
  const Json& batches = preview.at("batches");
  std::int64_t move_time_ms = 0;
  std::vector<std::string> restarted_vms;
  for (const Json& batch : batches) {
    move_time_ms += batch.at("move_time_ms").get<std::int64_t>();
    std::ranges::copy(batch.at("restarted_vms").get<std::vector<std::string>>(),
                      std::back_inserter(restarted_vms));
  }
  const auto format_verdict = [](const Json& batch) -> std::string {
    return !batch.at("refusal").is_null() ? "refused" : batch.at("checked") ? "can finish" : "-";
  };
  return format_table(
             batches,
             {{"HOSTS", [](const Json& batch) { return format_names(batch.at("hosts"), 3); }},
              {"MIGRATED", "migrated_vm_count"},
              {"RESTARTED",
               [](const Json& batch) { return std::to_string(batch.at("restarted_vms").size()); }},
              {"MOVES TAKE", "move_time_ms", format_duration},
              {"DRAIN", format_verdict}}) +
         fmt::format("The roll takes about {}, plus {} of the command.\n",
                     format_duration(move_time_ms), format_count(batches.size(), "run")) +
         (restarted_vms.empty()
              ? "Every VM migrates live.\n"
              : fmt::format("{} cannot migrate, so the drain and the return restart each: {}\n",
                            format_count(restarted_vms.size(), "VM"),
                            format_names(restarted_vms, restarted_vms.size())));
}

Status check_roll_preview(const Json& preview) {
  for (const Json& batch : preview.at("batches")) {
    if (!batch.at("refusal").is_null()) {
      return make_error(ErrorCode::kConflict, "the roll could not drain {}: {}",
                        format_names(batch.at("hosts")), format_value(batch.at("refusal")));
    }
  }
  return {};
}

// Stores the change that makes this process the runner, and runs the roll.
Status run_after_change(Invocation& invocation, const char* method, Json body) {
  const std::string id = generate_idempotency_key();
  body["runner"] = id;
  QFENCE_RETURN_IF_ERROR(
      send_change(invocation, {.method = method, .target = kRollTarget, .body = dump_json(body)}));
  return RollRunner(invocation, id).run_roll();
}

Status start_roll(Invocation& invocation) {
  const std::string unit = invocation.get_string("--by");
  if (unit != "host" && unit != "rack") {
    return make_error(ErrorCode::kInvalidArgument, "--by must be host or rack");
  }
  const Result<std::uint64_t> max_host_count = invocation.get_integer("--max-hosts", 0);
  QFENCE_RETURN_IF_ERROR(max_host_count);
  Json body{{"by", unit},
            {"selectors", invocation.get_list("NAME")},
            {"max_hosts", *max_host_count},
            {"reboot", invocation.has_argument("--reboot")}};
  Json trial = body;
  trial["runner"] = "dry run";
  QFENCE_RETURN_IF_ERROR(
      invocation.fetch_json({.method = "POST",
                             .target = append_query(kRollTarget, "dry_run", "true"),
                             .body = dump_json(trial),
                             .is_read_only = true}));
  const Result<Json> preview = invocation.fetch_json({.method = "POST",
                                                      .target = "/v1/roll/preview",
                                                      .body = dump_json(body),
                                                      .is_read_only = true});
  QFENCE_RETURN_IF_ERROR(preview);
  const Status status = check_roll_preview(*preview);
  if (invocation.has_argument("--dry-run")) {
    invocation.print_result(*preview, format_roll_preview(*preview));
    if (!status) {
      print_notice("qfence: " + status.error().message);
      invocation.record_negative_result();
    }
    return {};
  }
  return status.and_then([&] { return run_after_change(invocation, "POST", std::move(body)); });
}

std::string format_roll(const Json& response) {
  const Json& roll = response.at("roll");
  if (roll.is_null()) {
    return "No roll is in progress.\n";
  }
  std::string text = fmt::format("{}, {}\n", format_batch(roll), format_value(roll.at("phase")));
  for (const char* key : {"stop_reason", "skipped_hosts"}) {
    text += roll.at(key).empty() ? "" : fmt::format("{}: {}\n", key, format_value(roll.at(key)));
  }
  for (const char* key : {"failures", "blockers", "waits", "unreturned"}) {
    text +=
        has_reason(roll, key) ? fmt::format("{}: {}\n", key, format_first_reason(roll, key)) : "";
  }
  return text;
}

Status cancel_roll(Invocation& invocation) {
  return execute_change(invocation, {.method = "PATCH",
                                     .target = kRollTarget,
                                     .body = R"({"action":"cancel"})",
                                     .description = "cancel the roll"});
}

// Refuses each option that `mode` would ignore.
Status check_roll_options(const Invocation& invocation, const std::string& mode,
                          const std::vector<std::string>& permitted_options) {
  for (const char* option : {"--by", "--resume", "--cancel", "--status", "NAME", "--max-hosts",
                             "--reboot", "--command", "--skip", "--dry-run"}) {
    if (invocation.has_argument(option) && option != mode &&
        std::ranges::count(permitted_options, option) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "{} cannot be combined with {}", option, mode);
    }
  }
  if (std::ranges::count(permitted_options, "--command") != 0 &&
      !invocation.has_argument("--dry-run") && invocation.get_string("--command").empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} needs --command", mode);
  }
  return {};
}

Status roll_hosts(Invocation& invocation) {
  if (invocation.has_argument("--status")) {
    QFENCE_RETURN_IF_ERROR(check_roll_options(invocation, "--status", {}));
    return print_resource(invocation, kRollTarget, format_roll);
  }
  if (invocation.has_argument("--cancel")) {
    QFENCE_RETURN_IF_ERROR(check_roll_options(invocation, "--cancel", {"--dry-run"}));
    return cancel_roll(invocation);
  }
  if (invocation.has_argument("--resume")) {
    QFENCE_RETURN_IF_ERROR(check_roll_options(invocation, "--resume", {"--command", "--skip"}));
    return run_after_change(invocation, "PATCH",
                            {{"action", "resume"}, {"hosts", invocation.get_list("--skip")}});
  }
  if (!invocation.has_argument("--by")) {
    return make_error(ErrorCode::kInvalidArgument, "specify --by, --resume, --cancel or --status");
  }
  QFENCE_RETURN_IF_ERROR(check_roll_options(
      invocation, "--by", {"NAME", "--max-hosts", "--reboot", "--command", "--dry-run"}));
  return start_roll(invocation);
}

}  // namespace

std::vector<Command> get_roll_commands() {
  return {
      {"host",
       "roll",
       "Drain hosts batch by batch, run a command for each, and bring their VMs back",
       {{"NAME", Arity::kZeroOrMore, "Hosts or racks; default all"},
        {"--by", Arity::kOptional, "What one batch is: host or rack"},
        {"--command", Arity::kOptional,
         "Shell command, run here for each host, whose name is $1 and $QFENCE_HOST"},
        {"--reboot", Arity::kFlag, "The command reboots the host: wait until it has joined again"},
        {"--max-hosts", Arity::kOptional, "Split a rack into batches of at most this many hosts"},
        {"--dry-run", Arity::kFlag,
         "Show the batches, the duration and the VMs that would restart"},
        {"--resume", Arity::kFlag, "Continue the unfinished roll, and accept the failures so far"},
        {"--skip", Arity::kZeroOrMore, "With --resume: leave these hosts or racks as they are"},
        {"--cancel", Arity::kFlag, "End the unfinished roll"},
        {"--status", Arity::kFlag, "Show the unfinished roll"},
        {"--wait-timeout-s", Arity::kOptional,
         fmt::format("Timeout of each drain, reboot and return; default {}",
                     kDefaultPhaseTimeoutSeconds)}},
       roll_hosts}};
}

}  // namespace qfence::cli
