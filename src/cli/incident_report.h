#pragma once

#include <string>

#include "formats/json/json.h"

namespace qfence::cli {

// An HTML document without scripts or external resources, for a response of GET /v1/incidents/ID.
std::string render_incident_report(const Json& response);

}  // namespace qfence::cli
