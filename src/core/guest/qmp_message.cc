#include "core/guest/qmp_message.h"

namespace qfence {

const QmpValue& get_member(const QmpValue& object, const char* name) {
  static const QmpValue null;
  const auto member = object.find(name);
  return member == object.end() ? null : *member;
}

std::string get_text(const QmpValue& object, const char* name) {
  const QmpValue& member = get_member(object, name);
  return member.is_string() ? member.get<std::string>() : "";
}

std::string format_message(const QmpValue& message) {
  return message.dump(-1, ' ', false, QmpValue::error_handler_t::replace);
}

}  // namespace qfence
