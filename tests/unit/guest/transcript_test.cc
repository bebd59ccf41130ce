#include <gmock/gmock.h>

#include "unit/guest/transcript_run.h"

namespace qfence {
namespace {

class TranscriptTest : public testing::TestWithParam<std::tuple<const char*, Fault>> {};

TEST_P(TranscriptTest, FaultAtAnyStepLosesNoWrite) {
  const auto [file_name, fault] = GetParam();
  const std::vector<Transcript> transcripts = read_transcripts(file_name);
  ASSERT_EQ(transcripts.size(), 13U);
  for (const Transcript& transcript : transcripts) {
    for (int step = 0;; ++step) {
      TranscriptRun run(transcript, step);
      const bool has_fault = run.run_with_fault(fault, step);
      ASSERT_THAT(run.get_violations(), testing::IsEmpty())
          << transcript.operation << ", with the fault at step " << step;
      if (!has_fault || fault == Fault::kLeaderChange || fault == Fault::kOperatorPause) {
        ASSERT_TRUE(run.has_completed()) << transcript.operation << ", step " << step;
      }
      if (!has_fault) {
        break;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(RecordedVersions, TranscriptTest,
                         testing::Combine(testing::Values("libvirt-9.jsonl", "libvirt-11.jsonl"),
                                          testing::Values(Fault::kLibvirtdCrash,
                                                          Fault::kLeaderChange, Fault::kQuorumLoss,
                                                          Fault::kFreeze, Fault::kOperatorPause)));

TEST(TranscriptCheckTest, DetectsAGuestThatContinuesBeforeTheCommit) {
  const Transcript snapshot = read_transcripts("libvirt-9.jsonl").front();
  std::set<std::string> violations;
  for (int step = 0;; ++step) {
    TranscriptRun run(snapshot, step);
    run.skip_commits();
    if (!run.run_with_fault(Fault::kLeaderChange, step)) {
      break;
    }
    violations.insert(run.get_violations().begin(), run.get_violations().end());
  }
  EXPECT_THAT(violations, testing::Contains("a restart would lose writes"));
}

}  // namespace
}  // namespace qfence
