#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/guest/qmp_message.h"

namespace qfence {

struct QmpLine {
  std::string text;                  // Without its terminator.
  std::shared_ptr<void> descriptor;  // The file descriptor that accompanies it, or null.
};

struct ClientCommand {
  QmpLine line;
  QmpValue message;
  std::uint64_t connection = 0;
};

struct QmpOutput {
  std::vector<QmpLine> to_qemu;
  std::vector<QmpLine> to_client;
};

// Shares one connection to QEMU between the supervisor and successive clients, which are libvirtd
// and its restarts. QEMU answers in order, so no id is rewritten. Performs no I/O.
class QmpSession {
 public:
  using ReplyHandler = std::function<void(const QmpValue& reply)>;

  void handle_connect();
  // Drops what the client has sent and QEMU has not received, and what the client has not received.
  void handle_disconnect();
  void handle_client_line(QmpLine line);
  // Returns an event, which the client receives only through send_to_client().
  std::optional<QmpValue> handle_qemu_line(std::string text);

  // Whether QEMU accepts commands.
  bool is_ready() const { return !greeting_.empty(); }
  // Returns the client's next command, or null while its previous one has no reply.
  const ClientCommand* peek_command();
  // Precondition: peek_command(). One call of forward_command() or answer_command() must follow.
  ClientCommand take_command();
  // Whether the sender of `command` is still connected.
  bool is_current(const ClientCommand& command) const { return command.connection == connection_; }
  void forward_command(const ClientCommand& command, ReplyHandler handle_reply = {});
  void answer_command(const ClientCommand& command, QmpValue reply);
  void refuse_command(const ClientCommand& command, const std::string& reason);

  // Sends a command whose reply the client does not see. Precondition: is_ready().
  void execute_command(const std::string& name, const QmpValue& arguments,
                       ReplyHandler handle_reply);
  void send_to_client(std::string text);
  // Keeps the replies and events for the current client, in order, until release_output().
  void defer_output() { is_deferring_ = true; }
  void release_output();

  QmpOutput take_output() { return std::exchange(output_, {}); }

 private:
  struct PendingReply {
    std::optional<std::uint64_t> connection;  // Unset if no client has sent the command.
    ReplyHandler handler;
  };

  std::string greeting_;
  std::uint64_t connection_ = 0;  // Changes at each connect and disconnect.
  bool is_connected_ = false;
  bool is_negotiated_ = false;
  bool is_client_waiting_ = false;
  bool is_deferring_ = false;
  std::deque<ClientCommand> commands_;
  std::deque<PendingReply> pending_replies_;
  std::vector<std::string> deferred_lines_;
  QmpOutput output_;
};

}  // namespace qfence
