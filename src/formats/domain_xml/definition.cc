#include "formats/domain_xml/definition.h"

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <boost/uuid/name_generator_sha1.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <cctype>
#include <cmath>

#include "base/text.h"
#include "formats/domain_xml/device_history.h"
#include "formats/domain_xml/device_repairs.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {
namespace {

std::string convert_to_lowercase(std::string text) {
  std::ranges::transform(text, text.begin(),
                         [](unsigned char character) { return std::tolower(character); });
  return text;
}

pugi::xml_node find_uuid_element(const pugi::xml_document& document) {
  static const pugi::xpath_query query("/domain/uuid | /domain/sysinfo/system/entry[@name='uuid']");
  return document.select_node(query).node();
}

// libvirt ignores hyphens and spaces between the digits.
std::string normalize_uuid(pugi::xml_node element) {
  constexpr std::size_t kDigitCount = 32;
  std::string uuid = convert_to_lowercase(element.text().as_string());
  std::erase_if(uuid, [](unsigned char character) {
    return character == '-' || std::isspace(character) != 0;
  });
  if (uuid.size() != kDigitCount ||
      uuid.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return {};
  }
  for (const std::size_t index : {8, 13, 18, 23}) {
    uuid.insert(index, "-");
  }
  return uuid;
}

// pugixml expands any character reference, so ASCII input can become invalid when it is rewritten.
Status check_encoding(const std::string& xml, const pugi::xml_document& document) {
  if (!is_valid_utf8(xml) || (xml.find("&#") != std::string::npos &&
                              !is_valid_utf8(format_node(document.child("domain"))))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml is not valid UTF-8, or has a reference to no Unicode character; "
                      "write a surrogate pair as one character, such as &#x1F600;");
  }
  return {};
}

DomainSize read_size(const pugi::xml_document& document) {
  const pugi::xml_node domain = document.child("domain");
  const pugi::xml_node memory = domain.child("memory");
  std::uint64_t cell_kib = 0;
  for (const pugi::xml_node cell : domain.child("cpu").child("numa").children("cell")) {
    cell_kib += read_kib(cell.attribute("memory").as_ullong(), cell);
  }
  const pugi::xml_node vcpu = domain.child("vcpu");
  return {std::max(cell_kib, read_kib(memory.text().as_ullong(), memory)),
          vcpu.attribute("current").as_uint(vcpu.text().as_uint(1))};
}

// QEMU accepts each option with one dash or two.
bool is_storage_option(const pugi::xpath_node& argument) {
  constexpr std::array kOptions{"-blockdev", "-drive",      "-fda", "-fdb",   "-fsdev",
                                "-hda",      "-hdb",        "-hdc", "-hdd",   "-mtdblock",
                                "-pflash",   "-readconfig", "-sd",  "-virtfs"};
  const std::string value = get_attribute(argument.node(), "value");
  return std::ranges::count(kOptions, value.substr(value.starts_with("--") ? 1 : 0)) != 0;
}

// Devices that write through the host's page cache or through another process.
Status check_other_writers(const pugi::xml_document& document, bool storage_enforces_epochs) {
  if (storage_enforces_epochs &&
      document.select_node("/domain/devices/hostdev[@type='scsi' or @type='scsi_host']")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a SCSI <hostdev> has no epoch; remove it, or set "
                      "storage_enforces_epochs = false");
  }
  static const pugi::xpath_query persistent_memory(
      "/domain/devices/memory[source/path and not(@access='private' or target/readonly)]");
  static const pugi::xpath_query file_systems("/domain/devices/filesystem[not(readonly)]");
  static const pugi::xpath_query arguments("/domain/*/*[local-name()='arg']");
  static const pugi::xpath_query external_disks(
      "/domain/devices/disk[@type='vhostuser' or @type='vhostvdpa']");
  if (document.select_node(persistent_memory)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a persistent <memory> device writes through the host's page "
                      "cache, which outlives a fenced VM; set access='private', or use a <disk>");
  }
  if (document.select_node(file_systems)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: a <filesystem> writes through the host's page cache, which "
                      "outlives a fenced VM; add <readonly/>, or mount it from inside the guest");
  }
  if (std::ranges::any_of(document.select_nodes(arguments), is_storage_option) ||
      document.select_node(external_disks)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "libvirt_xml: a vhostuser or vhostvdpa disk, or a disk on the QEMU command line, cannot be "
        "fenced; use a <disk> of type file, block or network");
  }
  return {};
}

