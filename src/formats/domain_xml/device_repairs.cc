#include "formats/domain_xml/device_repairs.h"

#include <algorithm>
#include <set>

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

// libvirt numbers the threads that <iothreadids> omits with the lowest free ids.
std::set<unsigned int> list_io_threads(pugi::xml_node domain) {
  constexpr unsigned int kMaxIoThreadCount = 4096;
  std::set<unsigned int> ids;
  for (const pugi::xml_node thread : domain.child("iothreadids").children("iothread")) {
    ids.insert(thread.attribute("id").as_uint());
  }
  const unsigned int count =
      std::min(domain.child("iothreads").text().as_uint(), kMaxIoThreadCount);
  for (unsigned int id = 1; ids.size() < count; ++id) {
    ids.insert(id);
  }
  return ids;
}

void define_io_threads(pugi::xml_node domain, std::vector<std::string>& corrections) {
  std::set<unsigned int> ids = list_io_threads(domain);
  for (const pugi::xpath_node& match : domain.select_nodes(
           "devices/*/driver/@iothread | devices/*/driver/iothreads/iothread/@id")) {
    if (const unsigned int id = match.attribute().as_uint(); id != 0 && ids.insert(id).second) {
      ensure_child(domain, "iothreads").text() = ids.size();
      set_attribute(ensure_child(domain, "iothreadids").append_child("iothread"), "id",
                    std::to_string(id));
      corrections.push_back(fmt::format("defined I/O thread {}, which a device uses", id));
    }
  }
}

void remove_qcow2_options(pugi::xml_node disk, std::vector<std::string>& corrections) {
  pugi::xml_node driver = disk.child("driver");
  if (driver.attribute("type") && get_disk_format(disk) != "qcow2" &&
      (driver.child("metadata_cache") || driver.attribute("discard_no_unref"))) {
    driver.remove_child("metadata_cache");
    driver.remove_attribute("discard_no_unref");
    corrections.push_back(fmt::format("removed the qcow2 options of disk {}, whose format is {}",
                                      get_attribute(disk.child("target"), "dev"),
                                      get_disk_format(disk)));
  }
}

}  // namespace

std::vector<std::string> restore_transient_sources(pugi::xml_document& document) {
  std::vector<std::string> corrections;
  for (pugi::xml_node disk : list_disks(document)) {
    const std::string overlay = get_attribute(disk.child("source"), "file");
    const std::string path = overlay.substr(0, overlay.rfind(".TRANSIENT-"));
    const pugi::xml_node image = disk.child("backingStore");
    if (!disk.child("transient") || path == overlay ||
        (image && get_source_path(image.child("source")) != path)) {
      continue;
    }
    set_attribute(disk.child("source"), "file", path);
    if (image) {
      set_attribute(ensure_child(disk, "driver"), "type",
                    image.child("format").attribute("type").as_string("raw"));
      disk.remove_child("source");
      disk.append_copy(image.child("source"));
      disk.append_copy(image.child("backingStore"));
      disk.remove_child(image);
    }
    corrections.push_back(fmt::format("replaced the temporary overlay of disk {} by its image {}",
                                      get_attribute(disk.child("target"), "dev"), path));
  }
  return corrections;
}

std::vector<std::string> repair_devices(pugi::xml_document& document) {
  std::vector<std::string> corrections = restore_transient_sources(document);
  define_io_threads(document.child("domain"), corrections);
  for (const pugi::xml_node disk : list_disks(document)) {
    remove_qcow2_options(disk, corrections);
  }
  return corrections;
}

}  // namespace qfence
