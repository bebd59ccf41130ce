#include "unit/raft/scoped_mutant.h"

#include "base/instrumentation.h"

namespace qfence {
namespace {

std::string_view enabled_mutant;

}  // namespace

ScopedMutant::ScopedMutant(std::string_view name) { enabled_mutant = name; }

ScopedMutant::~ScopedMutant() { enabled_mutant = {}; }

bool is_mutant_enabled(std::string_view name) { return name == enabled_mutant; }

void record_probe(std::string_view /*name*/) {}

}  // namespace qfence
