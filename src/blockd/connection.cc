#include "blockd/connection.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/os/clock.h"

namespace qfence::blockd {

Connection::Connection(FileDescriptor socket, EventPoller& poller,
                       std::unique_ptr<ExportBackend> backend, TlsContext tls_context,
                       RateLimiter* limiter, std::function<void()> on_progress)
    : socket_(std::move(socket)),
      poller_(poller),
      backend_(std::move(backend)),
      tls_context_(std::move(tls_context)),
      session_(*backend_, tls_context_ != nullptr, std::move(on_progress), limiter),
      last_input_time_(read_monotonic_time()) {
  poller_.add_descriptor(socket_.get(), polled_events_);
}

bool Connection::receive_input(MonotonicTime now) {
  std::array<char, 1 << 18> buffer;
  const ssize_t byte_count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (byte_count <= 0) {
    return byte_count < 0 && errno == EAGAIN;
  }
  last_input_time_ = now;
  const std::string_view bytes(buffer.data(), byte_count);
  if (tls_) {
    session_.append_input(tls_->decrypt_input(bytes));
  } else {
    session_.append_input(bytes);
  }
  return true;
}

void Connection::process_input() {
  if (!output_.empty()) {
    has_deferred_input_ = true;
    return;
  }
  has_deferred_input_ = !session_.process_input();
  output_ = session_.take_output();
  const bool is_idle = !has_deferred_input_ && !session_.is_waiting();
  is_closing_ = session_.get_phase() == NbdSession::Phase::kClosed ||
                (is_idle && tls_ && tls_->has_input_ended());
  if (tls_) {
    output_ = tls_->encrypt_output(output_);
    output_ += is_closing_ ? tls_->close_session() : "";
  } else if (session_.is_tls_started()) {
    tls_.emplace(tls_context_);
  }
}

bool Connection::send_output() {
  if (!output_.empty()) {
    const ssize_t byte_count = ::send(socket_.get(), &output_[sent_byte_count_],
                                      output_.size() - sent_byte_count_, MSG_NOSIGNAL);
    if (byte_count < 0 && errno != EAGAIN) {
      return false;
    }
    sent_byte_count_ += std::max<ssize_t>(byte_count, 0);
    if (sent_byte_count_ == output_.size()) {
      std::string().swap(output_);
      sent_byte_count_ = 0;
    }
  }
  std::uint32_t events = 0;
  if (!output_.empty() || has_deferred_input_) {
    events = EPOLLOUT;
  } else if (session_.accepts_input()) {
    events = EPOLLIN;
  }
  if (std::exchange(polled_events_, events) != events) {
    poller_.set_events(socket_.get(), events);
  }
  return !is_closing_ || !output_.empty();
}

bool Connection::is_idle_in_negotiation(MonotonicTime time) const {
  return session_.get_phase() != NbdSession::Phase::kTransmission && !session_.is_waiting() &&
         last_input_time_ < time;
}

}  // namespace qfence::blockd
