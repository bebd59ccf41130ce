#include "libvirt/qmp_commands.h"

namespace qfence {

Result<nlohmann::json> execute_qmp(const LibvirtDomain& domain, const std::string& command,
                                   const nlohmann::json& arguments) {
  const nlohmann::json request{
      {"execute", command},
      {"arguments", arguments.empty() ? nlohmann::json::object() : arguments}};
  const Result<std::string> text = run_monitor_command(
      domain, request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  QFENCE_RETURN_IF_ERROR(text);
  const nlohmann::json reply = nlohmann::json::parse(*text, nullptr, false);
  if (!reply.contains("return")) {
    return make_error(ErrorCode::kSystem, "QEMU's reply to {} is malformed", command);
  }
  return reply["return"];
}

Result<nlohmann::json> query_block_nodes(const QmpFunction& execute) {
  const Result<nlohmann::json> jobs = execute("query-jobs", nlohmann::json::object());
  QFENCE_RETURN_IF_ERROR(jobs);
  for (const nlohmann::json& job : *jobs) {
    if (job.value("type", "") == "stream") {
      return make_error(ErrorCode::kConflict, "the pull job {} has not ended", job.value("id", ""));
    }
  }
  return execute("query-named-block-nodes", {{"flat", true}});
}

}  // namespace qfence
