#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>

namespace qfence {

// The result of a function of one XML text. Each wakeup calls every module of a supervisor, and the
// text rarely changes.
template <typename Value>
class CachedValue {
 public:
  // Returns compute(xml), which it calls only if `xml` differs from that of the previous call.
  const Value& get_value(const std::string& xml, const auto& compute) {
    if (const std::size_t hash = std::hash<std::string>()(xml); hash != xml_hash_) {
      value_ = compute(xml);
      xml_hash_ = hash;
    }
    return value_;
  }

 private:
  std::optional<std::size_t> xml_hash_;
  Value value_;
};

}  // namespace qfence
