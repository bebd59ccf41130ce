#include "core/guest/cpu_property_filter.h"

#include <gmock/gmock.h>

#include <map>

namespace qfence {
namespace {

class CpuPropertyFilterTest : public testing::Test, public CpuPropertyStore {
 protected:
  std::optional<std::set<std::string>> load_names(const std::string& fingerprint) override {
    return names_.contains(fingerprint) ? std::optional(names_.at(fingerprint)) : std::nullopt;
  }
  void save_names(const std::string& fingerprint, const std::set<std::string>& names) override {
    names_[fingerprint] = names;
  }

  static QmpValue answer_query(const QmpValue& command, const QmpValue& cpu) {
    const std::string property = get_text(get_member(command, "arguments"), "property");
    if (!property.empty()) {
      return {{cpu.contains(property) ? "return" : "error", cpu.value(property, QmpValue())}};
    }
    QmpValue entries = QmpValue::array();
    for (const auto& [name, value] : cpu.items()) {
      if (value.is_boolean()) {
        entries.push_back({{"name", name}});
      }
    }
    return {{"return", entries}};
  }

  // Returns the boolean properties that libvirtd reads from a QEMU whose CPU has those of `cpu`.
  std::vector<std::string> launch_guest(const QmpValue& cpu) {
    QmpSession session;
    CpuPropertyFilter filter(session, *this);
    const auto execute = [&](const std::string& name, const std::string& property) {
      const QmpValue arguments{{"path", "/machine/unattached/device[0]"}, {"property", property}};
      session.handle_client_line({format_message({{"execute", name}, {"arguments", arguments}})});
      if (session.peek_command() != nullptr && !filter.handle_command()) {
        session.forward_command(session.take_command());
      }
      QmpOutput output = session.take_output();
      for (const QmpLine& line : output.to_qemu) {
        session.handle_qemu_line(format_message(answer_query(QmpValue::parse(line.text), cpu)));
      }
      std::ranges::copy(session.take_output().to_client, std::back_inserter(output.to_client));
      return QmpValue::parse(output.to_client.back().text);
    };
    session.handle_connect();
    session.handle_qemu_line(R"({"QMP":{}})");
    execute("qmp_capabilities", "");
    const QmpValue list = execute("qom-list", "");
    std::vector<std::string> names;
    for (const QmpValue& entry : list["return"]) {
      EXPECT_EQ(execute("qom-get", entry["name"])["return"],
                cpu[names.emplace_back(entry["name"])]);
    }
    execute("qom-get", "unavailable-features");
    return names;
  }

  std::map<std::string, std::set<std::string>> names_;
};

TEST_F(CpuPropertyFilterTest, OmitsOnlyTheFalsePropertiesOfAnEqualCpu) {
  QmpValue cpu{{"avx", false}, {"sse", true}, {"feature-words", 1}, {"unavailable-features", {}}};
  EXPECT_THAT(launch_guest(cpu), testing::ElementsAre("avx", "sse"));
  EXPECT_THAT(launch_guest(cpu), testing::ElementsAre("sse"));
  for (const char* property : {"feature-words", "unavailable-features"}) {
    cpu[property] = 2;
    EXPECT_THAT(launch_guest(cpu), testing::ElementsAre("avx", "sse")) << property;
  }
}

TEST_F(CpuPropertyFilterTest, OmitsNothingWithoutCpuidWords) {
  const QmpValue cpu{{"sve", false}, {"unavailable-features", {}}};
  launch_guest(cpu);
  EXPECT_THAT(launch_guest(cpu), testing::ElementsAre("sve"));
}

}  // namespace
}  // namespace qfence
