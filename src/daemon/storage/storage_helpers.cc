#include "daemon/storage/storage_helpers.h"

#include <sys/socket.h>

#include <array>

#include "base/os/clock.h"
#include "core/storage/slot_messages.h"
#include "daemon/host/slot_writer_command.h"
#include "slots/block_slot_store.h"
#include "watchdog/protocol/packet_socket.h"

namespace qfence {

StorageHelpers::StorageHelpers(HostRuntimeOptions options) : options_(std::move(options)) {
  poller_.add_descriptor(reply_tasks_.get_descriptor(), EPOLLIN);
}

void StorageHelpers::send_request(storage_pb::Request request) {
  if (request.kind_case() == storage_pb::Request::KIND_NOT_SET) {
    if (auto entry = helpers_.extract(request.datastore())) {
      end_helper(entry.mapped(), ": its datastore or incarnation has changed");
    }
    return;
  }
  if (request.has_slots() && request.datastore() == 0) {
    send_shard_request(request);
    return;
  }
  if (request.has_image()) {
    storage_pb::ImageQuery& query = *request.mutable_image();
    query.set_libvirt_pid_directory(options_.libvirt_pid_directory);
    query.mutable_shard_addresses()->Assign(options_.storage_addresses.begin(),
                                            options_.storage_addresses.end());
    query.set_shard_tls_directory(options_.storage_tls_directory);
  }
  Helper& helper = helpers_[request.datastore()];
  if (!helper.process) {
    helper = start_helper(request);
  }
  helper.request_ids.insert(request.id());
  if (!send_packet(helper.socket.get(), request.SerializeAsString())) {
    ::shutdown(helper.socket.get(), SHUT_RDWR);  // take_replies() then fails its requests.
  }
}

StorageHelpers::Helper StorageHelpers::start_helper(const storage_pb::Request& request) {
  // Holds the inspections of a full host, or the fences of a rack, while the helper starts.
  constexpr int kSendBufferBytes = 8 << 20;
  std::array<int, 2> sockets{-1, -1};
  ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data());
  if (::setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferBytes, sizeof(int)) != 0) {
    ::setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(int));
  }
  const FileDescriptor helper_socket(sockets[1]);
  poller_.add_descriptor(sockets[0], EPOLLIN);
  const std::string program = get_storage_program(request, options_.program_directory);
  return {FileDescriptor(sockets[0]),
          std::make_unique<HelperProcess>(std::vector{program}, helper_socket.get())};
}

void StorageHelpers::end_helper(Helper& helper, const std::string& reason) {
  for (const std::uint64_t id : helper.request_ids) {
    storage_pb::Reply reply;
    reply.set_id(id);
    reply.set_error("the storage helper ended" + reason);
    reply.set_is_misconfigured(true);
    reply.set_has_helper_ended(true);
    post_reply(std::move(reply));
  }
  helper = {};
}

void StorageHelpers::send_shard_request(const storage_pb::Request& request) {
  const auto completion = [this, id = request.id()](const Result<SlotValues>& values) {
    post_reply(make_slots_reply(id, values));
  };
  const std::uint32_t index = request.shard_index();
  const std::vector<std::string>& addresses = options_.storage_addresses;
  const std::optional<SocketAddress> address =
      index < addresses.size() ? parse_socket_address(addresses[index]) : std::nullopt;
  if (!address) {
    completion(make_error(ErrorCode::kNotFound,
                          "shard {} is not among the {} addresses of `storage` in qfenced.toml",
                          index, addresses.size()));
    return;
  }
  std::unique_ptr<SlotStore>& store = shards_[index];
  if (!store) {
    store = make_block_slot_store(
        {request.cluster_id(), index, *address, options_.storage_tls_directory});
    poller_.add_descriptor(store->get_descriptor(), EPOLLIN);
  }
  store->start_operations(list_slot_operations(request), completion);
}

void StorageHelpers::post_reply(storage_pb::Reply reply) {
  reply_tasks_.post_task([this, reply = std::move(reply)] { replies_.push_back(reply); });
}

std::vector<storage_pb::Reply> StorageHelpers::take_replies() {
  for (const epoll_event& event : poller_.wait_for_events(0s)) {
    for (const auto& [index, store] : shards_) {
      if (store->get_descriptor() == event.data.fd) {
        store->handle_events();
      }
    }
  }
  for (auto& [datastore, helper] : helpers_) {
    std::optional<std::string> packet;
    while (helper.process && (packet = receive_packet(helper.socket.get())) && !packet->empty()) {
      replies_.emplace_back().ParseFromString(*packet);
      helper.request_ids.erase(replies_.back().id());
    }
    if (packet) {
      const std::optional<Result<std::string>> output = helper.process->wait_for_output(5ms);
      end_helper(helper, output && !*output ? ": " + output->error().message : "");
    }
  }
  reply_tasks_.run_tasks();
  return std::exchange(replies_, {});
}

Result<storage_pb::Reply> run_storage_request(const storage_pb::Request& request,
                                              Duration timeout) {
  StorageHelpers helpers({});
  helpers.send_request(request);
  wait_until_readable({helpers.get_poll_descriptor()}, read_monotonic_time() + timeout);
  std::vector<storage_pb::Reply> replies = helpers.take_replies();
  if (replies.empty() || !replies[0].error().empty()) {
    return make_error(ErrorCode::kConflict, "{}",
                      replies.empty() ? "the storage does not answer" : replies[0].error());
  }
  return std::move(replies[0]);
}

}  // namespace qfence
