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

  void start_check_if_needed(const ChangePointer& change, const ClusterState& state);
  // Adds the warnings to `change`, then calls `done`.
  void run_check(const ChangePointer& change, ClusterView view, Task done);
  void add_check_step(const ChangePointer& change, ClusterView view);
  void start_optional_check(const ChangePointer& change);
  void send_response(const ChangePointer& change);
  void commit_change(const ChangePointer& change, ChangeRequest request);
  // Checks the change against a linearizable read, and stores nothing.
  void simulate_change(const ChangePointer& change);
  void complete_step(const ChangePointer& change, const Status& status);

  ApiContext& context_;
};

}  // namespace qfence
