#include "core/guest/qmp_session.h"

#include <utility>

namespace qfence {

void QmpSession::handle_connect() {
  ++connection_;
  is_connected_ = true;
  if (is_ready()) {
    output_.to_client.push_back({greeting_});
  }
}

void QmpSession::handle_disconnect() {
  ++connection_;
  is_connected_ = is_negotiated_ = is_client_waiting_ = is_deferring_ = false;
  commands_.clear();
  deferred_lines_.clear();
  output_.to_client.clear();
}

void QmpSession::handle_client_line(QmpLine line) {
  QmpValue message = QmpValue::parse(line.text, nullptr, false);
  commands_.push_back({std::move(line), std::move(message), connection_});
}

std::optional<QmpValue> QmpSession::handle_qemu_line(std::string text) {
  QmpValue message = QmpValue::parse(text, nullptr, false);
  if (message.contains("event")) {
    return message;
  }
  if (!is_ready()) {
    greeting_ = std::move(text);
    execute_command("qmp_capabilities", QmpValue::object(), {});
    if (is_connected_) {
      output_.to_client.push_back({greeting_});
    }
  } else if (!pending_replies_.empty()) {
    const PendingReply pending = std::move(pending_replies_.front());
    pending_replies_.pop_front();
    if (pending.connection == connection_) {
      is_client_waiting_ = false;
      send_to_client(std::move(text));
    }
    if (pending.handler) {
      pending.handler(message);
    }
  }
  return std::nullopt;
}

const ClientCommand* QmpSession::peek_command() {
  while (is_ready() && !is_client_waiting_ && !commands_.empty()) {
    const std::string name = get_text(commands_.front().message, "execute");
    if (name == "qmp_capabilities") {
      is_negotiated_ = true;
      answer_command(take_command(), {{"return", QmpValue::object()}});
    } else if (name.empty() || !is_negotiated_) {
      // QEMU's own parser might find a command in such a line, or none to answer.
      output_.to_client.push_back({format_message(
          {{"id", get_member(commands_.front().message, "id")},
           {"error",
            {{"class", "GenericError"},
             {"desc", "expected one object with \"execute\", after qmp_capabilities"}}}})});
      commands_.pop_front();
    } else {
      return &commands_.front();
    }
  }
  return nullptr;
}

ClientCommand QmpSession::take_command() {
  ClientCommand command = std::move(commands_.front());
  commands_.pop_front();
  is_client_waiting_ = true;
  return command;
}

void QmpSession::forward_command(const ClientCommand& command, ReplyHandler handle_reply) {
  output_.to_qemu.push_back(command.line);
  pending_replies_.push_back({command.connection, std::move(handle_reply)});
}

void QmpSession::answer_command(const ClientCommand& command, QmpValue reply) {
  if (!is_current(command)) {
    return;
  }
  if (command.message.contains("id")) {
    reply["id"] = get_member(command.message, "id");
  }
  is_client_waiting_ = false;
  send_to_client(format_message(reply));
}

void QmpSession::refuse_command(const ClientCommand& command, const std::string& reason) {
  answer_command(command, {{"error", {{"class", "GenericError"}, {"desc", "qfence: " + reason}}}});
}

void QmpSession::execute_command(const std::string& name, const QmpValue& arguments,
                                 ReplyHandler handle_reply) {
  QmpValue command{{"execute", name}};
  if (!arguments.empty()) {
    command["arguments"] = arguments;
  }
  output_.to_qemu.push_back({format_message(command)});
  pending_replies_.push_back({std::nullopt, std::move(handle_reply)});
}

void QmpSession::send_to_client(std::string text) {
  if (is_deferring_) {
    deferred_lines_.push_back(std::move(text));
  } else if (is_negotiated_) {
    output_.to_client.push_back({std::move(text)});
  }
}

void QmpSession::release_output() {
  is_deferring_ = false;
  for (std::string& text : std::exchange(deferred_lines_, {})) {
    send_to_client(std::move(text));
  }
}

}  // namespace qfence