// Refuses what identify_source() cannot name, so that a new feature of libvirt is never ignored.
// `image` is a writable <disk>, or <nvram>.
Status check_source_kinds(pugi::xml_node image) {
  static const pugi::xpath_query sources(
      ".//source[not(parent::reservations or ancestor::privateData)]");
  constexpr std::array kParents{"disk", "nvram", "backingStore", "mirror", "dataStore"};
  constexpr std::array kTypes{"file", "block", "volume", "network"};
  for (const pugi::xpath_node& source : image.select_nodes(sources)) {
    const pugi::xml_node parent = source.parent();
    const std::string name = parent.name();
    const std::string type = parent.attribute("type").as_string("file");
    if (std::ranges::count(kParents, name) == 0 || std::ranges::count(kTypes, type) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "libvirt_xml: the <source> of <{:.64} type='{:.64}'> cannot be fenced, or "
                        "compared with other VMs' disks; use a <disk> of type file, block, volume "
                        "or network",
                        name, type);
    }
  }
  return {};
}

Status check_data_stores(pugi::xml_node disk, const DefinitionContext& context) {
  for (const pugi::xml_node image : list_chain_images(disk)) {
    const pugi::xml_node data_store = get_data_store(image);
    if (data_store && (is_block_service_disk(data_store, false) ||
                       (image == disk && context.storage_enforces_epochs))) {
      return make_disk_error(disk,
                             "a <dataStore> has no epoch; use an image without a data file, or "
                             "storage other than the block service");
    }
  }
  return {};
}

Status check_disk(pugi::xml_node disk, const DefinitionContext& context) {
  if (is_writable(disk)) {
    QFENCE_RETURN_IF_ERROR(check_source_kinds(disk));
    QFENCE_RETURN_IF_ERROR(check_data_stores(disk, context));
  }
  if (is_block_service_disk(disk, context.storage_enforces_epochs)) {
    return check_export(disk, context.name);
  }
  if (context.storage_enforces_epochs && is_writable(disk)) {
    return make_disk_error(
        disk,
        "it is not an NBD export with an epoch; move it to the block service, or "
        "set storage_enforces_epochs = false");
  }
  return {};
}

// The block service would take the second disk's connection for a reconnection of the first.
Status check_distinct_exports(const pugi::xml_document& document,
                              const DefinitionContext& context) {
  std::multimap<std::string, pugi::xml_node> sources;
  for (const pugi::xml_node disk : list_disks(document)) {
    if (!is_nbd_disk(disk) || !is_writable(disk) || is_shareable(disk)) {
      continue;
    }
    const std::string name = get_nbd_disk_name(disk, context.name);
    const pugi::xml_node source = disk.child("source");
    for (auto [other, end] = sources.equal_range(name); other != end; ++other) {
      const bool may_share_shard =
          is_block_service_disk(disk, context.storage_enforces_epochs) &&
          is_block_service_disk(other->second.parent(), context.storage_enforces_epochs) &&
          (!source.child("host") || !other->second.child("host") ||
           get_server_address(source) == get_server_address(other->second));
      if (may_share_shard || identify_source(source) == identify_source(other->second)) {
        return make_disk_error(disk, fmt::format("another of the VM's disks is also the export "
                                                 "'{}'; give each <source> a name of its own",
                                                 name));
      }
    }
    sources.emplace(name, source);
  }
  return {};
}

Status check_obsolete_images(const pugi::xml_document& document) {
  const std::vector<std::string> identities = list_obsolete_images(document);
  for (const pugi::xml_node disk : list_disks(document)) {
    const std::string identity = identify_source(disk.child("source"));
    const WritableDisk aliased{find_aliased_image(document, identity)};
    const bool is_indistinguishable =
        !aliased.identity.empty() &&
        !(aliased.is_resolvable() && WritableDisk{identity}.is_resolvable());
    if (is_writable(disk) &&
        (is_indistinguishable || std::ranges::count(identities, identity) != 0)) {
      return make_obsolete_image_error(identity);
    }
  }
  return {};
}

