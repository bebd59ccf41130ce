#include "libvirt/connection.h"

#include <fcntl.h>
#include <libvirt/libvirt-qemu.h>
#include <libvirt/virterror.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>

#include "base/os/files.h"

namespace qfence {
namespace {

constexpr const char* kDefinitionNamespace = "urn:qfence:definition:1";

template <typename Element>
using MallocPointer = std::unique_ptr<Element, decltype(&std::free)>;

Result<LibvirtDomain> own_domain(virDomain* domain, const std::string& operation) {
  if (domain == nullptr) {
    return make_libvirt_error(operation);
  }
  return LibvirtDomain(domain);
}

}  // namespace

tl::unexpected<Error> make_libvirt_error(std::string_view operation) {
  ErrorCode code = ErrorCode::kSystem;
  if (virGetLastErrorCode() == VIR_ERR_NO_DOMAIN) {
    code = ErrorCode::kNotFound;
  } else if (virGetLastErrorDomain() == VIR_FROM_RPC) {
    code = ErrorCode::kUnknownOutcome;
  }
  return make_error(code, "cannot {}: {}", operation, virGetLastErrorMessage());
}

Status check_call(int return_value, std::string_view operation) {
  return return_value < 0 ? make_libvirt_error(operation) : Status();
}

Result<LibvirtConnection> open_connection(const std::string& uri) {
  LibvirtConnection connection(virConnectOpen(uri.c_str()));
  if (!connection) {
    return make_libvirt_error("connect to " + uri);
  }
  return connection;
}

Result<LibvirtDomain> find_domain(const std::string& uri, const std::string& name) {
  return open_connection(uri).and_then([&](const LibvirtConnection& connection) {
    return own_domain(virDomainLookupByName(connection.get(), name.c_str()), "find domain " + name);
  });
}

Result<LibvirtDomain> create_paused_domain(const std::string& uri, const std::string& xml) {
  return open_connection(uri).and_then([&](const LibvirtConnection& connection) {
    return own_domain(virDomainCreateXML(connection.get(), xml.c_str(), VIR_DOMAIN_START_PAUSED),
                      "create the domain");
  });
}

Result<std::vector<LibvirtDomain>> list_domains(const std::string& uri, unsigned int flags) {
  const Result<LibvirtConnection> connection = open_connection(uri);
  QFENCE_RETURN_IF_ERROR(connection);
  virDomain** domains = nullptr;
  const int domain_count = virConnectListAllDomains(connection->get(), &domains, flags);
  if (domain_count < 0) {
    return make_libvirt_error("list the domains");
  }
  const MallocPointer<virDomain*> array(domains, std::free);
  return std::vector<LibvirtDomain>(domains, domains + domain_count);
}

LibvirtPool find_pool(const LibvirtConnection& connection, const std::string& name) {
  return LibvirtPool(virStoragePoolLookupByName(connection.get(), name.c_str()));
}

LibvirtVolume find_volume(const LibvirtPool& pool, const std::string& name) {
  return LibvirtVolume(virStorageVolLookupByName(pool.get(), name.c_str()));
}

Result<std::string> read_domain_xml(const LibvirtDomain& domain, unsigned int flags) {
  const MallocPointer<char> xml(virDomainGetXMLDesc(domain.get(), flags), std::free);
  if (!xml) {
    return make_libvirt_error("read the domain's XML");
  }
  return xml.get();
}

Result<std::string> run_monitor_command(const LibvirtDomain& domain, const std::string& command) {
  char* text = nullptr;
  QFENCE_RETURN_IF_ERROR(
      check_call(virDomainQemuMonitorCommand(domain.get(), command.c_str(), &text, 0),
                 "reach QEMU's monitor"));
  const MallocPointer<char> reply(text, std::free);
  if (std::string_view(text).find(R"("error":{"class")") != std::string_view::npos) {
    return make_error(ErrorCode::kSystem, "QEMU refused {}: {}", command, text);
  }
  return text;
}

Status remove_definition(const LibvirtDomain& domain) {
  constexpr unsigned int kFlags = VIR_DOMAIN_UNDEFINE_MANAGED_SAVE |
                                  VIR_DOMAIN_UNDEFINE_SNAPSHOTS_METADATA |
                                  VIR_DOMAIN_UNDEFINE_KEEP_NVRAM | VIR_DOMAIN_UNDEFINE_KEEP_TPM;
  if (virDomainIsPersistent(domain.get()) != 0 &&
      (virDomainSetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT, "<removed/>",
                            "qfence-definition", kDefinitionNamespace,
                            VIR_DOMAIN_AFFECT_CONFIG) != 0 ||
       virDomainUndefineFlags(domain.get(), kFlags) != 0)) {
    return make_libvirt_error("remove the domain's persistent definition");
  }
  return {};
}

bool has_removed_definition(const LibvirtDomain& domain) {
  return read_domain_xml(domain, VIR_DOMAIN_XML_INACTIVE).value_or("").find(kDefinitionNamespace) !=
         std::string::npos;
}

Result<FileDescriptor> lock_domain(const std::filesystem::path& lock_directory,
                                   const std::string& name, int operation) {
  ::mkdir(lock_directory.c_str(), 0700);
  const std::filesystem::path path = lock_directory / (name + ".lock");
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || ::flock(file.get(), operation) != 0) {
    return make_errno_error("lock " + path.string());
  }
  return file;
}

}  // namespace qfence
