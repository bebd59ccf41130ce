#pragma once

// Which parts of a command each release knows: 0.4.0 has feature version 0, and 0.5.0 version 1.

#include <google/protobuf/descriptor.h>

#include <cstdint>

namespace qfence {

// Precondition of both: feature_version < kFeatureVersion.
bool is_released_field(const google::protobuf::FieldDescriptor& field,
                       std::uint32_t feature_version);
bool is_released_value(const google::protobuf::EnumDescriptor& enumeration, int value,
                       std::uint32_t feature_version);

}  // namespace qfence
