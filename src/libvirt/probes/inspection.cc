#include "libvirt/probes/inspection.h"

#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "libvirt/connection.h"

namespace qfence {
namespace {

// A managed domain has no definition of the operator's, so one that does has only copied the
// marker.
bool is_managed_domain(const LibvirtDomain& domain, const std::string& xml) {
  return get_managed_epoch(xml).is_set() &&
         (virDomainIsPersistent(domain.get()) != 1 || has_removed_definition(domain));
}

// A start numbers the images, data files and filters without gaps, and each chain from the top
// down.
bool has_switched_images(const pugi::xml_document& live) {
  unsigned int image_count = 0;
  unsigned int max_index = 0;
  bool has_new_overlay = false;
  for (const pugi::xml_node disk : list_disks(live)) {
    const unsigned int top_index = disk.child("source").attribute("index").as_uint();
    // The last disk is numbered first, and an empty drive does not show its index.
    image_count += top_index == 0 && max_index == 0 ? 0 : list_chain_images(disk).size();
    image_count += disk.select_nodes(".//dataStore | throttlefilters/throttlefilter").size();
    max_index = std::max(max_index, top_index);
    for (const pugi::xml_node image : list_backing_images(disk)) {
      const unsigned int index = image.attribute("index").as_uint(top_index);
      max_index = std::max(max_index, index);
      has_new_overlay |= index < top_index && !disk.child("transient");
    }
  }
  return max_index > image_count || has_new_overlay;
}

// The result has a revision that outdates each earlier XML of the domain, if the cluster has
// released the domain after a change of its devices, or its images have changed since its start.
std::string record_unmanaged_switches(const std::string& xml, const std::string& live_xml) {
  // The cluster's last revision can exceed the one that the release has recorded.
  constexpr int kRevisionIncrement = 1000;
  pugi::xml_document document;
  if (!parse_domain(xml, document)) {
    return xml;
  }
  if (!format_revisions(xml).empty() || has_switched_images(parse_xml(live_xml))) {
    for (int index = 0; index < kRevisionIncrement; ++index) {
      raise_revision(document, document, false, DeviceRules::kCurrent);
    }
  }
  record_imported_images(document);
  make_media_optional(document);
  return format_node(document.child("domain"));
}

}  // namespace

Status inspect_domains(const LibvirtDriverOptions& options) {
  const auto domains = list_domains(options.uri, VIR_CONNECT_LIST_DOMAINS_ACTIVE);
  QFENCE_RETURN_IF_ERROR(domains);
  std::uint64_t memory_kib = 0;
  std::uint32_t vcpus = 0;
  for (const LibvirtDomain& domain : *domains) {
    const Result<std::string> xml = read_domain_xml(domain);
    if (!xml && xml.error().code == ErrorCode::kNotFound) {
      continue;
    }
    QFENCE_RETURN_IF_ERROR(xml);
    int state = VIR_DOMAIN_NOSTATE;
    if (!is_managed_domain(domain, *xml)) {
      const DomainSize size = get_domain_size(*xml);
      memory_kib += size.memory_kib;
      vcpus += size.vcpus;
    } else if (const auto lock = lock_domain(options.lock_directory, virDomainGetName(domain.get()),
                                             LOCK_EX | LOCK_NB);
               lock && virDomainGetState(domain.get(), &state, nullptr, 0) == 0 &&
               state == VIR_DOMAIN_PAUSED) {
      virDomainDestroy(domain.get());
    }
  }
  fmt::print("{} {}\n", (memory_kib + 1023) / 1024, vcpus);
  return {};
}

Status list_unmanaged_domains(const LibvirtDriverOptions& options) {
  const auto domains = list_domains(options.uri, 0);
  QFENCE_RETURN_IF_ERROR(domains);
  nlohmann::json response{{"domains", nlohmann::json::array()}};
  for (const LibvirtDomain& domain : *domains) {
    const Result<std::string> xml =
        read_domain_xml(domain, VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE);
    if (xml ? is_managed_domain(domain, *xml) : xml.error().code == ErrorCode::kNotFound) {
      continue;
    }
    QFENCE_RETURN_IF_ERROR(xml);
    const DomainSize size = get_domain_size(*xml);
    const nlohmann::json spec{
        {"name", virDomainGetName(domain.get())},
        {"memory_mib", (size.memory_kib + 1023) / 1024},
        {"vcpus", size.vcpus},
        {"libvirt_xml", record_unmanaged_switches(prepare_persistent_xml(*xml),
                                                  read_domain_xml(domain).value_or(""))}};
    response["domains"].push_back(
        {{"active", virDomainIsActive(domain.get()) == 1}, {"spec", spec}});
  }
  fmt::print("{}\n", response.dump());
  return {};
}

Status list_defined_domains(const LibvirtDriverOptions& options) {
  const auto domains = list_domains(options.uri, VIR_CONNECT_LIST_DOMAINS_PERSISTENT);
  QFENCE_RETURN_IF_ERROR(domains);
  for (const LibvirtDomain& domain : *domains) {
    fmt::print("{}\n", virDomainGetName(domain.get()));
  }
  return {};
}

}  // namespace qfence
