// The input is a stored definition, and after a '|' optionally the XML of its running domain.

#include <tuple>

#include "base/check.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/host_offers.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/resource_pools.h"
#include "formats/domain_xml/writable_disks.h"
#include "libvirt/launch/domain_xml.h"

namespace qfence {
namespace {

void read_definition(const std::string& xml) {
  const DefinitionContext context{"db-1", 1024, 4, xml.size() % 2 == 0};
  const DomainOwner owner{"h1", Epoch(7), {"127.0.0.1:1000"}};
  std::ignore = prepare_launch_xml(xml, context, owner);
  std::ignore = prepare_target_xml(xml, owner, owner);
  std::ignore = check_definition(xml, context);
  std::ignore = get_domain_uuid(xml);
  std::ignore = list_required_offers(parse_xml(xml));
  std::ignore = list_writable_disks(xml, context.name, context.storage_enforces_epochs);
  for (const auto& [pool, amount] : list_pool_needs(parse_xml(xml), context.memory_mib)) {
    QFENCE_CHECK(amount > 0, "the need of {} is {}", pool, amount);
  }
}

void follow_domain(const std::string& stored_xml, const std::string& live_xml) {
  const std::string devices = extract_devices(live_xml);
  const std::string followed_xml = follow_devices(stored_xml, stored_xml, devices);
  std::ignore = list_changed_disks(stored_xml, devices);
  std::ignore = check_replacement(followed_xml, stored_xml);
  std::ignore = set_expected_image(followed_xml, "vda", "/overlay");
}

}  // namespace
}  // namespace qfence

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::size_t separator = input.find('|');
  const std::string xml = input.substr(0, separator);
  qfence::read_definition(xml);
  qfence::follow_domain(separator == std::string::npos ? "<domain/>" : xml,
                        input.substr(separator + 1));
  std::ignore = qfence::parse_offers(input);
  return 0;
}
