#include "slots/block_slot_store.h"
#include "slots/writer/slot_writer.h"

int main(int argument_count, char** argument_values) try {
  using namespace qfence;
  CLI::App parser("Writes a host's slots on the block service, as a child of qfence-watchdog");
  std::vector<std::string> servers;
  std::string tls_directory;
  parser.add_option("--server", servers, "IP:PORT of a shard; repeat for each shard, in order")
      ->required()
      ->allow_extra_args(false);
  parser.add_option("--tls-directory", tls_directory,
                    "Use TLS, with ca-cert.pem, client-cert.pem and client-key.pem from here");
  return run_slot_writer(
      parser, argument_count, argument_values,
      [&](const std::string& cluster_id) -> Result<SlotStores> {
        SlotStores stores;
        for (const std::string& server : servers) {
          const std::optional<SocketAddress> address = parse_socket_address(server);
          if (!address) {
            return make_error(ErrorCode::kInvalidArgument,
                              "--server '{}': expected a numeric IP:PORT", server);
          }
          stores.push_back(make_block_slot_store(
              {cluster_id, static_cast<std::uint32_t>(stores.size()), *address, tls_directory}));
        }
        return stores;
      });
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-slots: %s\n", error.what());
  return 1;
}
