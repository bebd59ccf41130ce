#pragma once

// Which parts of a command the previous release knows: 0.6.0, with feature version 2.

#include <google/protobuf/descriptor.h>

namespace qfence {

bool is_released_field(const google::protobuf::FieldDescriptor& field);
bool is_released_value(const google::protobuf::EnumDescriptor& enumeration, int value);

}  // namespace qfence
