// The first byte selects a route. The rest is a suffix of its target, a newline and the body.

#include "api/api_harness.h"
#include "base/check.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) {
    return 0;
  }
  qfence::ApiHarness api(3);
  const qfence::Route& route = api.service.get_routes()[data[0] % api.service.get_routes().size()];
  const char* name = route.path.starts_with("/v1/hosts") ? "r1-h1" : "vm-1";
  const std::string path = fmt::format(fmt::runtime(route.path), fmt::arg("name", name));
  const std::string input = std::string(data + 1, data + size) + '\n';
  const std::size_t suffix_length = input.find('\n');

  const qfence::HttpResponse response = api.send_request(
      route.method + ' ' + path + input.substr(0, suffix_length), input.substr(suffix_length + 1));
  QFENCE_CHECK(response.status < 500, "status {}: {}", response.status, response.body);
  const qfence::Status invariants = api.backend.model.get_state().check_invariants();
  QFENCE_CHECK(invariants, "{}", invariants.error().message);
  return 0;
}
