#include "core/state/commands/webhook_handlers.h"

#include "base/text.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxUrlLength = 2048;

Status check_webhook_exists(const ClusterState& state) {
  return state.get_data().metadata->webhook.url().empty()
             ? make_error(ErrorCode::kNotFound, "no webhook is set; run `qfence webhook set URL`")
             : Status();
}

}  // namespace

std::string get_url_origin(std::string_view url) {
  if (!(url.starts_with("http://") || url.starts_with("https://")) ||
      url != sanitize_text(url, kMaxUrlLength) || url.find(' ') != std::string_view::npos) {
    return {};
  }
  const std::string_view scheme = url.substr(0, url.find("//") + 2);
  std::string_view authority = url.substr(scheme.size());
  authority = authority.substr(0, authority.find_first_of("/?#"));
  authority.remove_prefix(authority.rfind('@') + 1);
  // The start of a password with an unescaped '/' would otherwise be shown as the port.
  const std::size_t colon = authority.find(':', authority.rfind(']') + 1);
  const bool has_valid_port =
      colon == std::string_view::npos ||
      authority.find_first_not_of("0123456789", colon + 1) == std::string_view::npos;
  return authority.empty() || colon == 0 || !has_valid_port
             ? ""
             : fmt::format("{}{}", scheme, authority);
}

Status validate_webhook_url(std::string_view url) {
  if (get_url_origin(url).empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "url must have the form http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH], with at "
        "most {} printable ASCII characters and no space",
        kMaxUrlLength);
  }
  return {};
}

// A new URL inherits the messages that the previous one has not accepted.
Status apply_command(Transaction& transaction, const cluster_pb::SetWebhook& command) {
  QFENCE_RETURN_IF_ERROR(validate_webhook_url(command.url()));
  StateData& data = transaction.get_data();
  cluster_pb::Webhook& webhook = data.metadata.get_mutable().webhook;
  if (webhook.url().empty() && !data.incidents.get_failures().empty()) {
    webhook.mutable_notified()->set_last_failure_id(data.incidents.get_failures().back()->id());
  }
  if (webhook.url().empty() && transaction.get_state().has_feature_version(2)) {
    webhook.mutable_notified()->set_last_error_revision(data.revision.get_value());
  }
  webhook.set_url(command.url());
  webhook.clear_error();
  transaction.emit_event(ClusterEventKind::kSettingsChanged, "webhook set");
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveWebhook& /*command*/) {
  QFENCE_RETURN_IF_ERROR(check_webhook_exists(transaction.get_state()));
  cluster_pb::Webhook& webhook = transaction.get_data().metadata.get_mutable().webhook;
  const std::uint64_t delivered_count = webhook.delivered_count();  // Keeps message ids unique.
  webhook.Clear();
  webhook.set_delivered_count(delivered_count);
  transaction.emit_event(ClusterEventKind::kSettingsChanged, "webhook removed");
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::TestWebhook& /*command*/) {
  QFENCE_RETURN_IF_ERROR(check_webhook_exists(transaction.get_state()));
  cluster_pb::Webhook& webhook = transaction.get_data().metadata.get_mutable().webhook;
  webhook.set_test_revision(transaction.get_state().get_revision().get_value());
  webhook.clear_error();
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RecordNotification& command) {
  QFENCE_RETURN_IF_ERROR(check_webhook_exists(transaction.get_state()));
  cluster_pb::Webhook& webhook = transaction.get_data().metadata.get_mutable().webhook;
  if (command.delivered_count() != webhook.delivered_count()) {
    return make_error(ErrorCode::kConflict, "delivered_count={} is stale; expected {}",
                      command.delivered_count(), webhook.delivered_count());
  }
  webhook.set_error(sanitize_text(command.error()));
  if (command.error().empty()) {
    webhook.clear_undelivered_conditions();
    webhook.clear_undelivered_body();
    *webhook.mutable_notified() = command.notified();
    webhook.set_delivered_count(webhook.delivered_count() + 1);
    webhook.set_delivered_wall_time_ms(transaction.get_state().get_wall_time_ms());
  } else if (transaction.get_state().has_feature_version(2)) {
    *webhook.mutable_undelivered_conditions() = command.notified();
    webhook.set_undelivered_body(command.undelivered_body());
  }
  return {};
}

}  // namespace qfence
