#include "json/json.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

namespace qfence {
namespace {

// Checks a document before it is built. Json inserts a key in linear time, and copies recursively.
class StructureValidator : public nlohmann::json_sax<Json> {
 public:
  const Status& get_status() const { return status_; }

  bool null() override { return count_value(); }
  bool boolean(bool /*value*/) override { return count_value(); }
  bool number_integer(number_integer_t /*value*/) override { return count_value(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return count_value(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override {
    return count_value();
  }
  bool string(string_t& /*value*/) override { return count_value(); }
  bool binary(binary_t& /*value*/) override { return count_value(); }
  bool start_object(std::size_t /*size*/) override { return enter_container(); }
  bool start_array(std::size_t /*size*/) override { return enter_container(); }
  bool end_object() override { return leave_container(); }
  bool end_array() override { return leave_container(); }

  bool key(string_t& name) override {
    std::vector<std::string>& keys = keys_by_depth_.back();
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
  bool count_value() {
    if (++value_count_ > kMaxJsonValues) {
      status_ = make_error(ErrorCode::kTooLarge, "the JSON document has more than {} values",
                           kMaxJsonValues);
    }
    return status_.has_value();
  }

  bool enter_container() {
    if (keys_by_depth_.size() == kMaxJsonDepth) {
      status_ = make_error(ErrorCode::kTooLarge, "JSON nesting exceeds {} levels", kMaxJsonDepth);
    }
    keys_by_depth_.emplace_back();
    return count_value();
  }

  bool leave_container() {
    keys_by_depth_.pop_back();
    return true;
  }

  Status status_;
  std::size_t value_count_ = 0;
  std::vector<std::vector<std::string>> keys_by_depth_;
};

}  // namespace

Result<Json> parse_json(std::string_view text) {
  StructureValidator validator;
  Json::sax_parse(text, &validator);
  QFENCE_RETURN_IF_ERROR(validator.get_status());
  return Json::parse(text);
}

std::string dump_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::string quote_json_string(std::string_view text) { return dump_json(text); }

}  // namespace qfence
