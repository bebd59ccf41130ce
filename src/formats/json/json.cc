#include "formats/json/json.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

namespace qfence {
namespace {

// Builds a document within the limits: Json inserts a key in linear time, and copies recursively.
class DocumentBuilder : public nlohmann::json_sax<Json> {
 public:
  DocumentBuilder(std::string_view array_key, const std::function<void(const Json&)>& consume)
      : array_key_(array_key), consume_(consume) {}

  Result<Json> take_document() {
    return status_.map([this] { return std::move(document_); });
  }

  bool null() override { return add_value(nullptr); }
  bool boolean(bool value) override { return add_value(value); }
  bool number_integer(number_integer_t value) override { return add_value(value); }
  bool number_unsigned(number_unsigned_t value) override { return add_value(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override {
    return add_value(value);
  }
  bool string(string_t& value) override { return add_value(value); }
  bool binary(binary_t& value) override { return add_value(value); }
  bool start_object(std::size_t /*size*/) override { return enter_container(); }
  bool start_array(std::size_t /*size*/) override { return enter_container(); }
  bool end_array() override { return add_value(std::exchange(containers_[--depth_].values, {})); }

  // An object is allocated at its final size, because it copies its fields whenever it grows.
  bool end_object() override {
    auto& [keys, values] = containers_[--depth_];
    Json::object_t object;
    object.reserve(keys.size());
    for (std::size_t index = 0; index < keys.size(); ++index) {
      object.emplace_back(std::move(keys[index]), std::move(values[index]));
    }
    keys.clear();
    values.clear();
    return add_value(std::move(object));
  }

  bool key(string_t& name) override {
    std::vector<std::string>& keys = containers_[depth_ - 1].keys;
    if (keys.size() == kMaxJsonObjectFields) {
      status_ = make_error(ErrorCode::kTooLarge, "a JSON object has more than {} fields",
                           kMaxJsonObjectFields);
    } else if (std::ranges::find(keys, name) != keys.end()) {
      status_ = make_error(ErrorCode::kInvalidArgument, "duplicate JSON field '{:.64}'", name);
    }
    keys.push_back(name);
    return status_.has_value();
  }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    const std::string_view message = error.what();  // Begins with "[json.exception.ID] ".
    status_ = make_error(ErrorCode::kInvalidArgument, "invalid JSON: {:.256}",
                         message.substr(message.find(' ') + 1));
    return false;
  }

 private:
  // An object or array whose end has not been read.
  struct Container {
    std::vector<std::string> keys;  // Empty for an array.
    Json::array_t values;
  };

  bool is_in_consumed_array() const {
    return consume_ && depth_ == 2 && containers_[1].keys.empty() && !containers_[0].keys.empty() &&
           containers_[0].keys.back() == array_key_;
  }

  bool add_value(Json value) {
    if (++value_count_ > kMaxJsonValues) {
      status_ = make_error(ErrorCode::kTooLarge, "the JSON document has more than {} values",
                           kMaxJsonValues);
    } else if (depth_ == 0) {
      document_ = std::move(value);
    } else if (is_in_consumed_array()) {
      consume_(value);
    } else {
      containers_[depth_ - 1].values.push_back(std::move(value));
    }
    return status_.has_value();
  }

  bool enter_container() {
    if (depth_++ == kMaxJsonDepth) {
      status_ = make_error(ErrorCode::kTooLarge, "JSON nesting exceeds {} levels", kMaxJsonDepth);
    }
    return status_.has_value();
  }

  std::string_view array_key_;
  const std::function<void(const Json&)>& consume_;
  Status status_;
  Json document_;
  std::size_t value_count_ = 0;
  std::size_t depth_ = 0;
  std::array<Container, kMaxJsonDepth> containers_;
};

std::string dump_with_library(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

// The library handles a string byte by byte, which takes most of the time for domain XML.
void append_string(const std::string& text, std::string& output) {
  const std::size_t initial_size = output.size();
  output += '"';
  for (auto begin = text.begin(); begin != text.end();) {
    const auto end = std::find_if(begin, text.end(), [](unsigned char byte) {
      return byte < ' ' || byte >= 0x80 || byte == '"' || byte == '\\';
    });
    output.append(text, begin - text.begin(), end - begin);
    if (end == text.end()) {
      break;
    }
    if (*end != '\n' && *end != '"' && *end != '\\') {
      output.resize(initial_size);
      output += dump_with_library(text, -1);
      return;
    }
    output += '\\';
    output += *end == '\n' ? 'n' : *end;
    begin = end + 1;
  }
  output += '"';
}

void append_value(const Json& value, std::string& output) {
  const char* separator = "";
  if (value.is_string()) {
    append_string(value.get_ref<const std::string&>(), output);
  } else if (value.is_number_unsigned()) {
    output += std::to_string(value.get<std::uint64_t>());
  } else if (value.is_boolean()) {
    output += value.get<bool>() ? "true" : "false";
  } else if (value.is_array()) {
    output += '[';
    for (const Json& element : value) {
      output += std::exchange(separator, ",");
      append_value(element, output);
    }
    output += ']';
  } else if (value.is_object()) {
    output += '{';
    for (const auto& [key, element] : value.get_ref<const Json::object_t&>()) {
      output += std::exchange(separator, ",");
      append_string(key, output);
      output += ':';
      append_value(element, output);
    }
    output += '}';
  } else {
    output += dump_with_library(value, -1);
  }
}

}  // namespace

Result<Json> parse_json(std::string_view text) { return parse_json_elements(text, {}, nullptr); }

Result<Json> parse_json_elements(std::string_view text, std::string_view array_key,
                                 const std::function<void(const Json&)>& consume) {
  DocumentBuilder builder(array_key, consume);
  Json::sax_parse(text, &builder);
  return builder.take_document();
}

std::string dump_json(const Json& value, int indent) {
  if (indent >= 0) {
    return dump_with_library(value, indent);
  }
  std::string output;
  append_value(value, output);
  return output;
}

std::string quote_json_string(std::string_view text) { return dump_json(text); }

}  // namespace qfence
