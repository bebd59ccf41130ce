#pragma once

#include <vector>

#include "daemon/api/cluster_view.h"
#include "daemon/api/page.h"
#include "formats/json/json.h"

namespace qfence {

// One image of one VM, which may be removed.
struct ImageRow {
  VmId vm;
  int image_index = 0;
};

// Appends the images of `vm` that are in use or, with includes_former, all of them.
void append_image_rows(const ClusterState& state, VmId vm, bool includes_former,
                       std::vector<ImageRow>& rows);
// The key for Page::add_match().
std::uint64_t get_page_key(const ImageRow& row);
Json encode_image_row(const ClusterState& state, const ImageRow& row);

}  // namespace qfence
