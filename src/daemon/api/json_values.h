#pragma once

// Conversions that the document builders share. Include it in source files only.

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "daemon/api/cluster_view.h"
#include "daemon/api/responses.h"

namespace qfence {

inline Json encode_text(const std::optional<std::string>& text) {
  return text && !text->empty() ? Json(*text) : Json();
}

inline Json encode_milliseconds(const std::optional<Duration>& duration) {
  return duration ? Json(to_milliseconds(*duration)) : Json();
}

inline Json encode_optional(const std::optional<std::int64_t>& value) {
  return value ? Json(*value) : Json();
}

// Returns an array of encode(element).
template <typename Range, typename Encoder>
Json encode_array(Range&& elements, const Encoder& encode) {
  Json array = Json::array();
  for (const auto& element : elements) {
    array.push_back(encode(element));
  }
  return array;
}

// Prepends "revision" and "stale" to `fields`.
inline HttpResponse make_read_response(const ClusterView& view, Json fields) {
  Json::object_t document = {{"revision", view.get_state().get_revision().get_value()},
                             {"stale", view.is_stale()}};
  document.reserve(document.size() + fields.size());  // Growing would copy each value.
  for (auto& [name, value] : fields.get_ref<Json::object_t&>()) {
    document.emplace(name, std::move(value));
  }
  return make_json_response(Json(std::move(document)));
}

}  // namespace qfence
