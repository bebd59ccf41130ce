#include "storage_helper/kernel/file_driver.h"
#include "storage_helper/kernel/scsi_driver.h"

int main() {
  using qfence::cluster_pb::DatastoreSpec;
  return qfence::run_storage_helper([](const DatastoreSpec& spec) {
    return spec.type() == DatastoreSpec::SCSI ? qfence::make_scsi_driver()
                                              : qfence::make_file_driver();
  });
}
