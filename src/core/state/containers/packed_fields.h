#pragma once

// A compact encoding for records that stay in memory: each integer, enumerator and id is a varint,
// and each text is its length followed by its bytes. It is never stored or sent.

#include <google/protobuf/io/coded_stream.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

namespace qfence {

template <typename Field>
concept TextField = std::is_convertible_v<Field, std::string_view>;

template <typename Field>
std::uint64_t get_field_varint(const Field& field) {
  if constexpr (TextField<Field>) {
    return field.size();
  } else if constexpr (std::is_class_v<Field>) {
    return field.get_value();
  } else {
    return static_cast<std::uint64_t>(field);
  }
}

template <typename Field>
std::size_t get_packed_size(const Field& field) {
  const std::uint64_t varint = get_field_varint(field);
  return google::protobuf::io::CodedOutputStream::VarintSize64(varint) +
         (TextField<Field> ? varint : 0);
}

template <typename Field>
std::uint8_t* pack_field(const Field& field, std::uint8_t* output) {
  output = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(get_field_varint(field),
                                                                         output);
  if constexpr (TextField<Field>) {
    output += field.copy(reinterpret_cast<char*>(output), field.size());
  }
  return output;
}

// Appends `fields` to `bytes`.
void pack_fields(std::string& bytes, const auto&... fields) {
  const std::size_t offset = bytes.size();
  bytes.resize((offset + ... + get_packed_size(fields)));
  auto* output = reinterpret_cast<std::uint8_t*>(&bytes[offset]);
  ((output = pack_field(fields, output)), ...);
}

template <typename Field>
void unpack_field(std::string_view& bytes, Field& field) {
  std::uint64_t varint = 0;
  for (unsigned shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
    byte = static_cast<std::uint8_t>(bytes.front());
    varint |= std::uint64_t{byte & 0x7f} << shift;
    bytes.remove_prefix(1);
  }
  if constexpr (TextField<Field>) {
    field = bytes.substr(0, varint);
    bytes.remove_prefix(varint);
  } else {
    field = static_cast<Field>(varint);
  }
}

// Removes `fields` from the front of `bytes`. Precondition: pack_fields() wrote them.
void unpack_fields(std::string_view& bytes, auto&... fields) { (unpack_field(bytes, fields), ...); }

}  // namespace qfence
