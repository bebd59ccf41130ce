#include "core/state/stored_message.h"

#include <google/protobuf/unknown_field_set.h>

namespace qfence {
namespace {

// The recursion is bounded, because no stored message contains its own type.
bool merge_without_utf8_check(std::string_view bytes, google::protobuf::Message& message) {
  using google::protobuf::FieldDescriptor;
  google::protobuf::UnknownFieldSet values;
  if (!values.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return false;
  }
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  bool is_valid = true;
  for (int index = 0; is_valid && index < values.field_count(); ++index) {
    const google::protobuf::UnknownField& value = values.field(index);
    const FieldDescriptor* field = message.GetDescriptor()->FindFieldByNumber(value.number());
    const auto has_type = [&](FieldDescriptor::Type type) {
      return field != nullptr && field->type() == type &&
             value.type() == google::protobuf::UnknownField::TYPE_LENGTH_DELIMITED;
    };
    if (has_type(FieldDescriptor::TYPE_MESSAGE)) {
      is_valid = merge_without_utf8_check(value.length_delimited(),
                                          field->is_repeated()
                                              ? *reflection.AddMessage(&message, field)
                                              : *reflection.MutableMessage(&message, field));
    } else if (has_type(FieldDescriptor::TYPE_STRING) && field->is_repeated()) {
      reflection.AddString(&message, field, value.length_delimited());
    } else if (has_type(FieldDescriptor::TYPE_STRING)) {
      reflection.SetString(&message, field, value.length_delimited());
    } else {
      google::protobuf::UnknownFieldSet single_value;
      single_value.AddField(value);
      std::string encoded;
      is_valid = single_value.SerializeToString(&encoded) && message.MergeFromString(encoded);
    }
  }
  return is_valid;
}

}  // namespace

bool parse_without_utf8_check(std::string_view bytes, google::protobuf::Message& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return true;
  }
  message.Clear();
  return merge_without_utf8_check(bytes, message);
}

}  // namespace qfence
