#include "daemon/storage/storage_helpers.h"

#include <sys/socket.h>

#include <array>

#include "watchdog/protocol/packet_socket.h"

namespace qfence {

StorageHelpers::StorageHelpers(const std::filesystem::path& program_directory)
    : program_directory_(program_directory.empty()
                             ? std::filesystem::read_symlink("/proc/self/exe").parent_path()
                             : std::filesystem::absolute(program_directory)) {}

void StorageHelpers::send_request(const storage_pb::Request& request) {
  if (request.kind_case() == storage_pb::Request::KIND_NOT_SET) {
    helpers_.erase(request.datastore());
    return;
  }
  Helper& helper = helpers_[request.datastore()];
  if (!helper.process) {
    helper = start_helper(request.spec());
  }
  helper.request_ids.insert(request.id());
  if (!send_packet(helper.socket.get(), request.SerializeAsString())) {
    ::shutdown(helper.socket.get(), SHUT_RDWR);  // take_replies() then fails its requests.
  }
}

StorageHelpers::Helper StorageHelpers::start_helper(const cluster_pb::DatastoreSpec& spec) {
  // Holds the inspections of a full host, or the fences of a rack, while the helper starts.
  constexpr int kSendBufferBytes = 8 << 20;
  std::array<int, 2> sockets{-1, -1};
  ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data());
  if (::setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUFFORCE, &kSendBufferBytes, sizeof(int)) != 0) {
    ::setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(int));
  }
  const FileDescriptor helper_socket(sockets[1]);
  poller_.add_descriptor(sockets[0], EPOLLIN);
  const bool is_rbd = spec.type() == cluster_pb::DatastoreSpec::RBD;
  const std::string program = program_directory_ / (is_rbd ? "qfence-rbd" : "qfence-storage");
  return {FileDescriptor(sockets[0]),
          std::make_unique<HelperProcess>(std::vector{program}, helper_socket.get())};
}

std::vector<storage_pb::Reply> StorageHelpers::take_replies() {
  std::vector<storage_pb::Reply> replies;
  for (auto& [datastore, helper] : helpers_) {
    std::optional<std::string> packet;
    while (helper.process && (packet = receive_packet(helper.socket.get())) && !packet->empty()) {
      replies.emplace_back().ParseFromString(*packet);
      helper.request_ids.erase(replies.back().id());
    }
    if (!packet) {
      continue;
    }
    const std::optional<Result<std::string>> output = helper.process->wait_for_output(5ms);
    for (const std::uint64_t id : helper.request_ids) {
      storage_pb::Reply& reply = replies.emplace_back();
      reply.set_id(id);
      reply.set_error("the storage helper ended" +
                      (output && !*output ? ": " + output->error().message : ""));
      reply.set_is_misconfigured(true);
      reply.set_has_helper_ended(true);
    }
    helper = {};
  }
  return replies;
}

}  // namespace qfence
