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

TEST(WatchdogCodecTest, FixedVersionHasBytesOfReleasedVersion) {
  EXPECT_EQ(encode_watchdog_message(make_sample_report(), ProtocolVersion::kFixed),
            "\1\6\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\4\2\1\0\0\0x"s);
}

TEST(WatchdogCodecTest, ExtensibleVersionSkipsUnknownFieldsAndDefaultsMissingOnes) {
  InstanceReport expected = make_sample_report();
  std::string packet = encode_watchdog_message(expected, ProtocolVersion::kExtensible);
  packet += "new";
  packet[2] += 3;
  EXPECT_EQ(decode_report(packet), expected);

  const std::string fields = encode_watchdog_message(expected, ProtocolVersion::kFixed).substr(2);
  expected.attributes.clear();
  EXPECT_EQ(decode_report("\2\6"s + static_cast<char>(fields.size()) + "\0\0\0"s + fields),
            expected);
}

TEST_F(WatchdogProtocolTest, AnswersReleasedDaemonInItsVersionAndSkipsUnknownType) {
  start_host(60s);
  const auto read_first_answer = [&](const std::string& first_packet) {
    const FileDescriptor socket = connect_to_watchdog(directory).value();
    send_packet(socket.get(), first_packet);
    send_packet(socket.get(), encode_watchdog_message(Subscription()));
    std::optional<std::string> answer;
    EXPECT_TRUE(wait_until([&] { return answer || (answer = receive_packet(socket.get())); }));
    return answer.value_or("").substr(0, 2);
  };
  EXPECT_EQ(read_first_answer(encode_watchdog_message(Ping())), "\1\4");
  EXPECT_EQ(read_first_answer("\2\x7f\0\0\0\0"s), "\2\4");
}

TEST_F(WatchdogProtocolTest, ForwardsAttributesInBothDirections) {
  write_driver("while true; do dd bs=4096 count=1 status=none; done");
  start_host(60s);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStarting));
  EXPECT_TRUE(status.forwards_attributes);
  const FileDescriptor socket = connect_to_watchdog(directory).value();
  const InstanceRequest request{.incarnation = kIncarnation,
                                .vm = VmId(1),
                                .epoch = Epoch(7),
                                .attributes = {{"definition", "<a>\n b</a>"}}};
  send_packet(socket.get(), encode_watchdog_message(request, ProtocolVersion::kExtensible));
  ASSERT_TRUE(wait_until([&] { return reports[1].attributes == request.attributes; }));
  send_command(InstanceGoal::kStop);
  ASSERT_TRUE(wait_for_vm_phase(InstancePhase::kStopped));
  EXPECT_EQ(reports[1].attributes, request.attributes);
}

}  // namespace
}  // namespace qfence
