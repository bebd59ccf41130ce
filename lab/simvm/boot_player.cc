#include "simvm/boot_player.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <thread>
#include <tuple>

#include "base/os/clock.h"
#include "simvm/control_channel.h"

namespace qfence::simvm {
namespace {

constexpr std::uint32_t kSectorBytes = 512;
constexpr std::uint8_t kReadType = 0;
constexpr std::uint8_t kFirstWriteType = 0x81;
constexpr Duration kReconnectInterval = 100ms;

FileDescriptor open_event() { return FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)); }

void clear_event(const FileDescriptor& event) {
  eventfd_t count = 0;
  ::eventfd_read(event.get(), &count);
}

std::uint32_t get_length(const BootRequest& request) {
  return std::max<std::uint32_t>(1, request.sector_count) * kSectorBytes;
}

}  // namespace

BootTrace read_boot_load(const std::string& disk) {
  const char* directory = std::getenv("QFENCE_BOOT_LOAD_DIRECTORY");
  const FileDescriptor file(
      directory != nullptr ? ::open((directory + ("/" + disk)).c_str(), O_RDONLY | O_CLOEXEC) : -1);
  const off_t byte_count = file.is_open() ? ::lseek(file.get(), 0, SEEK_END) : 0;
  BootTrace trace{std::vector<BootRequest>(byte_count / sizeof(BootRequest))};
  if (!trace.requests.empty()) {
    std::ignore =
        ::pread(file.get(), trace.requests.data(), trace.requests.size() * sizeof(BootRequest), 0);
    trace.stride = std::max<int>(1, trace.requests.back().sector_count);
    trace.requests.pop_back();
  }
  return trace;
}

BootPlayer::BootPlayer(const Options& options, BootTrace trace, const BootOrder& order)
    : server_(options.server),
      requests_(std::move(trace.requests)),
      stride_(trace.stride),
      order_(order),
      order_event_(open_event()),
      progress_event_(open_event()),
      start_time_(read_monotonic_time()) {
  nbd::ExportName name = options.export_name;
  name.is_read_only = true;
  export_name_ = nbd::format_export_name(name);
  std::thread([this] { run_to_end(); }).detach();
}

void BootPlayer::set_order(const BootOrder& order) {
  const std::scoped_lock lock(order_mutex_);
  order_ = order;
  ::eventfd_write(order_event_.get(), 1);
}

BootPlayer::Progress BootPlayer::take_progress() {
  clear_event(progress_event_);
  return progress_;
}

void BootPlayer::set_progress(Progress progress) {
  progress_ = progress;
  ::eventfd_write(progress_event_.get(), 1);
}

void BootPlayer::run_to_end() {
  while (progress_ != Progress::kFinished || !sample_.is_last) {
    const MonotonicTime now = read_monotonic_time();
    const MonotonicTime sample_time = report_sample_if_due(now);
    const MonotonicTime wakeup_time = std::min(sample_time, send_due_requests(now));
    std::array inputs{
        pollfd{.fd = order_event_.get(), .events = POLLIN},
        pollfd{.fd = send_times_.empty() ? -1 : client_.get_descriptor(), .events = POLLIN}};
    wait_for_descriptors(inputs, wakeup_time);
    if (inputs[0].revents != 0) {
      clear_event(order_event_);
    }
    if (inputs[1].revents != 0) {
      receive_reply();
    }
  }
}

MonotonicTime BootPlayer::report_sample_if_due(MonotonicTime now) {
  const BootOrder order = [&] {
    const std::scoped_lock lock(order_mutex_);
    return order_;
  }();
  if (!sample_.is_last && (order.get_next_sample_time(sample_, start_time_, now) <= now)) {
    sample_.age = now - start_time_;
    sample_.request_count =
        std::max(sample_.request_count,
                 static_cast<std::int64_t>(completed_count_) * stride_ + throttle_tick_count_);
    sample_.is_throttled = now < order.throttle_end;
    sample_.is_last = order.sample_interval == 0s;
    print_event(std::string("set ") + kBootSampleAttribute + " " + encode_boot_sample(sample_));
  }
  return order.get_next_sample_time(sample_, start_time_, now);
}

MonotonicTime BootPlayer::send_due_requests(MonotonicTime now) {
  if (progress_ == Progress::kFinished) {
    return MonotonicTime::max();
  }
  if (!client_.is_connected()) {
    send_times_.clear();
    if (client_.open_export(server_, export_name_, false).outcome != Outcome::kAccepted) {
      return now + kReconnectInterval;
    }
    const int is_enabled = 1;
    ::setsockopt(client_.get_descriptor(), IPPROTO_TCP, TCP_NODELAY, &is_enabled,
                 sizeof(is_enabled));
  }
  for (std::size_t index = completed_count_ + send_times_.size();
       index < requests_.size() && send_times_.size() <= requests_[index].max_pending; ++index) {
    if (sample_.is_throttled) {
      if (now >= throttle_tick_time_) {
        throttle_tick_time_ = now + Duration(1s) / kThrottledRequestRate;
        ++throttle_tick_count_;
      }
      if (throttle_tick_count_ < stride_) {
        return throttle_tick_time_;
      }
    }
    throttle_tick_count_ = 0;
    const BootRequest& request = requests_[index];
    if (!client_.send_read(std::uint64_t{request.sector} * kSectorBytes, get_length(request))) {
      return now;
    }
    send_times_.push_back(read_monotonic_time());
  }
  return MonotonicTime::max();
}

void BootPlayer::receive_reply() {
  const BootRequest& request = requests_[completed_count_];
  if (client_.receive_reply(get_length(request)).outcome == Outcome::kDisconnected) {
    return;
  }
  ++completed_count_;
  sample_.byte_count += std::int64_t{get_length(request)} * stride_;
  (request.type == kReadType ? sample_.read_time : sample_.write_time) +=
      read_monotonic_time() - send_times_.front();
  if (request.type == kReadType) {
    sample_.read_count += stride_;
  } else if (request.type == kFirstWriteType || sample_.write_count > 0) {
    sample_.write_count += stride_;
  }
  send_times_.pop_front();
  if (completed_count_ == requests_.size()) {
    client_ = {};
    set_progress(Progress::kFinished);
  } else if (request.type == kFirstWriteType) {
    set_progress(Progress::kWriting);
  }
}

}  // namespace qfence::simvm
