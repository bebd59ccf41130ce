#include "slots/writer/slot_writer.h"
#include "storage_helper/rbd/rbd_driver.h"
#include "storage_helper/rbd/rbd_slot_store.h"

// Without arguments it is a helper of qfenced, and otherwise the watchdog's slot writer.
int main(int argument_count, char** argument_values) try {
  using namespace qfence;
  if (argument_count == 1) {
    return run_storage_helper(make_rbd_driver);
  }
  CLI::App parser("Writes a host's slot in a Ceph pool, as a child of qfence-watchdog");
  cluster_pb::DatastoreSpec spec;
  std::vector<std::string> monitors;
  parser.add_option("--pool", *spec.mutable_pool(), "The pool")->required();
  parser.add_option("--user", *spec.mutable_user(), "The cephx user")->required();
  parser.add_option("--keyring", *spec.mutable_keyring(), "The path of that user's keyring");
  // With extra arguments, the parser would take an IPv6 address in brackets for a list.
  parser.add_option("--monitor", monitors, "HOST or HOST:PORT; repeatable")
      ->allow_extra_args(false);
  return run_slot_writer(parser, argument_count, argument_values,
                         [&](const std::string& cluster_id) {
                           spec.mutable_monitors()->Assign(monitors.begin(), monitors.end());
                           SlotStores stores;
                           stores.push_back(make_rbd_slot_store(spec, cluster_id));
                           return stores;
                         });
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-rbd: %s\n", error.what());
  return 1;
}
