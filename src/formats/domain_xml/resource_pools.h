#pragma once

// A resource pool is a part of a host that the host's domains use up: the huge pages of one size or
// the memory outside huge pages, in MiB, or one passed-through device, with a capacity of 1.

#include <cstdint>
#include <limits>
#include <map>
#include <pugixml.hpp>
#include <string>
#include <string_view>

namespace qfence {

using PoolAmounts = std::map<std::string, std::int64_t>;  // By the pool's description.

inline constexpr std::string_view kDefaultPagePool = "huge pages";  // Of the host's default size.
inline constexpr std::string_view kOrdinaryMemoryPool = "memory outside huge pages";
inline constexpr std::uint32_t kUnlimitedPool = std::numeric_limits<std::uint32_t>::max();

// kDefaultPagePool if page_kib is 0.
std::string format_page_pool(std::uint64_t page_kib);

// Each amount is positive.
PoolAmounts list_pool_needs(const pugi::xml_document& document, std::uint64_t memory_mib);

}  // namespace qfence
