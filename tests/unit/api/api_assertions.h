#pragma once

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "api/api_harness.h"
#include "formats/json/json.h"

namespace qfence {

inline Json request_json(ApiHarness& api, const std::string& request_line,
                         const std::string& body = {}) {
  const HttpResponse response = api.send_request(request_line, body);
  EXPECT_EQ(response.status, 200) << request_line << ": " << response.body;
  return Json::parse(response.body);
}

inline void PrintTo(const HttpResponse& response, std::ostream* output) {
  *output << response.status << ' ' << response.body;
}

// Matches an HttpResponse.
inline auto is_refusal(int status, const std::string& message_part) {
  using testing::Field, testing::HasSubstr;
  return testing::AllOf(Field(&HttpResponse::status, status),
                        Field(&HttpResponse::body, HasSubstr(R"("outcome":"refused")")),
                        Field(&HttpResponse::body, HasSubstr(message_part)));
}

}  // namespace qfence
