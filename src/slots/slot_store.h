#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "base/slot.h"
#include "base/time.h"

namespace qfence {

// A client of one cluster's slots in one store, for a host's slot writer and for the leader. It has
// its own connections and client identity, and replaces a connection that stalls. No method blocks.
class SlotStore {
 public:
  // After an error, each operation may or may not have taken effect, or still take effect.
  using Completion = std::function<void(const Result<SlotValues>&)>;
  static constexpr Duration kTimeout = 10s;

  virtual ~SlotStore() = default;

  // `completion` runs once, inside a later handle_events(), at the latest after kTimeout.
  virtual void start_operations(std::vector<SlotOperation> operations, Completion completion) = 0;
  // Call handle_events() whenever it is readable.
  virtual int get_descriptor() const = 0;
  virtual void handle_events() = 0;
};

}  // namespace qfence
