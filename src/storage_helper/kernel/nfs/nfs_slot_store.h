#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "slots/slot_store.h"

namespace qfence {

// The slots of the NFSv4 datastore at `path`. A slot is the directory
// .qfence/slots/CLUSTER_ID/HOST/INCARNATION. It has one symbolic link for each generation that was
// decided, whose target names the winner. The store is a client of its own, so it needs no
// connection of the guests, and no fence affects it. `side` is kAlive for the host's own writer.
std::unique_ptr<SlotStore> make_nfs_slot_store(const std::filesystem::path& path,
                                               const std::string& cluster_id, SlotWinner side);

}  // namespace qfence
