#include "storage_helper/kernel/scsi/slot_blocks.h"

#include <gtest/gtest.h>

#include <functional>
#include <utility>

namespace qfence {
namespace {

using enum SlotOperation::Kind;
using enum SlotWinner;

class MemoryDevice : public BlockDevice {
 public:
  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
    run_hook();
    return content.substr(offset, size);
  }
  Status write_block(std::uint64_t offset, const std::string& block) override {
    run_hook();
    content.replace(offset, block.size(), block);
    return {};
  }

  std::string content = std::string(8 * kSlotExtentBytes, '\0');
  std::function<void()> hook;  // Runs once, after this many further accesses.
  int accesses_before_hook = 0;

 private:
  void run_hook() {
    if (hook && accesses_before_hook-- == 0) {
      std::exchange(hook, {})();
    }
  }
};

class SlotBlocksTest : public testing::Test {
 protected:
  SlotBlocksTest() { EXPECT_TRUE(blocks_.write_label()); }

  static SlotOperation make_operation(SlotOperation::Kind kind, std::uint64_t generation) {
    return {kind, 1, 1, generation, {{0, 2}, {1, 5}}};
  }
  Result<SlotValues> execute(SlotWinner side, SlotOperation::Kind kind,
                             std::uint64_t generation = 0) {
    return blocks_.execute_operations({make_operation(kind, generation)}, side);
  }
  std::optional<SlotValue> get_value(SlotWinner side, SlotOperation::Kind kind,
                                     std::uint64_t generation = 0) {
    return execute(side, kind, generation).value().at(0);
  }

  MemoryDevice device_;
  SlotBlocks blocks_{device_, "cluster", "unit+0"};
};

TEST_F(SlotBlocksTest, FirstSideWinsEachGenerationOfBothExtents) {
  EXPECT_EQ(get_value(kAlive, kCreate), SlotValue());
  for (std::uint64_t generation = 1; generation <= 2 * kSlotRangeSize; ++generation) {
    const SlotValue expected{generation, generation % 3 == 0 ? kMarked : kAlive};
    if (expected.winner == kMarked) {
      EXPECT_EQ(get_value(kMarked, kMark, generation), expected);
      EXPECT_EQ(get_value(kAlive, kProbe), expected);
    }
    EXPECT_EQ(get_value(kAlive, kWin, generation), expected);
    EXPECT_EQ(get_value(kMarked, kMark, generation), expected);
  }
  EXPECT_EQ(get_value(kAlive, kWin, 2 * kSlotRangeSize + 1), std::nullopt);
}

TEST_F(SlotBlocksTest, ExactlyOneSideWinsWhereverTheOtherOneInterruptsIt) {
  ASSERT_TRUE(execute(kAlive, kCreate));
  std::uint64_t generation = 0;
  for (const SlotWinner side : {kAlive, kMarked}) {
    const auto has_won = [&](SlotWinner contender) {
      return get_value(contender, contender == kAlive ? kWin : kMark, generation) ==
             SlotValue{generation, contender};
    };
    for (int access_count = 0; access_count < 4; ++access_count) {
      ++generation;
      bool has_other_won = false;
      device_.accesses_before_hook = access_count;
      device_.hook = [&] { has_other_won = has_won(side == kAlive ? kMarked : kAlive); };
      const bool has_first_won = has_won(side);
      EXPECT_NE(has_first_won, has_other_won) << access_count;
    }
  }
}

TEST_F(SlotBlocksTest, ProbeNeverReportsItsOwnSide) {
  ASSERT_TRUE(execute(kAlive, kCreate));
  ASSERT_TRUE(execute(kAlive, kWin, 1));
  EXPECT_EQ(get_value(kAlive, kProbe), SlotValue());
  EXPECT_EQ(get_value(kMarked, kProbe, 1), SlotValue(1, kAlive));
  ASSERT_TRUE(execute(kMarked, kMark, 2));
  EXPECT_EQ(get_value(kMarked, kProbe, 2), SlotValue(1, kAlive));
}

TEST_F(SlotBlocksTest, MissingSlotOrLabelFailsBothSidesWithoutAWrite) {
  for (const bool has_label : {true, false}) {
    if (!has_label) {
      ASSERT_TRUE(execute(kAlive, kCreate));
      device_.content.replace(0, kBlockBytes, kBlockBytes, '\0');
      EXPECT_EQ(get_value(kAlive, kCreate), std::nullopt);
    }
    const std::string content = device_.content;
    EXPECT_EQ(get_value(kAlive, kWin, 1), std::nullopt);
    EXPECT_EQ(get_value(kMarked, kMark, 1), std::nullopt);
    EXPECT_EQ(get_value(kMarked, kProbe, 1), std::nullopt);
    EXPECT_TRUE(device_.content == content);
  }
}

TEST_F(SlotBlocksTest, OtherDataIsNeverOverwritten) {
  const std::string labelled = device_.content;
  for (const std::size_t offset : {100UL, 3 * kSlotExtentBytes, 4 * kSlotExtentBytes - 1}) {
    device_.content = labelled;
    device_.content[offset] = 'x';
    const std::string content = device_.content;
    EXPECT_EQ(execute(kAlive, kCreate).error().code, ErrorCode::kCorruptData);
    std::ignore = execute(kMarked, kMark, 1);
    EXPECT_TRUE(device_.content == content);
  }
}

TEST_F(SlotBlocksTest, LabelOfAnotherClusterOrLocationIsRefused) {
  EXPECT_FALSE(SlotBlocks(device_, "other", "unit+0").has_label());
  EXPECT_FALSE(SlotBlocks(device_, "cluster", "unit+4096").has_label());
  EXPECT_EQ(blocks_.has_label(), true);
}

TEST_F(SlotBlocksTest, ExtentOfAnotherIncarnationIsRefusedAndSparesTheRestOfABatch) {
  ASSERT_TRUE(execute(kAlive, kCreate));
  SlotOperation other = make_operation(kMark, 1);
  other.incarnation = 2;
  EXPECT_EQ(blocks_.execute_operations({other, make_operation(kMark, 1)}, kMarked),
            SlotValues({std::nullopt, SlotValue{1, kMarked}}));
}

TEST_F(SlotBlocksTest, ScanFindsTheLastByte) {
  EXPECT_EQ(blocks_.find_data(kBlockBytes, device_.content.size()).value(), std::nullopt);
  device_.content.back() = 'x';
  EXPECT_EQ(blocks_.find_data(kBlockBytes, device_.content.size()).value(),
            device_.content.size() - kBlockBytes);
}

}  // namespace
}  // namespace qfence
