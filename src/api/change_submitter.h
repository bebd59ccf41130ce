#pragma once

#include <deque>
#include <memory>

#include "api/api_context.h"
#include "api/responses.h"

namespace qfence {

// Takes an operator command through its dry run or admission check, submits it and responds.
class ChangeSubmitter {
 public:
  explicit ChangeSubmitter(ApiContext& context) : context_(context) {}

  // `receipt` holds the response's fields that do not depend on the outcome.
  void submit_command(const RouteCallPointer& call, cluster_pb::Command command,
                      ChangeReceipt receipt = {});

 private:
  struct Change;
  using ChangePointer = std::shared_ptr<Change>;

  bool is_warning_check_needed(const StatePointer& state, const cluster_pb::Command& command);
  void commit_with_warning(const ChangePointer& change, const StatePointer& state);
  void send_response(const ChangePointer& change);
  void commit_change(const ChangePointer& change);
  // Checks the change against a linearizable read, then commits it unless it is a dry run.
  void check_then_commit(const ChangePointer& change);
  void handle_check_result(const ChangePointer& change,
                           const Result<std::optional<std::string>>& warning);
  void enqueue_for_admission(const ChangePointer& change);
  void complete_step(const ChangePointer& change, const Status& status);

  ApiContext& context_;
  // With admission control, each change is checked against the outcome of the one before it.
  std::deque<ChangePointer> admission_queue_;
};

}  // namespace qfence
