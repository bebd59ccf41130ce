#pragma once

#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <string>

#include "base/result.h"
#include "libvirt/qmp_commands.h"

namespace qfence {

// Returns the options with which libvirt opens the file or block device of `disk`, with O_DIRECT.
// An option that a reopening leaves out returns to its default.
nlohmann::json make_storage_node_options(pugi::xml_node disk);

// Gives `disk`, of a running domain, the modes cache='none' and io='native'. The guest keeps
// running, and libvirt's node names stay valid. Also completes an interrupted call.
Status enable_native_io(const QmpFunction& execute, pugi::xml_node disk);

}  // namespace qfence
