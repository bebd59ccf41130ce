#pragma once

#include "slots/hedging_slot_store.h"

namespace qfence {

// Executes one request on an open connection. It may block, and may be called from several threads
// at once. ErrorCode::kSystem means that a repetition on another connection may succeed.
using SlotExecutor = std::function<Result<SlotValues>(const std::vector<SlotOperation>&)>;

// A session for a client that blocks. Each request has a thread, and the first one calls `connect`.
// retries_connection: `connect` repeats its attempts by itself; see SlotSession::is_connecting().
std::unique_ptr<SlotSession> make_threaded_slot_session(
    std::function<Result<SlotExecutor>()> connect, bool retries_connection);

}  // namespace qfence
