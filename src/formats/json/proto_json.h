#pragma once

// The JSON form of a record: keys are field names, integers are numbers, and enumerators are in
// lower case. Protobuf's own mapping quotes 64-bit integers and accepts "1" for 1.
// Only bool, unsigned, string, enum and message fields have a JSON form; bytes fields, which hold
// credentials, are neither printed nor accepted.

#include <google/protobuf/message.h>

#include "formats/json/json.h"

namespace qfence {

// Omits unset optional fields, and other fields that are zero or empty.
Json convert_to_json(const google::protobuf::Message& message);

// A value over 256 bytes, such as a domain's XML, is replaced by its size.
struct FieldDifference {
  std::string field;
  std::string old_json;
  std::string new_json;
};
// Compares two objects. An absent field counts as null.
std::vector<FieldDifference> compare_fields(const Json& old_values, const Json& new_values);
// The same for the JSON forms of two messages of one type. It converts only the fields that differ.
std::vector<FieldDifference> compare_messages(const google::protobuf::Message& old_message,
                                              const google::protobuf::Message& new_message);

// A null leaves its field unset. The error for an unknown key or a bad value names the field.
Status convert_from_json(const Json& object, google::protobuf::Message& message);

}  // namespace qfence
