#include "storage_helper/driver.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/os/task_queue.h"
#include "base/os/threads.h"
#include "base/text.h"
#include "core/storage/slot_messages.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {
namespace {

using storage_pb::Request;

Status dispatch_request(StorageDriver& driver, const Request& request, storage_pb::Reply& reply) {
  switch (request.kind_case()) {
    case Request::kProbe:
      return driver.probe(request, reply);
    case Request::kInspect:
      return driver.inspect(request, reply);
    case Request::kFence:
      return driver.fence(request, reply);
    case Request::kTest:
      return driver.test(request, reply);
    case Request::kDescribe:
      return driver.describe(reply);
    case Request::kImage:
      return driver.query_image(request.image()).map([&](storage_pb::ImageFacts facts) {
        *reply.mutable_image() = std::move(facts);
      });
    case Request::kSlots:
      return make_error(ErrorCode::kInvalidArgument, "datastore {} has no slots",
                        request.spec().name());
    case Request::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "the request is unknown to this storage helper");
}

void send_reply(const storage_pb::Reply& reply) {
  const std::string packet = reply.SerializeAsString();
  ::send(STDIN_FILENO, packet.data(), packet.size(), MSG_NOSIGNAL);
}

void answer_request(StorageDriver& driver, const Request& request) {
  storage_pb::Reply reply;
  reply.set_id(request.id());
  const Status status = dispatch_request(driver, request, reply);
  if (!status) {
    reply.set_error(request.has_image() ? sanitize_text(status.error().message)
                                        : status.error().message);
    reply.set_is_misconfigured(status.error().code != ErrorCode::kSystem &&
                               status.error().code != ErrorCode::kNotFound);
  }
  send_reply(reply);
  if (status && (request.has_fence() || request.has_inspect())) {
    driver.release_locks(request);
  }
}

}  // namespace

int run_storage_helper(const DriverFactory& make_driver) {
  std::unique_ptr<StorageDriver> driver;
  std::unique_ptr<SlotStore> slot_store;
  while (true) {
    const std::vector<int> descriptors = wait_until_readable(
        {STDIN_FILENO, slot_store ? slot_store->get_descriptor() : -1}, MonotonicTime::max());
    if (slot_store) {
      slot_store->handle_events();
    }
    if (std::ranges::count(descriptors, STDIN_FILENO) == 0) {
      continue;
    }
    Request request;
    const std::string packet = receive_packet(STDIN_FILENO).value_or("");
    if (packet.empty() || !request.ParseFromString(packet)) {
      break;
    }
    if (!driver) {
      driver = make_driver(request.spec());
    }
    if (request.has_slots() && !slot_store) {
      slot_store = driver->open_slot_store(request.cluster_id());
    }
    if (request.has_slots() && slot_store) {
      slot_store->start_operations(list_slot_operations(request),
                                   [id = request.id()](const Result<SlotValues>& values) {
                                     send_reply(make_slots_reply(id, values));
                                   });
      continue;
    }
    start_thread("request",
                 std::function<void()>([&driver, request] { answer_request(*driver, request); }))
        .detach();
  }
  if (!driver) {
    fmt::print(stderr, "This program is a helper of qfenced, which starts it. See qfenced(8).\n");
  }
  ::_exit(driver ? 0 : 2);  // Threads may be blocked on the storage.
}

}  // namespace qfence
