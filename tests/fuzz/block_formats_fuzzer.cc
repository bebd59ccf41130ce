#include "blockd/epoch_file.h"
#include "blockd/ip_network.h"
#include "simvm/record_ring.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence;
  std::string input(reinterpret_cast<const char*>(data), size);
  std::ignore = nbd::parse_export_name(input);
  std::ignore = parse_socket_address(input);
  std::ignore = blockd::IpNetwork::parse_network(input);
  std::ignore = blockd::decode_epoch_file(input);
  input.resize(simvm::kRingBytes);
  std::ignore = simvm::find_last_sequence(input);
  std::ignore =
      blockd::decode_epoch_file(fmt::format("{:511}\n", "qfence-blockd epochs, version 1") + input);
  return 0;
}
