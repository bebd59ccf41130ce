#include <csignal>

#include "slots/writer/slot_writer.h"
#include "storage_helper/kernel/file_driver.h"
#include "storage_helper/kernel/nfs/nfs_slot_store.h"
#include "storage_helper/kernel/scsi_driver.h"

// Without arguments it is a helper of qfenced, and otherwise the watchdog's slot writer.
int main(int argument_count, char** argument_values) try {
  using namespace qfence;
  std::signal(SIGPIPE, SIG_IGN);  // libtirpc sends with write().
  if (argument_count == 1) {
    return run_storage_helper([](const cluster_pb::DatastoreSpec& spec) {
      return spec.type() == cluster_pb::DatastoreSpec::SCSI ? make_scsi_driver()
                                                            : make_file_driver(spec);
    });
  }
  CLI::App parser("Writes a host's slot on an NFSv4 datastore, as a child of qfence-watchdog");
  std::string path;
  parser.add_option("--path", path, "The datastore's directory")->required();
  return run_slot_writer(parser, argument_count, argument_values,
                         [&](const std::string& cluster_id) {
                           SlotStores stores;
                           stores.push_back(make_nfs_slot_store(path, cluster_id));
                           return stores;
                         });
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-storage: %s\n", error.what());
  return 1;
}
