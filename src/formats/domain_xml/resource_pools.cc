#include "formats/domain_xml/resource_pools.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <ranges>

#include "formats/domain_xml/definition.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {
namespace {

// `nodeset` has libvirt's notation, as in "0-3,^2".
bool contains_node(const std::string& nodeset, std::uint64_t node) {
  bool is_contained = false;
  for (const auto part : std::views::split(nodeset, ',')) {
    const std::string range(part.begin(), part.end());
    const std::size_t caret = range.find('^');
    const char* first = range.c_str() + (caret + 1);
    const char* last = range.find('-') != std::string::npos ? &range[range.find('-') + 1] : first;
    if (std::strtoull(first, nullptr, 10) <= node && node <= std::strtoull(last, nullptr, 10)) {
      is_contained = caret == std::string::npos;
    }
  }
  return is_contained;
}

// The pool that backs a NUMA cell. A <page> for that cell outranks one without a nodeset.
std::string select_memory_pool(const pugi::xml_node& pages, std::uint64_t cell_id) {
  pugi::xml_node selected;
  for (const pugi::xml_node& page : pages.children("page")) {
    if (page.attribute("nodeset").empty()
            ? selected.empty()
            : contains_node(get_attribute(page, "nodeset"), cell_id)) {
      selected = page;
    }
  }
  return pages.empty() || (selected.empty() && !pages.child("page").empty())
             ? std::string(kOrdinaryMemoryPool)
             : format_page_pool(read_kib(selected.attribute("size").as_ullong(), selected));
}

}  // namespace

std::string format_page_pool(std::uint64_t page_kib) {
  return page_kib == 0 ? std::string(kDefaultPagePool)
                       : fmt::format("{} of {} KiB", kDefaultPagePool, page_kib);
}

PoolAmounts list_pool_needs(const pugi::xml_document& document, std::uint64_t memory_mib) {
  static const pugi::xpath_query devices("devices/hostdev | devices/interface[@type='hostdev']");
  const pugi::xml_node domain = document.child("domain");
  const pugi::xml_node pages = domain.first_element_by_path("memoryBacking/hugepages");
  PoolAmounts needs;
  // memory_mib may exceed the domain's size, but only that size comes from huge pages.
  const auto add_memory = [&](const std::string& pool, std::uint64_t kib) {
    const std::uint64_t mib = std::min((kib + 1023) / 1024, memory_mib);
    needs[pool] += static_cast<std::int64_t>(mib);
    memory_mib -= mib;
  };
  std::uint64_t cell_count = 0;
  for (const pugi::xml_node& cell : domain.first_element_by_path("cpu/numa").children("cell")) {
    add_memory(select_memory_pool(pages, cell.attribute("id").as_ullong(cell_count++)),
               read_kib(cell.attribute("memory").as_ullong(), cell));
  }
  if (const pugi::xml_node memory = domain.child("memory"); cell_count == 0) {
    add_memory(select_memory_pool(pages, 0),
               memory.empty() ? memory_mib << 10 : read_kib(memory.text().as_ullong(), memory));
  }
  add_memory(std::string(kOrdinaryMemoryPool), memory_mib << 10);
  for (const pugi::xpath_node& entry : domain.select_nodes(devices)) {
    // Several USB devices can have one product id; an address selects one of them.
    const pugi::xml_node source = entry.node().child("source");
    if (const std::string offer = describe_device(entry.node());
        !offer.empty() && (source.child("product").empty() || source.child("address").empty())) {
      needs[offer] = 1;
    }
  }
  std::erase_if(needs, [](const auto& need) { return need.second == 0; });
  return needs;
}

}  // namespace qfence
