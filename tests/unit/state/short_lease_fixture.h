#pragma once

#include "core/state/datastores/storage_access.h"
#include "core/state/short_lease.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {

// A failover delay of 10 s. Datastores 1 and 2 are the pools "fast" and "slow", and 3 is on NFS.
class ShortLeaseFixture : public ClusterFixture {
 protected:
  ShortLeaseFixture() {
    execute("set_lease { lease_ms: 45000 }");
    update_settings("failover_delay_ms: 10000 on_lease_loss: PAUSE");
    int id = 0;
    for (const char* fields :
         {"name: 'fast' type: RBD pool: 'fast'", "name: 'slow' type: RBD pool: 'slow'",
          "name: 'filer' type: NFS path: '/srv/'"}) {
      execute(fmt::format("set_datastore {{ create_only: true datastore {{ {} }} }}", fields));
      ++id;
      for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
        set_health(host, id, "AVAILABLE");
      }
    }
  }

  void TearDown() override {
    const std::string snapshot = get_state().encode_snapshot();
    const Result<ClusterState> decoded = ClusterState::decode_snapshot(snapshot);
    ASSERT_TRUE(decoded) << decoded.error().message;
    EXPECT_EQ(decoded->encode_snapshot(), snapshot);
  }

  bool is_accepted(std::string_view operation, std::string_view fields,
                   std::string_view host = "r1-h1") {
    return submit_for_host(operation, host, fields).status.has_value();
  }

  void set_health(std::string_view host, int id, std::string_view health) {
    const Datastore& datastore = *get_datastores(get_state()).find_datastore(DatastoreId(id));
    EXPECT_TRUE(is_accepted(
        "report_datastore",
        fmt::format("datastore: {} health {{ attachment {{ health: {} version: {} }} }}", id,
                    health, datastore.get_attachment(get_host(host).id).version()),
        host));
  }

  // `content` is that of the <domain>.
  static std::string make_domain(std::string_view content) {
    return fmt::format("libvirt_xml: \"<domain>{}</domain>\"", content);
  }

  static std::string make_rbd_disk(std::string_view image, std::string_view children = "") {
    return fmt::format("<devices><disk><source protocol='rbd' name='{}'/>{}</disk></devices>",
                       image, children);
  }

  const ShortLeaseRecord& get_record() const { return get_host("r1-h1").short_lease; }
};

}  // namespace qfence
