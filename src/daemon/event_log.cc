#include "daemon/event_log.h"

#include <fcntl.h>

#include <span>

#include "base/os/files.h"

namespace qfence {
namespace {

// Linux writes a dirty page back within 35 s by default.
constexpr Duration kRecentEventPeriod = 40s;
constexpr std::size_t kMaxRecentEventCount = 8192;
constexpr std::size_t kMaxEventCountPerStep = 1024;
constexpr Duration kEventWriteTimeout = 100ms;

Status open_event_file(const std::filesystem::path& path, FileDescriptor& file) {
  FileDescriptor opened(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!opened.is_open()) {
    return make_errno_error("open event_log " + path.string());
  }
  file = std::move(opened);
  // Ends a row that a crash left incomplete.
  char last_byte = 0;
  if (::pread(file.get(), &last_byte, 1, ::lseek(file.get(), -1, SEEK_END)) == 1 &&
      last_byte != '\n') {
    std::ignore = write_all(file.get(), "\n");
  }
  return {};
}

}  // namespace

Status EventLog::open_file(const std::filesystem::path& path) {
  path_ = path;
  return open_event_file(path, file_);
}

void EventLog::reopen_file() {
  flush_rows();
  const auto reopen = [this] {
    if (const Status status = path_.empty() ? Status() : open_event_file(path_, file_); !status) {
      write_log(LogLevel::kWarning, "event_log was not reopened",
                {{"error", status.error().message}});
    }
    return Status();
  };
  writer_.submit_write(reopen, kEventWriteTimeout);
}

void EventLog::record_output(const NodeOutput& output, const SharedEventList& events) {
  if (output.elected_term) {
    write_log(LogLevel::kInfo, "elected", {{"term", output.elected_term->get_value()}});
    add_row("host", {{"host", host_name_},
                     {"event", "elected"},
                     {"reason", fmt::format("term {}", *output.elected_term)}});
    record_events(recent_events_.size(), [this, recent_events = recent_events_] {
      std::string rows;
      for (const auto& [time, event] : recent_events) {
        rows += format_event(event, time, /*is_repeated=*/true);
      }
      return rows;
    });
  }
  const Duration time = read_clock(CLOCK_MONOTONIC);
  if (output.are_events_from_leader && !events->empty()) {
    record_events(events->size(), [this, events, time] {
      std::string rows;
      for (const ClusterEvent& event : *events) {
        rows += format_event(event, time, /*is_repeated=*/false);
      }
      return rows;
    });
  }
  const std::size_t recent_count =
      path_.empty() ? 0 : std::min(events->size(), kMaxRecentEventCount);
  for (const ClusterEvent& event : std::span(*events).last(recent_count)) {
    recent_events_.emplace_back(time, event);
    while (recent_events_.size() > kMaxRecentEventCount ||
           recent_events_.front().first < time - kRecentEventPeriod) {
      recent_events_.pop_front();
    }
  }
  for (const InstanceCommand& command : output.instance_commands) {
    if (command.goal == InstanceGoal::kRun && !command.is_repeated) {
      add_row("stage", {{"stage", "launch_requested"},
                        {"vm", command.spec->name()},
                        {"epoch", command.epoch.get_value()}});
    }
  }
}

void EventLog::record_instance_report(const InstanceReport& report, const ClusterState& state) {
  // A running instance reports again with each change of its attributes.
  if (const Vm* vm = state.find_vm(report.vm);
      vm != nullptr && report.phase == InstancePhase::kRunning &&
      std::exchange(opened_epochs_[report.vm], report.epoch) != report.epoch) {
    add_row(
        "stage",
        {{"stage", "disk_opened"}, {"vm", vm->get_name()}, {"epoch", report.epoch.get_value()}});
  } else if (report.phase == InstancePhase::kStopped) {
    opened_epochs_.erase(report.vm);
  }
}

void EventLog::record_lease_report(const LeaseReport& previous, const LeaseReport& report,
                                   const ClusterState& state) {
  const auto record_additions = [&](std::string_view stage, auto list, auto is_due) {
    for (const auto& entry : report.*list) {
      const Host* host = state.find_host(entry.host);
      if (host != nullptr && is_due(entry, report) &&
          std::ranges::none_of(previous.*list, [&](const auto& other) {
            return other.host == entry.host && other.incarnation == entry.incarnation &&
                   is_due(other, previous);
          })) {
        add_row("stage", {{"stage", stage}, {"host", host->get_name()}});
      }
    }
  };
  record_additions("revoke_proposed", &LeaseReport::revocable, [](const auto&...) { return true; });
  record_additions("fence_proposed", &LeaseReport::fenceable,
                   [](const FenceableIncarnation& entry, const LeaseReport& source) {
                     return entry.fence_time <= source.time;
                   });
}

void EventLog::flush_rows() {
  if (rows_.empty()) {
    return;
  }
  writer_.submit_write([this, rows = std::exchange(rows_, {})] { return write_rows(rows); },
                       pending_batch_count_ == 0 ? kEventWriteTimeout : 0s);
}

Status EventLog::write_rows(const std::string& rows) const {
  if (const Status status = write_all(file_.get(), rows); !status) {
    write_log(LogLevel::kWarning, "event_log rows were lost", {{"error", status.error().message}});
  }
  return {};
}

void EventLog::record_events(std::size_t event_count, std::function<std::string()> format_rows) {
  if (event_count <= kMaxEventCountPerStep) {
    rows_ += format_rows();
    return;
  }
  flush_rows();
  // The batch also ends if the writer drops it.
  const auto end_batch = [](std::atomic<int>* count) { --*count; };
  ++pending_batch_count_;
  writer_.submit_write(
      [this, format_rows = std::move(format_rows),
       batch = std::shared_ptr<std::atomic<int>>(&pending_batch_count_, end_batch)] {
        const std::string rows = format_rows();
        return rows.empty() ? Status() : write_rows(rows);
      });
}

std::string EventLog::format_event(const ClusterEvent& event, Duration time,
                                   bool is_repeated) const {
  if ((!event.vm.empty() && path_.empty()) || is_readiness_event(event)) {
    return {};
  }
  const std::string reason = describe_reason(event);
  const LogField revision{"revision", event.revision.get_value()};
  if (!event.vm.empty()) {
    const bool is_removed = event.kind == ClusterEventKind::kVmRemoved;
    return format_row("vm",
                      {revision,
                       {"vm", event.vm},
                       {"host", event.host},
                       {"state", is_removed ? "removed" : get_state_name(event.state)},
                       {"epoch", event.epoch.get_value()},
                       {"reason", reason}},
                      time);
  }
  LogFields fields{revision, {"event", get_event_name(event.kind)}, {"reason", reason}};
  if (!event.host.empty()) {
    fields.push_back({"host", event.host});
    fields.push_back({"incarnation", event.incarnation.get_value()});
  }
  if (!is_repeated) {
    write_log(LogLevel::kInfo, "committed", fields);
  }
  return format_row(event.host.empty() ? "cluster" : "host", fields, time);
}

std::string EventLog::format_row(std::string_view type, LogFields fields, Duration time) const {
  if (path_.empty()) {
    return {};
  }
  const auto time_ns = static_cast<std::uint64_t>(time.count());
  fields.insert(fields.begin(), {{"time_ns", time_ns}, {"source", host_name_}, {"type", type}});
  return format_json_object(fields) + '\n';
}

void EventLog::add_row(std::string_view type, LogFields fields) {
  rows_ += format_row(type, std::move(fields), read_clock(CLOCK_MONOTONIC));
}

}  // namespace qfence
