#include "libvirt/migration/incoming_migration.h"

#include "formats/domain_xml/device_comparison.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"

namespace qfence {
namespace {

class MigrationReceiver : public SupervisorModule {
 public:
  explicit MigrationReceiver(SupervisedDomain& domain) : domain_(domain) {}

  void handle_line(const std::string& line) override {
    if (line != "resume" || !domain_.is_standby()) {
      return;
    }
    if (const std::string devices = domain_.get_control().get_directives().source_devices();
        !devices.empty()) {
      if (const Status status = check_arrived_disks(domain_.get_status().live_xml, devices,
                                                    domain_.get_options().name);
          !status) {
        exit_with_line("error " + status.error().message);
      }
    }
    domain_.end_standby();
    domain_.request_resume(true);
  }

  MonotonicTime update(MonotonicTime /*now*/) override { return MonotonicTime::max(); }

 private:
  SupervisedDomain& domain_;
};

}  // namespace

Status check_arrived_disks(const std::string& live_xml, const std::string& source_devices,
                           const std::string& vm_name) {
  const pugi::xml_document source = parse_xml(source_devices);
  const pugi::xml_document target = parse_xml(extract_devices(live_xml));
  for (const DeviceChange& change : compare_devices(source, target, DeviceRules::kCurrent)) {
    const bool has_same_image =
        change.stored && change.live && has_same_source(change.stored, change.live, vm_name) &&
        (!change.stored.child("mirror") || is_expected_mirror(change.stored));
    if (change.key.starts_with("disk") && is_writable(change.live ? change.live : change.stored) &&
        !has_same_image) {
      return make_error(ErrorCode::kConflict,
                        "the migration's target has not opened the last image of {}", change.key);
    }
  }
  return {};
}

std::unique_ptr<SupervisorModule> make_migration_receiver(SupervisedDomain& domain) {
  return std::make_unique<MigrationReceiver>(domain);
}

}  // namespace qfence
