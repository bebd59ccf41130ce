#include "storage_helper/claim.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <sstream>
#include <tuple>

#include "base/text.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxPredecessorCount = 32;
constexpr char kMarkSeparator = '@';

struct ClaimContent {
  std::string owner;
  std::string token;
  std::uint64_t restore_epoch = 0;
  std::vector<std::string> predecessors;  // The latest first.
};

std::string remove_mark(const std::string& token) {
  return token.substr(0, token.find(kMarkSeparator));
}

// Returns `token` as the requesting cluster writes it.
std::string mark_token(const std::string& token, const storage_pb::Request& request) {
  return remove_mark(token) + kMarkSeparator + request.cluster_id();
}

std::optional<ClaimContent> parse_claim(const std::string& text) {
  ClaimContent claim;
  std::istringstream words(text);
  if (!(words >> claim.owner >> claim.token) || sanitize_text(claim.token) != claim.token) {
    return std::nullopt;
  }
  words >> claim.restore_epoch;
  claim.predecessors.assign(std::istream_iterator<std::string>(words), {});
  if (const std::size_t index = claim.token.find(kMarkSeparator); index != std::string::npos) {
    if (const std::string mark = claim.token.substr(index + 1);
        mark != claim.owner && claim.predecessors.empty()) {
      claim.predecessors.push_back(mark);
    }
  }
  return claim;
}

// A restore also replaces the earlier restores of its backup's cluster, but never a later one.
bool may_take_over(const ClaimContent& claim, const storage_pb::Request& request) {
  const std::string& predecessor = request.spec().take_over_from();
  return claim.owner == predecessor ||
         (claim.restore_epoch != 0 && claim.restore_epoch < request.probe().restore_epoch() &&
          std::ranges::count(claim.predecessors, predecessor) != 0);
}

// False for a copy of an earlier or unrelated cluster's claim, which a file backup can bring.
bool is_successor_claim(const ClaimContent& claim, const storage_pb::Request& request) {
  const storage_pb::Request::Probe& probe = request.probe();
  if (std::ranges::count(claim.predecessors, request.cluster_id()) != 0) {
    return true;
  }
  // A later restore that found no claim names only the cluster of its backup.
  return probe.restore_epoch() != 0 && claim.restore_epoch >= probe.restore_epoch();
}

std::string format_claim(const ClaimContent& claim, const storage_pb::Request& request) {
  const std::string text = request.cluster_id() + " " + mark_token(claim.token, request);
  return claim.predecessors.empty() ? text + "\n"
                                    : fmt::format("{} {} {}\n", text, claim.restore_epoch,
                                                  fmt::join(claim.predecessors, " "));
}

// The token stays, so that concurrent hosts write the same claim.
std::string format_successor_claim(ClaimContent claim, const storage_pb::Request& request) {
  claim.predecessors.insert(claim.predecessors.begin(), claim.owner);
  claim.predecessors.resize(std::min(claim.predecessors.size(), kMaxPredecessorCount));
  claim.restore_epoch = request.probe().restore_epoch();
  return format_claim(claim, request);
}

}  // namespace

tl::unexpected<Error> make_foreign_claim_error(const std::string& owner) {
  return make_error(ErrorCode::kConflict,
                    "it is claimed by {}; if that cluster's hosts are off for good, run qfence "
                    "datastore set with --take-over-from and its id",
                    owner);
}

Status check_claim(const ClaimRecord& record, const storage_pb::Request& request,
                   storage_pb::Reply& reply) {
  const std::string& expected_token = request.probe().claim_token();
  Result<std::optional<std::string>> content = record.read();
  // A claim in an empty mount point would use up the permission to take the real one over.
  if (content && !*content && expected_token.empty() &&
      (request.spec().take_over_from().empty() || record.is_mounted())) {
    const ClaimContent previous{.owner = request.spec().take_over_from(),
                                .token = fmt::format("host-{}", request.host())};
    const std::string text = previous.owner.empty() ? format_claim(previous, request)
                                                    : format_successor_claim(previous, request);
    content = record.write(text, false).and_then(record.read);
  }
  QFENCE_RETURN_IF_ERROR(content);
  if (!*content) {
    return make_error(ErrorCode::kSystem, "{} is missing; is the storage mounted?",
                      record.location);
  }
  const std::optional<ClaimContent> claim = parse_claim(**content);
  if (!claim) {
    return make_error(ErrorCode::kCorruptData, "{} is not a qfence claim", record.location);
  }
  if (!expected_token.empty() && claim->owner == request.cluster_id() &&
      remove_mark(claim->token) != remove_mark(expected_token)) {
    return make_error(ErrorCode::kConflict, "it is not the storage that the other hosts reach");
  }
  if (claim->owner != request.cluster_id()) {
    if (!may_take_over(*claim, request)) {
      reply.set_is_claim_lost(!expected_token.empty() && is_successor_claim(*claim, request));
      return make_foreign_claim_error("cluster " + sanitize_text(claim->owner, 64));
    }
    QFENCE_RETURN_IF_ERROR(record.write(format_successor_claim(*claim, request), true));
  } else if (!request.probe().is_read_only() && mark_token(claim->token, request) != claim->token) {
    // A full or read-only directory keeps its valid claim, and the next probe tries again.
    std::ignore = record.write(format_claim(*claim, request), true);
  }
  reply.set_claim_token(expected_token.empty() ? mark_token(claim->token, request)
                                               : expected_token);
  return {};
}

}  // namespace qfence
