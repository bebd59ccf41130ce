#pragma once

#include <string>

#include "daemon/api/cluster_view.h"
#include "daemon/api/http/http_message.h"

namespace qfence {

HttpResponse render_tokens(const ClusterView& view);
Result<HttpResponse> render_own_token(const ClusterView& view, const std::string& token_hash);

}  // namespace qfence
