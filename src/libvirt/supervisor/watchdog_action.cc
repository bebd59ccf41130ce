#include "libvirt/supervisor/watchdog_action.h"

#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

std::string find_configured_action(const std::string& live_xml) {
  const pugi::xml_document document = parse_xml(live_xml);
  return get_attribute(document.select_node("/domain/devices/watchdog").node(), "action");
}

}  // namespace

MonotonicTime WatchdogAction::update(bool has_guest_timeout, MonotonicTime now) {
  constexpr Duration kActionRetryInterval = 2s;
  if (const std::optional<Status> result = replacement_.take_result(); result && *result) {
    is_replaced_ = !is_replaced_;
  } else if (result) {
    retry_time_ = now + kActionRetryInterval;
  }
  if (now < retry_time_) {
    return retry_time_;
  }
  retry_time_ = {};
  // libvirt implements "dump" with QEMU's "pause".
  const std::string& action =
      configured_action_.get_value(domain_.get_status().live_xml, find_configured_action);
  const bool should_replace =
      !action.empty() && action != "dump" && has_guest_timeout &&
      domain_.get_control().get_directives().release_step() == SupervisorDirectives::NONE;
  if (should_replace != is_replaced_ && !replacement_.is_pending() && domain_.has_run() &&
      !domain_.is_held()) {
    replacement_.start(
        [execute = domain_.get_monitor(), new_action = should_replace ? "pause" : action] {
          return execute("set-action", {{"watchdog", new_action}})
              .map([](const nlohmann::json& /*reply*/) {});
        });
  }
  return MonotonicTime::max();
}

}  // namespace qfence
