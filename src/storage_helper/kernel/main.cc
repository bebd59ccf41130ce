#include <csignal>

#include "slots/writer/slot_writer.h"
#include "storage_helper/kernel/file_driver.h"
#include "storage_helper/kernel/nfs/nfs_slot_store.h"
#include "storage_helper/kernel/scsi/scsi_driver.h"
#include "storage_helper/kernel/scsi/scsi_slot_stores.h"

// Without arguments it is a helper of qfenced, and otherwise the watchdog's slot writer.
int main(int argument_count, char** argument_values) try {
  using namespace qfence;
  std::signal(SIGPIPE, SIG_IGN);  // libtirpc and libiscsi send with write().
  if (argument_count == 1) {
    return run_storage_helper([](const cluster_pb::DatastoreSpec& spec) {
      return spec.type() == cluster_pb::DatastoreSpec::SCSI ? make_scsi_driver(spec)
                                                            : make_file_driver(spec);
    });
  }
  CLI::App parser("Writes a host's slot on NFSv4 or iSCSI, as a child of qfence-watchdog");
  std::string path;
  std::string slot_volume;
  std::uint16_t volume_id = 0;
  SlotExtentIndexes extents;
  CLI::App& store = *parser.add_option_group("store")->require_option(1);
  store.add_option("--path", path, "NFSv4: the datastore's directory");
  CLI::Option* volume = store.add_option("--slot-volume", slot_volume, "iSCSI: the device");
  volume->needs(parser.add_option("--volume-id", volume_id, "The slot volume's id"));
  parser.add_option("--extent", extents, "RANGE,INDEX of an extent of the slot")->delimiter(',');
  return run_slot_writer(
      parser, argument_count, argument_values, [&](const std::string& cluster_id) {
        SlotStores stores;
        stores.push_back(slot_volume.empty()
                             ? make_nfs_slot_store(path, cluster_id, SlotWinner::kAlive)
                             : make_iscsi_slot_store(
                                   slot_volume, std::bind_front(find_iscsi_volume, slot_volume),
                                   cluster_id, volume_id, extents));
        return stores;
      });
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-storage: %s\n", error.what());
  return 1;
}
