#include "base/check.h"
#include "blockd/nbd_session.h"

namespace qfence::blockd {
namespace {

constexpr std::uint64_t kExportBytes = 1 << 16;

// Checks the preconditions that the session owes its backend.
class CheckingBackend final : public ExportBackend {
 public:
  Result<std::uint64_t> query_export(const nbd::ExportName& name) override {
    QFENCE_CHECK(nbd::parse_export_name(nbd::format_export_name(name)) == name,
                 "the export name does not round-trip");
    return kExportBytes;
  }
  void open_export(const nbd::ExportName& name, OpenCompletion completion) override {
    is_open_ = true;
    completion(query_export(name));
  }
  bool has_image(const std::string& /*disk*/) const override { return true; }
  void exchange_label(const std::string& /*disk*/, const std::string& label,
                      LabelCompletion completion) override {
    completion(label);
  }
  void claim_service(std::uint64_t /*epoch*/, std::function<void()> completion) override {
    completion();
  }
  void execute_slot_request(const nbd::SlotRequest& request, SlotCompletion completion) override {
    completion(SlotValues(request.operations.size()));
  }
  void read_range(std::uint64_t offset, std::uint32_t length, ReadCompletion completion) override {
    completion(check_range(offset, length), std::string(length, '\0'));
  }
  void write_range(std::uint64_t offset, std::string_view data, IoCompletion completion) override {
    completion(check_range(offset, data.size()));
  }
  void flush_data(IoCompletion completion) override { completion(check_range(0, 0)); }
  bool is_open() const { return is_open_; }

 private:
  std::uint32_t check_range(std::uint64_t offset, std::size_t length) const {
    QFENCE_CHECK(is_open_ && offset <= kExportBytes && offset + length <= kExportBytes,
                 "is_open={} offset={} length={}", is_open_, offset, length);
    return nbd::kSuccess;
  }

  bool is_open_ = false;
};

void run_session(std::string_view prefix, std::string_view input, bool requires_tls) {
  CheckingBackend backend;
  NbdSession session(backend, requires_tls, [] {});
  const std::string padding(nbd::kRequestHeaderBytes, '\0');  // Completes the last header.
  const std::size_t split_index = input.size() / 2;
  for (const auto part : {prefix, input.substr(0, split_index), input.substr(split_index),
                          std::string_view(padding)}) {
    session.append_input(part);
    while (!session.process_input()) {
      session.take_output();
    }
  }
  QFENCE_CHECK(!backend.is_open() || session.is_tls_started() == requires_tls,
               "an export was opened without TLS");
}

// Without this prefix, the fuzzer does not find its way to the transmission phase.
std::string make_transmission_prefix() {
  std::string prefix(sizeof(std::uint32_t), '\0');
  prefix += nbd::encode_option(nbd::kOptionExportName, "db/epoch=1/host=a");
  nbd::append_integers(prefix, nbd::kRequestMagic);
  return prefix;
}

}  // namespace
}  // namespace qfence::blockd

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace qfence::blockd;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  for (const bool requires_tls : {false, true}) {
    run_session("", input, requires_tls);
    run_session(make_transmission_prefix(), input, requires_tls);
  }
  return 0;
}
