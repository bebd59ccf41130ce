#include "simulation/instrumentation.h"

#include <utility>

#include "base/instrumentation.h"

namespace qfence {
namespace {

thread_local std::string enabled_mutant;
thread_local std::set<std::string_view> reached_probes;

}  // namespace

void set_enabled_mutant(const std::string& name) { enabled_mutant = name; }

bool is_mutant_enabled(std::string_view name) { return name == enabled_mutant; }

void record_probe(std::string_view name) { reached_probes.insert(name); }

std::set<std::string_view> take_reached_probes() { return std::exchange(reached_probes, {}); }

}  // namespace qfence
