#include "core/state/readiness/ready_check.h"

#include <gmock/gmock.h>

namespace qfence {
namespace {

using Kind = ReadyCheck::Kind;

TEST(ReadyCheckTest, ParsesEachKind) {
  for (const auto& [text, kind, target] : std::vector<std::tuple<std::string, Kind, std::string>>{
           {"agent", Kind::kAgent, ""},
           {"exec:pg_isready -d 'a b' && true", Kind::kExec, "pg_isready -d 'a b' && true"},
           {"tcp:db-1.example:5432", Kind::kTcp, "db-1.example:5432"},
           {"tcp:[::1]:22", Kind::kTcp, "[::1]:22"},
           {"http://192.0.2.1/health?a=b@c", Kind::kHttp, "http://192.0.2.1/health?a=b@c"},
           {"http:http://[::1]:80", Kind::kHttp, "http://[::1]:80"},
           {"http:https://app/", Kind::kHttp, "https://app/"}}) {
    const Result<ReadyCheck> check = parse_ready_check(text);
    ASSERT_TRUE(check) << check.error().message;
    EXPECT_EQ(check->kind, kind) << text;
    EXPECT_EQ(check->target, target);
  }
}

TEST(ReadyCheckTest, NamesTheParameterOfAnInvalidCheck) {
  for (const std::string& text : std::vector<std::string>{"",
                                                          "Agent",
                                                          "agent:",
                                                          "exec:",
                                                          "exec:  ",
                                                          "exec:a\nb",
                                                          "tcp:db",
                                                          "tcp::80",
                                                          "tcp:db:0",
                                                          "tcp:db:65536",
                                                          "tcp:::1:80",
                                                          "tcp:db/path:80",
                                                          "tcp:user@db:80",
                                                          "http:",
                                                          "http://",
                                                          "http:file:///etc/passwd",
                                                          "http://user:password@app/",
                                                          "http://app/a b",
                                                          "http://app:x",
                                                          "exec:" + std::string(1024, 'x')}) {
    const Result<ReadyCheck> check = parse_ready_check(text);
    ASSERT_FALSE(check) << text;
    EXPECT_THAT(check.error().message, testing::StartsWith("ready_check"));
  }
}

}  // namespace
}  // namespace qfence
