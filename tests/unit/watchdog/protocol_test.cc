#include "unit/watchdog/watchdog_fixture.h"
#include "watchdog/protocol/messages.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

using namespace std::string_literals;
using WatchdogProtocolTest = WatchdogFixture;

InstanceReport make_sample_report() {
  return {VmId(1), Epoch(2), InstancePhase::kStopped, StopCause::kCrashed, "x", {{"a", "b\nc"}}};
}

InstanceReport decode_report(const std::string& packet) {
  return std::get<InstanceReport>(decode_watchdog_message(packet).value());
}

TEST(WatchdogCodecTest, SkipsUnknownFieldsAndDefaultsMissingOnes) {
  InstanceReport expected = make_sample_report();
  std::string packet = encode_watchdog_message(expected);
  packet += "new";
  packet[2] += 3;
  EXPECT_EQ(decode_report(packet), expected);

  expected.attributes.clear();
  EXPECT_EQ(decode_report("\2\6\x17\0\0\0\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\4\2\1\0\0\0x"s),
            expected);
}

TEST(WatchdogCodecTest, DecodesExtensionOfPreviousRelease) {
  const auto extension = std::get<LeaseExtension>(
      decode_watchdog_message("\1\2\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3\0\0\0\0\0\0\0"s).value());
  EXPECT_EQ(extension.incarnation, Incarnation(1));
  EXPECT_EQ(extension.deadline, MonotonicTime(2ns));
  EXPECT_EQ(extension.stop_budget, 3ns);
  EXPECT_EQ(extension.send_time, std::nullopt);
}

TEST(WatchdogCodecTest, CarriesShortLease) {
  const WatchdogPolicy policy{
      .short_lease = {
          10s, {{.store = {3, 4}, .command = {"/bin/a", "b"}}}, SlotGeneration(5), true}};
  EXPECT_EQ(
      std::get<WatchdogPolicy>(decode_watchdog_message(encode_watchdog_message(policy)).value()),
      policy);
  const WatchdogStatus status{
      .short_lease = {
          SlotGeneration(6), true, 11500ms, {{3, 4}}, WatchdogBlocker::kPolicyChanged, "detail"}};
  EXPECT_EQ(
      std::get<WatchdogStatus>(decode_watchdog_message(encode_watchdog_message(status)).value()),
      status);
}

TEST_F(WatchdogProtocolTest, SkipsUnknownTypeAndAnswersDaemonOfPreviousRelease) {
  start_host(60s);
  const FileDescriptor socket = connect_to_watchdog(directory).value();
  send_packet(socket.get(), "\2\x7f\0\0\0\0"s);
  send_packet(socket.get(), "\1\0\0\0\0\0"s);
  std::optional<std::string> answer;
  ASSERT_TRUE(wait_until([&] { return answer || (answer = receive_packet(socket.get())); }));
  EXPECT_TRUE(std::holds_alternative<WatchdogInfo>(decode_watchdog_message(*answer).value()));
}

TEST_F(WatchdogProtocolTest, ForwardsAttributesInBothDirections) {
  write_driver("while true; do dd bs=4096 count=1 status=none; done");
  start_host(60s);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStarting));
  const FileDescriptor socket = connect_to_watchdog(directory).value();
  const InstanceRequest request{.incarnation = kIncarnation,
                                .vm = VmId(1),
                                .epoch = Epoch(7),
                                .attributes = {{"definition", "<a>\n b</a>"}}};
  send_packet(socket.get(), encode_watchdog_message(request));
  ASSERT_TRUE(wait_until([&] { return reports[1].attributes == request.attributes; }));
  send_command(InstanceGoal::kStop);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
  EXPECT_EQ(reports[1].attributes, request.attributes);
}

}  // namespace
}  // namespace qfence
