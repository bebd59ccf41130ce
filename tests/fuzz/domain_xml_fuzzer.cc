#include <tuple>

#include "formats/domain_xml/live_devices.h"
#include "libvirt/domain_xml.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string xml(reinterpret_cast<const char*>(data), size);
  const qfence::DomainOwner owner{"h1", qfence::Epoch(7), {"127.0.0.1:1000"}};
  std::ignore = qfence::prepare_launch_xml(xml, {"db-1", 1024, 4, size % 2 == 0}, owner);
  std::ignore = qfence::follow_devices(xml, "<domain/>", qfence::extract_devices(xml));
  std::ignore = qfence::prepare_target_xml(xml, owner, owner);
  return 0;
}
