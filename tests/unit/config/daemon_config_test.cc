#include "config/daemon_config.h"

#include <gtest/gtest.h>

#include "config/toml_reader.h"

namespace qfence {
namespace {

std::filesystem::path get_state_directory(const std::string& path, const std::string& text) {
  const toml::table table =
      parse_toml("listen = ['127.0.0.1:1']\napi_listen = '127.0.0.1:2'\n" + text, path).value();
  return read_daemon_config(TomlReader(table, path)).value().state_directory;
}

TEST(DaemonConfig, InstalledDaemonKeepsItsStateOutsideEtc) {
  EXPECT_EQ(get_state_directory(kDefaultDaemonConfigPath, ""), "/var/lib/qfence");
  EXPECT_EQ(get_state_directory(kDefaultDaemonConfigPath, "state_directory = 'log'"),
            "/etc/qfence/log");
  EXPECT_EQ(get_state_directory("/srv/h1/qfenced.toml", ""), "/srv/h1/state");
}

TEST(DaemonConfig, ProbePathsAreRelativeToTheFile) {
  const toml::table table = parse_toml(
                                "listen = ['127.0.0.1:1']\napi_listen = '127.0.0.1:2'\n"
                                "storage_probe_paths = ['a', '/b']",
                                "/srv/q.toml")
                                .value();
  EXPECT_EQ(read_daemon_config(TomlReader(table, "/srv/q.toml"))
                .value()
                .runtime.value()
                .storage_probe_paths,
            (std::vector<std::string>{"/srv/a", "/b"}));
}

}  // namespace
}  // namespace qfence
