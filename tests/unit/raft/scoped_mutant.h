#pragma once

#include <string_view>

namespace qfence {

// Enables one QFENCE_MUTANT for its lifetime.
class ScopedMutant {
 public:
  explicit ScopedMutant(std::string_view name);
  ScopedMutant(const ScopedMutant&) = delete;
  ~ScopedMutant();
};

}  // namespace qfence