Status check_firmware(const pugi::xml_document& document, const DefinitionContext& context) {
  if (context.storage_enforces_epochs &&
      document.select_node(
          "/domain/os/nvram | /domain/os[(@firmware='efi' or loader/@type='pflash') and "
          "not(loader/@stateless='yes')] | /domain/devices/pstore | "
          "/domain/devices/tpm/backend[@type='emulator' and not(@persistent_state='no')]")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a <pstore>, UEFI variables and TPM state have no epoch; set storage_enforces_epochs = "
        "false");
  }
  return check_source_kinds(document.child("domain").child("os").child("nvram"));
}

// The address depends only on `seed`, so applying an inventory again changes nothing. Its 32
// variable bits make a collision among 3,200 VMs about as likely as 1 in 800, and QEMU's usual
// prefix, 52:54:00, would leave 24 bits and 1 in 4.
std::string derive_mac_address(const std::string& seed) {
  boost::crc_32_type checksum;
  checksum.process_bytes(seed.data(), seed.size());
  const std::uint32_t bits = checksum.checksum();
  return fmt::format("52:54:{:02x}:{:02x}:{:02x}:{:02x}", bits >> 24U, (bits >> 16U) & 0xffU,
                     (bits >> 8U) & 0xffU, bits & 0xffU);
}

// libvirt generates a missing address anew for each transient domain, so the guest would find
// another network card after a failover.
void assign_mac_addresses(pugi::xml_document& document, const std::string& vm_name,
                          std::vector<std::string>& corrections) {
  std::size_t number = 0;
  for (const pugi::xpath_node& match : document.select_nodes("/domain/devices/interface")) {
    ++number;
    if (!match.node().select_node("self::*[@type='user'] | mac/@address")) {
      const std::string address = derive_mac_address(fmt::format("{}/{}", vm_name, number));
      set_attribute(ensure_child(match.node(), "mac"), "address", address);
      corrections.push_back(
          fmt::format("assigned MAC address {} to interface {}", address, number));
    }
  }
}

// A mode that is absent gets its default at the start.
void correct_disk_modes(pugi::xml_node disk, std::vector<std::string>& corrections) {
  const pugi::xml_node driver = disk.child("driver");
  const auto correct_mode = [&](const char* attribute, const char* value, const char* cause) {
    corrections.push_back(fmt::format("changed {}='{}' of disk {} to '{}', because {}", attribute,
                                      get_attribute(driver, attribute),
                                      get_attribute(disk.child("target"), "dev"), value, cause));
    driver.attribute(attribute) = value;
  };
  if (driver.attribute("cache") && !has_direct_io(disk)) {
    correct_mode("cache", get_direct_cache_mode(disk),
                 "the host's page cache outlives a fenced VM");
  }
  if (driver.attribute("io") && get_attribute(driver, "io") != "native" && has_host_file(disk)) {
    correct_mode("io", "native", "only then does QEMU's exit wait for its writes");
  }
}

}  // namespace

Status parse_domain(const std::string& xml, pugi::xml_document& document) {
  if (xml.find_first_not_of(" \n") == std::string::npos) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the VM has no libvirt_xml; run `qfence vm set NAME --libvirt-xml-file FILE`");
  }
  const pugi::xml_parse_result result = document.load_string(
      xml.c_str(), pugi::parse_default | pugi::parse_ws_pcdata | pugi::parse_comments);
  if (!result) {
    return make_error(ErrorCode::kInvalidArgument, "libvirt_xml line {}: {}",
                      1 + std::ranges::count(xml.substr(0, result.offset), '\n'),
                      result.description());
  }
  if (!document.child("domain")) {
    return make_error(ErrorCode::kInvalidArgument, "libvirt_xml: the root element is not <domain>");
  }
  return {};
}

