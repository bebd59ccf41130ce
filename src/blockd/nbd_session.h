#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "blockd/export_backend.h"
#include "blockd/request_gate.h"
#include "formats/nbd/protocol.h"

namespace qfence::blockd {

// The server side of one NBD connection: plaintext in, plaintext out, no I/O of its own.
// It executes one request at a time, in order.
class NbdSession {
 public:
  enum class Phase { kClientFlags, kOptions, kTransmission, kClosed };

  // `on_progress` runs when an operation of `backend` completes after the call that began it has
  // returned. The caller must then call process_input. `limiter` may be null.
  NbdSession(ExportBackend& backend, bool requires_tls, std::function<void()> on_progress,
             RateLimiter* limiter = nullptr);

  void append_input(std::string_view bytes) { input_ += bytes; }
  // Handles buffered messages until one is incomplete or has to wait. Returns false if it stopped
  // early because the output is large.
  bool process_input();
  std::string take_output();

  // In kClosed, the caller sends the remaining output and closes the connection.
  Phase get_phase() const { return phase_; }
  bool is_waiting() const { return is_waiting_ || (gate_ && gate_->is_blocked()); }
  bool accepts_input() const { return !is_waiting_ && (!gate_ || gate_->accepts_input()); }
  // True once NBD_OPT_STARTTLS is acknowledged. That acknowledgement ends the unencrypted output.
  bool is_tls_started() const { return is_tls_started_; }

 private:
  // Each returns the number of bytes that it consumed, or 0 if the message is incomplete.
  std::size_t handle_client_flags(std::string_view input);
  std::size_t handle_option(std::string_view input);
  std::size_t handle_request(std::string_view input);

  void execute_option(std::uint32_t option, std::string_view data);
  void execute_slot_request(std::string_view data);
  void exchange_label(std::string_view data);
  void start_tls(std::string_view data);
  void open_by_export_name(std::string_view data);
  void select_export(std::uint32_t option, std::string_view data);
  void finish_selection(std::uint32_t option, const Result<std::uint64_t>& export_size);
  void append_option_reply(std::uint32_t option, std::uint32_t type, std::string_view data = {});

  std::uint32_t validate_request(const nbd::Request& request) const;
  void execute_read(const nbd::Request& request);
  void execute_write(const nbd::Request& request, std::string_view data);
  void execute_flush(std::uint64_t cookie);
  void append_reply(std::uint64_t cookie, std::uint32_t error);
  void finish_operation();

  ExportBackend& backend_;
  bool requires_tls_;
  std::function<void()> on_progress_;
  std::optional<RequestGate> gate_;
  Phase phase_ = Phase::kClientFlags;
  bool omits_padding_ = false;
  bool is_tls_started_ = false;
  bool is_waiting_ = false;
  bool is_processing_ = false;
  std::uint16_t transmission_flags_ = 0;
  std::uint64_t export_size_ = 0;
  std::string input_;
  std::string output_;
};

}  // namespace qfence::blockd
