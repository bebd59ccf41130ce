#include "storage_helper/kernel/scsi/slot_blocks.h"

#include <algorithm>

namespace qfence {
namespace {

constexpr std::size_t kBlockCount = kSlotExtentBytes / kBlockBytes;
constexpr std::size_t kHeaderIndex = 0;
constexpr std::size_t kProbeIndex = 1;
constexpr std::size_t kScanBytes = 1 << 20;
constexpr std::string_view kLabelPrefix = "qfence slot volume, format 1\n";

std::string make_block(std::string text) {
  text.resize(kBlockBytes);
  return text;
}

bool is_zero(std::string_view data) { return data.find_first_not_of('\0') == std::string::npos; }

class Extent {
 public:
  Extent(BlockDevice& device, const SlotOperation& operation, std::uint64_t range)
      : device_(device),
        owner_(fmt::format("host {}, incarnation {}, range {}", operation.host,
                           operation.incarnation, range)),
        offset_((operation.extents.at(range) + 1) * kSlotExtentBytes),
        first_generation_(range * kSlotRangeSize + 1) {}

  Status read_blocks() {
    const Result<std::string> data = device_.read_bytes(offset_, kSlotExtentBytes);
    QFENCE_RETURN_IF_ERROR(data);
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      const auto block = std::string_view(*data).substr(index * kBlockBytes, kBlockBytes);
      is_written_[index] = !is_zero(block);
      if (is_written_[index] && block != make_content(index)) {
        return make_error(ErrorCode::kCorruptData, "it holds other data at offset {}",
                          offset_ + index * kBlockBytes);
      }
    }
    return {};
  }

  Status write_block(std::size_t index) {
    return device_.write_block(offset_ + index * kBlockBytes, make_content(index));
  }

  std::size_t get_index(SlotValue value) const {
    return 2 * (value.generation - first_generation_ + 1) +
           (value.winner == SlotWinner::kMarked ? 1 : 0);
  }

  // These use the result of the latest read_blocks().
  bool has_header() const { return is_written_[kHeaderIndex]; }
  SlotValue find_highest_value(SlotWinner side) const {
    SlotValue highest;
    for (SlotValue value{first_generation_, side}; get_index(value) < kBlockCount;
         ++value.generation) {
      highest = is_written_[get_index(value)] ? value : highest;
    }
    return highest;
  }

 private:
  std::string make_content(std::size_t index) const {
    return make_block(fmt::format("qfence slot of {}, block {}\n", owner_, index));
  }

  BlockDevice& device_;
  std::string owner_;
  std::uint64_t offset_;
  std::uint64_t first_generation_;
  std::array<bool, kBlockCount> is_written_{};
};

tl::unexpected<Error> make_missing_slot_error() {
  return make_error(ErrorCode::kNotFound, "{}", kMissingSlotMessage);
}

SlotWinner get_other_side(SlotWinner side) {
  return side == SlotWinner::kAlive ? SlotWinner::kMarked : SlotWinner::kAlive;
}

// Only the read after the write decides. The one before it spares the other side a defeat.
Result<SlotValue> contend_for_generation(Extent& extent, SlotValue value) {
  const SlotWinner other_side = get_other_side(value.winner);
  if (extent.find_highest_value(other_side).generation < value.generation) {
    QFENCE_RETURN_IF_ERROR(extent.write_block(extent.get_index(value)));
    QFENCE_RETURN_IF_ERROR(extent.read_blocks());
  }
  if (!extent.has_header()) {
    return make_missing_slot_error();
  }
  const SlotValue other_value = extent.find_highest_value(other_side);
  return other_value.generation >= value.generation ? other_value : value;
}

}  // namespace

SlotBlocks::SlotBlocks(BlockDevice& device, const std::string& cluster_id,
                       const std::string& location)
    : device_(device),
      label_(make_block(
          fmt::format("{}cluster {}\nlocation {}\n", kLabelPrefix, cluster_id, location))) {}

Result<bool> SlotBlocks::has_label() {
  const Result<std::string> block = device_.read_bytes(0, kBlockBytes);
  QFENCE_RETURN_IF_ERROR(block);
  if (*block == label_ || is_zero(*block)) {
    return *block == label_;
  }
  return make_error(ErrorCode::kCorruptData, "{}",
                    block->starts_with(kLabelPrefix)
                        ? "it has the slots of another cluster, or was moved; once no other "
                          "cluster uses it, fill it with zeros"
                        : "it holds other data at offset 0");
}

Result<std::optional<std::uint64_t>> SlotBlocks::find_data(std::uint64_t offset,
                                                           std::uint64_t end_offset) {
  for (; offset < end_offset; offset += kScanBytes) {
    const Result<std::string> data =
        device_.read_bytes(offset, std::min(kScanBytes, end_offset - offset));
    QFENCE_RETURN_IF_ERROR(data);
    if (!is_zero(*data)) {
      return offset + data->find_first_not_of('\0') / kBlockBytes * kBlockBytes;
    }
  }
  return std::nullopt;
}

Result<SlotValues> SlotBlocks::execute_operations(const std::vector<SlotOperation>& operations,
                                                  SlotWinner side) {
  const Result<bool> is_labelled = has_label();
  QFENCE_RETURN_IF_ERROR(is_labelled);
  SlotValues values;
  for (const SlotOperation& operation : operations) {
    const Result<SlotValue> value =
        *is_labelled ? execute_operation(operation, side) : make_missing_slot_error();
    // One damaged extent must not fail the leader's request for a whole rack.
    if (!value && value.error().code != ErrorCode::kNotFound &&
        (value.error().code != ErrorCode::kCorruptData || side == SlotWinner::kAlive)) {
      return tl::unexpected(value.error());
    }
    values.push_back(value ? std::optional(*value) : std::nullopt);
  }
  return values;
}

// An operation without a generation concerns every extent.
Result<SlotValue> SlotBlocks::execute_operation(const SlotOperation& operation, SlotWinner side) {
  std::optional<SlotValue> highest;
  for (const auto& [range, index] : operation.extents) {
    if (operation.generation != 0 && range != get_slot_range(operation.generation)) {
      continue;
    }
    Extent extent(device_, operation, range);
    QFENCE_RETURN_IF_ERROR(extent.read_blocks());
    if (!extent.has_header() && operation.kind != SlotOperation::Kind::kCreate) {
      return make_missing_slot_error();
    }
    if (const std::optional<SlotValue> value = operation.get_new_value()) {
      return contend_for_generation(extent, *value);
    }
    QFENCE_RETURN_IF_ERROR(extent.write_block(extent.has_header() ? kProbeIndex : kHeaderIndex));
    highest =
        std::max(highest.value_or(SlotValue()), extent.find_highest_value(get_other_side(side)));
  }
  return highest ? Result<SlotValue>(*highest) : make_missing_slot_error();
}

}  // namespace qfence
