#include "core/guest/cpu_property_filter.h"

#include <utility>

namespace qfence {
namespace {

// libvirtd reads it after the boolean properties.
constexpr const char* kUnavailableProperty = "unavailable-features";

}  // namespace

bool CpuPropertyFilter::handle_command() {
  const QmpValue& message = session_.peek_command()->message;
  const std::string name = get_text(message, "execute");
  const std::string path = get_text(get_member(message, "arguments"), "path");
  if (name == "qom-list" && cpu_path_.empty() && path.starts_with("/machine/unattached/device[")) {
    cpu_path_ = path;
    list_properties(session_.take_command());
    return true;
  }
  if (name != "qom-get" || path != cpu_path_ || !is_recording_) {
    return false;
  }
  const std::string property = get_text(get_member(message, "arguments"), "property");
  session_.forward_command(session_.take_command(), [this, property](const QmpValue& reply) {
    if (get_member(reply, "return") == false) {
      false_names_.insert(property);
    } else if (property == kUnavailableProperty && std::exchange(is_recording_, false)) {
      store_.save_names(fingerprint_, std::exchange(false_names_, {}));
    }
  });
  return true;
}

void CpuPropertyFilter::list_properties(const ClientCommand& command) {
  is_recording_ = true;
  for (const char* property : {"feature-words", kUnavailableProperty}) {
    session_.execute_command("qom-get", {{"path", cpu_path_}, {"property", property}},
                             [this](const QmpValue& reply) {
                               is_recording_ &= reply.contains("return");
                               fingerprint_ += format_message(reply);
                             });
  }
  session_.execute_command("qom-list", {{"path", cpu_path_}},
                           std::bind_front(&CpuPropertyFilter::answer_list, this, command));
}

void CpuPropertyFilter::answer_list(const ClientCommand& command, QmpValue reply) {
  is_recording_ &= get_member(reply, "return").is_array();
  if (const auto names = is_recording_ ? store_.load_names(fingerprint_) : std::nullopt) {
    std::erase_if(reply["return"].get_ref<QmpValue::array_t&>(),
                  [&](const QmpValue& entry) { return names->contains(get_text(entry, "name")); });
    is_recording_ = false;
  }
  session_.answer_command(command, std::move(reply));
}

}  // namespace qfence
