#include "libvirt/outgoing_migration.h"

#include <sstream>

#include "libvirt/connection.h"
#include "libvirt/domain_start.h"

namespace qfence {

Status migrate_domain(const LibvirtDriverOptions& options, const std::string& arguments) {
  std::string address;
  DomainOwner target;
  std::uint64_t target_epoch = 0;
  unsigned long bandwidth_mib_s = 0;
  std::istringstream(arguments) >> address >> target.host >> target_epoch >> bandwidth_mib_s;
  target.epoch = Epoch(target_epoch);
  std::istringstream address_fields(address);
  std::string target_uri;
  std::getline(address_fields, target_uri, kMigrationAddressSeparator);
  for (std::string field; std::getline(address_fields, field, kMigrationAddressSeparator);) {
    target.storage_addresses.push_back(field);
  }

  const Result<LibvirtDomain> domain = find_domain(options.uri, options.name);
  QFENCE_RETURN_IF_ERROR(domain);
  const Result<std::string> target_xml =
      read_domain_xml(*domain, VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE)
          .and_then([&](const std::string& xml) {
            return prepare_target_xml(xml, options.owner, target);
          });
  QFENCE_RETURN_IF_ERROR(target_xml);
  // Tunnelling gives the guest's memory the encryption of the libvirt connection. Without
  // auto-convergence, a guest that dirties memory faster than bandwidth_mib_s migrates forever.
  constexpr unsigned int kFlags = VIR_MIGRATE_LIVE | VIR_MIGRATE_PAUSED | VIR_MIGRATE_PEER2PEER |
                                  VIR_MIGRATE_TUNNELLED | VIR_MIGRATE_AUTO_CONVERGE;
  if (virDomainMigrateToURI2(domain->get(), target_uri.c_str(), nullptr, target_xml->c_str(),
                             kFlags, nullptr, bandwidth_mib_s) != 0) {
    return make_libvirt_error("migrate to " + target.host);
  }
  return {};
}

}  // namespace qfence
