#pragma once

#include <memory>

#include "daemon/api/api_context.h"
#include "daemon/api/responses.h"

namespace qfence {

// Takes an operator command through its dry run, or submits it and collects its warnings.
class ChangeSubmitter {
 public:
  explicit ChangeSubmitter(ApiContext& context) : context_(context) {}

  // `receipt` holds the response's fields that do not depend on the outcome.
  void submit_command(const RouteCallPointer& call, cluster_pb::Command command,
                      ChangeReceipt receipt = {});

 private:
  struct Change;
  using ChangePointer = std::shared_ptr<Change>;

  // Calls `next_step` once this host's state includes every acknowledged change.
  void read_state(const ChangePointer& change,
                  void (ChangeSubmitter::*next_step)(const ChangePointer&));
  // Each returns false if it has responded. Precondition: `state` is from a linearizable read.
  bool check_change(const ChangePointer& change, const ClusterState& state);
  bool correct_change(const ChangePointer& change, const ClusterState& state);
  // Checks the change, and stores nothing.
  void simulate_change(const ChangePointer& change);
  void commit_change(const ChangePointer& change);
  // Collects the warnings in the background, as one more step of `change`.
  void start_check(const ChangePointer& change);
  void complete_step(const ChangePointer& change, const Status& status);
  void send_response(const ChangePointer& change);

  ApiContext& context_;
};

}  // namespace qfence
