#include "core/state/service_links.h"

#include <algorithm>

namespace qfence {

std::size_t count_links(const ClusterState& state) {
  int link_count = 0;
  for (const Host& host : state.get_hosts()) {
    link_count = std::max(link_count, host.spec->addresses_size());
  }
  return link_count;
}

Status validate_service_links(const cluster_pb::Settings& settings, std::size_t link_count) {
  for (const std::uint32_t link : settings.service_links()) {
    if (link >= link_count || std::ranges::count(settings.service_links(), link) > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "service_links has {}; expected distinct indexes into the hosts' "
                        "addresses, from 0 to {}",
                        link, link_count - 1);
    }
  }
  return {};
}

}  // namespace qfence