Status check_devices(const pugi::xml_document& document, const DefinitionContext& context) {
  if (const DomainSize size = read_size(document);
      size.memory_kib > context.memory_mib * 1024 || size.vcpus > context.vcpus) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the domain has {} KiB and {} vCPUs, more than the VM's memory_mib={} and "
                      "vcpus={}; raise those or shrink the domain",
                      size.memory_kib, size.vcpus, context.memory_mib, context.vcpus);
  }
  for (const pugi::xml_node disk : list_disks(document)) {
    QFENCE_RETURN_IF_ERROR(check_disk(disk, context));
  }
  QFENCE_RETURN_IF_ERROR(check_distinct_exports(document, context));
  QFENCE_RETURN_IF_ERROR(check_firmware(document, context));
  return check_other_writers(document, context.storage_enforces_epochs);
}

Status check_document(const std::string& xml, const pugi::xml_document& document,
                      const DefinitionContext& context) {
  QFENCE_RETURN_IF_ERROR(check_encoding(xml, document));
  if (const pugi::xml_node uuid = find_uuid_element(document);
      uuid && normalize_uuid(uuid).empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "libvirt_xml: the UUID '{:.64}' does not have 32 hexadecimal digits; correct "
                      "it, or remove it to get one that is derived from the VM's name",
                      uuid.text().as_string());
  }
  QFENCE_RETURN_IF_ERROR(check_devices(document, context));
  return check_obsolete_images(document);
}

Result<CheckedDefinition> check_definition(const std::string& xml,
                                           const DefinitionContext& context) {
  pugi::xml_document document;
  QFENCE_RETURN_IF_ERROR(parse_domain(xml, document));
  QFENCE_RETURN_IF_ERROR(check_document(xml, document, context));
  std::vector<std::string> corrections = repair_devices(document);
  assign_mac_addresses(document, context.name, corrections);
  for (const pugi::xml_node disk : list_disks(document)) {
    if (is_writable(disk) && !is_block_service_disk(disk, context.storage_enforces_epochs)) {
      correct_disk_modes(disk, corrections);
    }
  }
  return CheckedDefinition{corrections.empty() ? xml : format_node(document.child("domain")),
                           corrections};
}

std::string get_domain_uuid(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  return normalize_uuid(find_uuid_element(document));
}

std::string derive_uuid(const std::string& vm_name) {
  const boost::uuids::name_generator_sha1 generate_uuid(boost::uuids::ns::url());
  return to_string(generate_uuid("urn:qfence:vm:" + vm_name));
}

std::string get_start_uuid(const pugi::xml_document& document, const std::string& vm_name) {
  const std::string uuid = normalize_uuid(find_uuid_element(document));
  return uuid.empty() ? derive_uuid(vm_name) : uuid;
}

std::string get_start_uuid(const std::string& xml, const std::string& vm_name) {
  return xml.empty() ? "" : get_start_uuid(parse_xml(xml), vm_name);
}

tl::unexpected<Error> make_uuid_conflict(const std::string& uuid, const std::string& other_vm) {
  return make_error(ErrorCode::kInvalidArgument,
                    "libvirt_xml: VM {} already has the UUID {}, and no host can run both; change "
                    "it, or remove it to get one that is derived from the VM's name",
                    other_vm, uuid);
}

// A unit is "b", "bytes", or a prefix with "B" for powers of 1000, or else of 1024.
std::uint64_t read_kib(std::uint64_t amount, pugi::xml_node element) {
  constexpr double kMaxKib = 1e15;  // The sum over all cells of a domain cannot overflow.
  const std::string unit = convert_to_lowercase(element.attribute("unit").as_string("k"));
  const std::size_t exponent = std::string_view("bkmgtpe").find(unit.substr(0, 1));
  const double base = unit.size() == 2 ? 1000 : 1024;
  const double kib = static_cast<double>(amount) * std::pow(base, exponent) / 1024;
  return exponent == std::string_view::npos
             ? 0
             : static_cast<std::uint64_t>(std::ceil(std::min(kib, kMaxKib)));
}

DomainSize get_domain_size(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  return read_size(document);
}

}  // namespace qfence
