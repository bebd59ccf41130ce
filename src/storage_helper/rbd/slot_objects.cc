#include "storage_helper/rbd/slot_objects.h"

#include <array>
#include <deque>
#include <memory>
#include <sstream>

#include "storage_helper/rbd/ceph_client.h"

namespace qfence {
namespace {

constexpr const char* kSlotAttribute = "qfence.slot";
constexpr const char* kProbeAttribute = "qfence.probe";

// The C API compares attributes as strings. With a fixed width, that is the order of the numbers.
std::string format_slot(std::uint64_t incarnation, const SlotValue& value = {}) {
  return fmt::format("{:020} {:020} {}", incarnation, value.generation,
                     static_cast<unsigned>(value.winner));
}

// Empty if `text` belongs to another incarnation.
Result<std::optional<SlotValue>> parse_slot(const std::string& text, std::uint64_t incarnation) {
  std::uint64_t stored_incarnation = 0;
  SlotValue value;
  unsigned winner = 0;
  std::istringstream(text) >> stored_incarnation >> value.generation >> winner;
  value.winner = static_cast<SlotWinner>(winner);
  if (value.winner > SlotWinner::kMarked || format_slot(stored_incarnation, value) != text) {
    return make_error(ErrorCode::kCorruptData, "the attribute {} is not a slot", kSlotAttribute);
  }
  return stored_incarnation == incarnation ? std::optional(value) : std::nullopt;
}

// The calls for one operation, of which at most one is in progress.
class SlotObjectCalls {
 public:
  SlotObjectCalls(rados_ioctx_t pool, const std::string& cluster_id, const SlotOperation& operation)
      : pool_(pool),
        object_(fmt::format("qfence_slot.{}.{}", cluster_id, operation.host)),
        operation_(operation) {}
  SlotObjectCalls(const SlotObjectCalls&) = delete;
  ~SlotObjectCalls() { wait_for_call(); }

  void start_write() {
    const WriteOperation write(::rados_create_write_op(), ::rados_release_write_op);
    // The OSD evaluates `text COMPARISON attribute`, and fails the whole write with ECANCELED.
    const auto require = [&](const std::string& text, std::uint8_t comparison) {
      ::rados_write_op_cmpxattr(write.get(), kSlotAttribute, comparison, text.data(), text.size());
    };
    const std::uint64_t incarnation = operation_.incarnation;
    ::rados_write_op_assert_exists(write.get());
    if (const std::optional<SlotValue> value = operation_.get_new_value()) {
      require(format_slot(incarnation), LIBRADOS_CMPXATTR_OP_LTE);
      require(format_slot(incarnation, {value->generation}), LIBRADOS_CMPXATTR_OP_GT);
      submit_write(write, kSlotAttribute, format_slot(incarnation, *value));
    } else if (operation_.kind == SlotOperation::Kind::kCreate) {
      require(format_slot(incarnation), LIBRADOS_CMPXATTR_OP_GT);
      submit_write(write, kSlotAttribute, format_slot(incarnation));
    } else {
      submit_write(write, kProbeAttribute, "1");
    }
  }

  // A comparison fails on an object that the same write creates, so this is a call of its own.
  void start_creation() {
    if (operation_.kind == SlotOperation::Kind::kCreate) {
      const WriteOperation write(::rados_create_write_op(), ::rados_release_write_op);
      ::rados_write_op_create(write.get(), LIBRADOS_CREATE_EXCLUSIVE, nullptr);
      submit_write(write, kSlotAttribute, format_slot(operation_.incarnation));
    }
  }

  Status finish_creation() {
    const int result = wait_for_call();
    return check_ceph_result(result == -EEXIST ? 0 : result, "create " + object_);
  }

  // Starts a read, unless the write's result determines the value.
  Status finish_write() {
    const int result = wait_for_call();
    if (result == -ENOENT || (result >= 0 && operation_.get_new_value())) {
      value_ = result == -ENOENT ? std::nullopt : operation_.get_new_value();
      return {};
    }
    QFENCE_RETURN_IF_ERROR(
        check_ceph_result(result == -ECANCELED ? 0 : result, "write " + object_));
    is_reading_ = true;
    start_call([&] {
      return ::rados_aio_getxattr(pool_, object_.c_str(), completion_, kSlotAttribute, text_.data(),
                                  text_.size());
    });
    return {};
  }

  Result<std::optional<SlotValue>> finish_read() {
    const int size = wait_for_call();
    if (!is_reading_ || size == -ENOENT) {
      return value_;
    }
    QFENCE_RETURN_IF_ERROR(check_ceph_result(size, "read " + object_));
    return parse_slot(std::string(text_.data(), size), operation_.incarnation);
  }

 private:
  using WriteOperation = std::unique_ptr<void, decltype(&::rados_release_write_op)>;

  void submit_write(const WriteOperation& write, const char* attribute, const std::string& text) {
    ::rados_write_op_setxattr(write.get(), attribute, text.data(), text.size());
    start_call([&] {
      return ::rados_aio_write_op_operate(write.get(), pool_, completion_, object_.c_str(), nullptr,
                                          0);
    });
  }

  void start_call(const auto& call) {
    ::rados_aio_create_completion2(nullptr, nullptr, &completion_);
    start_result_ = call();
  }

  // Returns 0 if no call is in progress.
  int wait_for_call() {
    if (completion_ == nullptr) {
      return 0;
    }
    int result = start_result_;
    if (result >= 0) {
      ::rados_aio_wait_for_complete_and_cb(completion_);
      result = ::rados_aio_get_return_value(completion_);
    }
    ::rados_aio_release(std::exchange(completion_, nullptr));
    return result;
  }

  rados_ioctx_t pool_;
  std::string object_;
  SlotOperation operation_;
  rados_completion_t completion_ = nullptr;
  int start_result_ = 0;
  bool is_reading_ = false;
  std::array<char, 64> text_{};
  std::optional<SlotValue> value_;
};

}  // namespace

Result<SlotValues> execute_slot_operations(rados_ioctx_t pool, const std::string& cluster_id,
                                           const std::vector<SlotOperation>& operations) {
  std::deque<SlotObjectCalls> objects;
  for (const SlotOperation& operation : operations) {
    objects.emplace_back(pool, cluster_id, operation).start_creation();
  }
  for (SlotObjectCalls& object : objects) {
    QFENCE_RETURN_IF_ERROR(object.finish_creation());
    object.start_write();
  }
  for (SlotObjectCalls& object : objects) {
    QFENCE_RETURN_IF_ERROR(object.finish_write());
  }
  SlotValues values;
  for (SlotObjectCalls& object : objects) {
    const Result<std::optional<SlotValue>> value = object.finish_read();
    QFENCE_RETURN_IF_ERROR(value);
    values.push_back(*value);
  }
  return values;
}

}  // namespace qfence
