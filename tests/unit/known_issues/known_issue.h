#pragma once

#include <gtest/gtest.h>

// The final check of a test for one of the manual's known issues. GoogleTest has no expected
// failures, so a false `is_promise_kept` skips the test with `description`.
#define CHECK_KNOWN_ISSUE(is_promise_kept, description) \
  if (!(is_promise_kept)) GTEST_SKIP() << "known issue: " << (description)
