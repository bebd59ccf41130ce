#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "libvirt/connection.h"

namespace qfence {

// Sends a command through libvirtd, and returns the value of QEMU's reply.
Result<nlohmann::json> execute_qmp(const LibvirtDomain& domain, const std::string& command,
                                   const nlohmann::json& arguments);

// Executes one QMP command, and returns the value of its reply.
using QmpFunction = std::function<Result<nlohmann::json>(const std::string& command,
                                                         const nlohmann::json& arguments)>;

// Returns the reply to query-named-block-nodes. Fails while a pull job exists, because that command
// crashes QEMU between the job's end and its dismissal (QEMU issue 3149).
Result<nlohmann::json> query_block_nodes(const QmpFunction& execute);

}  // namespace qfence
