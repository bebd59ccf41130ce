#pragma once

#include <string>

#include "base/result.h"

namespace qfence {

// libvirt ignores an element or attribute that it does not know. Fails if one is a misspelling of
// a name that affects the VM's data. Other names pass, because the hosts' libvirt may be newer than
// this program. Only a submitted definition is checked, so that a stored one still starts.
Status check_name_spelling(const std::string& xml);

}  // namespace qfence
