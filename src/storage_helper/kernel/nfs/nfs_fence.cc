#include "storage_helper/kernel/nfs/nfs_fence.h"

#include "base/os/clock.h"
#include "base/os/threads.h"
#include "base/text.h"
#include "storage_helper/kernel/nfs/nfs_client_record.h"

namespace qfence {
namespace {

constexpr Duration kVerificationWait = 250ms;
constexpr Duration kVerificationRetryInterval = 10s;

Status verify_client(const NfsMount& mount, const cluster_pb::NfsClient& client) {
  QFENCE_RETURN_IF_ERROR(check_connection_options(mount));
  Result<NfsConnection> connection = NfsConnection::open(client.server());
  QFENCE_RETURN_IF_ERROR(connection);
  return verify_client_owner(*connection, client.owner());
}

}  // namespace

void NfsClientIdentifier::report_client(const NfsMount& mount, storage_pb::Reply& reply) {
  cluster_pb::NfsClient client;
  *client.mutable_server() = get_nfs_server(mount);
  client.set_owner(read_host_client_owner(mount));
  const bool has_changed = client.SerializeAsString() != candidate_.SerializeAsString();
  const MonotonicTime now = read_monotonic_time();
  if (!verification_.valid() && (has_changed || (result_ && !*result_ && now >= retry_time_))) {
    candidate_ = client;
    result_ = has_changed ? std::nullopt : result_;
    retry_time_ = now + kVerificationRetryInterval;
    verification_ = run_async("nfs-owner", std::bind_front(verify_client, mount, client));
  }
  if (verification_.valid() &&
      verification_.wait_for(kVerificationWait) != std::future_status::timeout) {
    result_ = verification_.get();
  }
  if (result_ && *result_) {
    *reply.mutable_nfs_client() = candidate_;
  } else if (result_) {
    reply.mutable_nfs_client()->set_error(sanitize_text(result_->error().message));
  }
}

Status run_nfs_fence_step(const cluster_pb::StorageFence& fence, storage_pb::Reply& reply) {
  Result<NfsConnection> connection = NfsConnection::open(fence.nfs_client().server());
  QFENCE_RETURN_IF_ERROR(connection);
  if (!fence.has_nfs_replacement()) {
    return add_client_record(*connection, fence.nfs_client().owner()).map([&](const auto& record) {
      *reply.mutable_added_replacement() = record;
    });
  }
  const ReplacementOutcome outcome = replace_client_record(*connection, fence.nfs_replacement());
  if (outcome.is_spent) {
    *reply.mutable_spent_replacement() = fence.nfs_replacement();
  }
  return outcome.status;
}

}  // namespace qfence
