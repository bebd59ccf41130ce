#include <cstdint>
#include <string_view>

#include "core/node/node.h"
#include "core/state/founding.h"

namespace qfence {
namespace {

StoredState make_sole_voter_state() {
  cluster_pb::Founding founding;
  founding.set_cluster_id("fuzz");
  founding.set_cluster_name("fuzz");
  cluster_pb::HostSpec& host = *founding.add_hosts();
  host.set_name("h1");
  host.set_rack("r1");
  host.add_addresses("127.0.0.1:7400");
  host.set_api_address("127.0.0.1:7401");
  const ClusterState state = make_founding_state(founding, 0).value();
  return make_founding_state(make_configuration(state), state.encode_snapshot());
}

}  // namespace
}  // namespace qfence

// Delivers one peer message to a leader: routing, proposals and refusals.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  static const StoredState stored = make_sole_voter_state();
  node_pb::Envelope envelope;
  // raft_message_fuzzer covers these. A voter's committed payloads are trusted.
  if (envelope.ParseFromArray(data, static_cast<int>(size)) && envelope.has_raft()) {
    return -1;
  }
  Node node({.self = HostId(1), .random_seed = 1}, stored, std::nullopt, MonotonicTime(1s));
  for (MonotonicTime now(1s); now < MonotonicTime(8s); now += 500ms) {
    if (node.get_raft().is_leader()) {
      node.handle_message(HostId(2), {reinterpret_cast<const char*>(data), size}, now);
    }
    if (const NodeOutput output = node.take_output(now, 0); output.write) {
      node.handle_persisted(output.write->sequence, now);
    }
  }
  node.get_state().check_invariants().or_else([](const Error&) { std::abort(); });
  return 0;
}
