#include "security/message_json.h"

#include <google/protobuf/util/json_util.h>

#include "base/check.h"

namespace qfence {

std::string encode_message_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  const auto status = google::protobuf::util::MessageToJsonString(message, &text, options);
  QFENCE_CHECK(status.ok(), "cannot encode {}: {}", message.GetTypeName(), status.ToString());
  return text;
}

Status parse_message_json(const std::string& text, google::protobuf::Message& message) {
  if (const auto status = google::protobuf::util::JsonStringToMessage(text, &message);
      !status.ok()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid {}: {}",
                      message.GetDescriptor()->name(), status.message().as_string());
  }
  return {};
}

}  // namespace qfence
