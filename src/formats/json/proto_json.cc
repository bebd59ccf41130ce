#include "formats/json/proto_json.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>
#include <vector>

namespace qfence {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::EnumValueDescriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::string get_enumerator_name(const EnumValueDescriptor& enumerator) {
  std::string name = enumerator.name();
  std::ranges::transform(name, name.begin(),
                         [](unsigned char letter) { return std::tolower(letter); });
  return name;
}

bool has_json_form(const FieldDescriptor& field) {
  switch (field.type()) {
    case FieldDescriptor::TYPE_STRING:
    case FieldDescriptor::TYPE_MESSAGE:
    case FieldDescriptor::TYPE_UINT32:
      return true;
    case FieldDescriptor::TYPE_BOOL:
    case FieldDescriptor::TYPE_UINT64:
    case FieldDescriptor::TYPE_ENUM:
      return !field.is_repeated();
    default:
      return false;
  }
}

Json read_singular_field(const Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  switch (field.type()) {
    case FieldDescriptor::TYPE_BOOL:
      return reflection.GetBool(message, &field);
    case FieldDescriptor::TYPE_UINT32:
      return reflection.GetUInt32(message, &field);
    case FieldDescriptor::TYPE_UINT64:
      return reflection.GetUInt64(message, &field);
    case FieldDescriptor::TYPE_ENUM:
      return get_enumerator_name(*reflection.GetEnum(message, &field));
    case FieldDescriptor::TYPE_MESSAGE:
      return convert_to_json(reflection.GetMessage(message, &field));
    default:
      return reflection.GetString(message, &field);
  }
}

Json read_repeated_field(const Message& message, const FieldDescriptor& field) {
  const auto& reflection = *message.GetReflection();
  Json array = Json::array();
  for (int index = 0; index < reflection.FieldSize(message, &field); ++index) {
    if (field.type() == FieldDescriptor::TYPE_MESSAGE) {
      array.push_back(convert_to_json(reflection.GetRepeatedMessage(message, &field, index)));
    } else if (field.type() == FieldDescriptor::TYPE_UINT32) {
      array.push_back(reflection.GetRepeatedUInt32(message, &field, index));
    } else {
      array.push_back(reflection.GetRepeatedString(message, &field, index));
    }
  }
  return array;
}

Status check_value(bool is_valid, std::string_view expected, const Json& value) {
  if (is_valid) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument, "expected {}, found {:.64}", expected,
      value.is_structured() ? fmt::format("an {}", value.type_name()) : dump_json(value));
}

Status write_enumerator(const Json& value, const FieldDescriptor& field, Message& message) {
  std::vector<std::string> names;
  for (int index = 0; index < field.enum_type()->value_count(); ++index) {
    const EnumValueDescriptor& enumerator = *field.enum_type()->value(index);
    if (!enumerator.name().ends_with("_UNSPECIFIED") &&
        value == names.emplace_back(get_enumerator_name(enumerator))) {
      message.GetReflection()->SetEnum(&message, &field, &enumerator);
      return {};
    }
  }
  return check_value(false, fmt::format("one of {}", fmt::join(names, ", ")), value);
}

// As in JSON Schema, 2.0 is an integer. Data frames export integers in that form.
bool is_unsigned_integer(const Json& value) {
  constexpr double kMaxExactInteger = 0x1p53;
  const double number = value.is_number_float() ? value.get<double>() : -1;
  return value.is_number_unsigned() ||
         (number >= 0 && number < kMaxExactInteger && number == std::floor(number));
}

// Sets a singular field, or appends to a repeated one.
Status write_value(const Json& value, const FieldDescriptor& field, Message& message) {
  const auto& reflection = *message.GetReflection();
  switch (field.type()) {
    case FieldDescriptor::TYPE_BOOL:
      QFENCE_RETURN_IF_ERROR(check_value(value.is_boolean(), "true or false", value));
      reflection.SetBool(&message, &field, value);
      return {};
    case FieldDescriptor::TYPE_UINT32:
      QFENCE_RETURN_IF_ERROR(
          check_value(is_unsigned_integer(value) &&
                          value.get<std::uint64_t>() <= std::numeric_limits<std::uint32_t>::max(),
                      "an integer from 0 to 4294967295", value));
      if (field.is_repeated()) {
        reflection.AddUInt32(&message, &field, value);
      } else {
        reflection.SetUInt32(&message, &field, value);
      }
      return {};
    case FieldDescriptor::TYPE_UINT64:
      QFENCE_RETURN_IF_ERROR(
          check_value(is_unsigned_integer(value), "a non-negative integer", value));
      reflection.SetUInt64(&message, &field, value);
      return {};
    case FieldDescriptor::TYPE_ENUM:
      return write_enumerator(value, field, message);
    case FieldDescriptor::TYPE_MESSAGE:
      return convert_from_json(value, field.is_repeated()
                                          ? *reflection.AddMessage(&message, &field)
                                          : *reflection.MutableMessage(&message, &field));
    default:
      QFENCE_RETURN_IF_ERROR(check_value(value.is_string(), "a string", value));
      if (field.is_repeated()) {
        reflection.AddString(&message, &field, value);
      } else {
        reflection.SetString(&message, &field, value);
      }
      return {};
  }
}

Status write_field(const Json& value, const FieldDescriptor& field, Message& message) {
  Status status = field.is_repeated() ? check_value(value.is_array(), "an array", value)
                                      : write_value(value, field, message);
  if (!status) {
    return make_error(status.error().code, "{}: {}", field.name(), status.error().message);
  }
  for (std::size_t index = 0; field.is_repeated() && index < value.size(); ++index) {
    status = write_value(value[index], field, message);
    if (!status) {
      return make_error(status.error().code, "{}[{}]: {}", field.name(), index,
                        status.error().message);
    }
  }
  return {};
}

Status make_unknown_field_error(const Descriptor& descriptor, std::string_view key) {
  std::vector<std::string_view> names;
  for (int index = 0; index < descriptor.field_count(); ++index) {
    if (has_json_form(*descriptor.field(index))) {
      names.push_back(descriptor.field(index)->name());
    }
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown field '{:.64}'; valid fields: [{}]", key,
                    fmt::join(names, ", "));
}

Json read_field(const Message& message, const FieldDescriptor& field) {
  return field.is_repeated() ? read_repeated_field(message, field)
                             : read_singular_field(message, field);
}

// Decides the common types without a conversion. Precondition: `message` has `field`.
bool is_known_equal(const Message& message, const Message& other, const FieldDescriptor& field) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  const bool is_string = field.cpp_type() == FieldDescriptor::CPPTYPE_STRING;
  std::string buffer;
  std::string other_buffer;
  if (field.is_repeated()) {
    const int size = reflection.FieldSize(message, &field);
    bool is_equal = is_string && size == reflection.FieldSize(other, &field);
    for (int index = 0; is_equal && index < size; ++index) {
      is_equal = reflection.GetRepeatedStringReference(message, &field, index, &buffer) ==
                 reflection.GetRepeatedStringReference(other, &field, index, &other_buffer);
    }
    return is_equal;
  }
  return reflection.HasField(other, &field) &&
         (is_string ? reflection.GetStringReference(message, &field, &buffer) ==
                          reflection.GetStringReference(other, &field, &other_buffer)
                    : read_singular_field(message, field) == read_singular_field(other, field));
}

}  // namespace

Json convert_to_json(const Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  Json::object_t object;
  object.reserve(fields.size());
  for (const FieldDescriptor* field : fields) {
    if (has_json_form(*field)) {
      object[field->name()] = read_field(message, *field);
    }
  }
  return object;
}

std::vector<FieldDifference> compare_fields(const Json& old_values, const Json& new_values) {
  const auto format_value = [](const Json& value) {
    constexpr std::size_t kMaxValueBytes = 256;
    std::string text = dump_json(value);
    return text.size() <= kMaxValueBytes ? text : fmt::format("\"({} bytes)\"", text.size());
  };
  std::vector<FieldDifference> differences;
  for (const auto& [field, old_value] : old_values.items()) {
    if (const Json new_value = new_values.value(field, Json()); old_value != new_value) {
      differences.push_back({field, format_value(old_value), format_value(new_value)});
    }
  }
  for (const auto& [field, new_value] : new_values.items()) {
    if (!old_values.contains(field)) {
      differences.push_back({field, "null", format_value(new_value)});
    }
  }
  return differences;
}

std::vector<FieldDifference> compare_messages(const Message& old_message,
                                              const Message& new_message) {
  const auto convert_differences = [](const Message& message, const Message& other) {
    std::vector<const FieldDescriptor*> fields;
    message.GetReflection()->ListFields(message, &fields);
    Json::object_t object;
    for (const FieldDescriptor* field : fields) {
      if (has_json_form(*field) && !is_known_equal(message, other, *field)) {
        object[field->name()] = read_field(message, *field);
      }
    }
    return Json(std::move(object));
  };
  return compare_fields(convert_differences(old_message, new_message),
                        convert_differences(new_message, old_message));
}

Status convert_from_json(const Json& object, Message& message) {
  QFENCE_RETURN_IF_ERROR(check_value(object.is_object(), "an object", object));
  for (const auto& [key, value] : object.get_ref<const Json::object_t&>()) {
    const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(key);
    if (field == nullptr || !has_json_form(*field)) {
      return make_unknown_field_error(*message.GetDescriptor(), key);
    }
    if (!value.is_null()) {
      QFENCE_RETURN_IF_ERROR(write_field(value, *field, message));
    }
  }
  return {};
}

}  // namespace qfence
