#include "libvirt/supervisor/domain_releaser.h"

#include "base/text.h"
#include "core/state/guests/guest_texts.h"
#include "formats/domain_xml/device_history.h"
#include "libvirt/proxy/libvirtd_restart.h"

namespace qfence {
namespace {

constexpr Duration kDefinitionRetryInterval = 2s;

Status define_unmanaged_domain(const std::string& committed_xml, const LibvirtDomain& domain) {
  // After an import, these still tell an inventory that predates a change of the disks.
  if (const std::string revisions = format_revisions(committed_xml); !revisions.empty()) {
    QFENCE_RETURN_IF_ERROR(check_call(
        virDomainSetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT, revisions.c_str(),
                             kHistoryPrefix, kHistoryNamespace, VIR_DOMAIN_AFFECT_LIVE),
        "record the revision of the domain's devices"));
  }
  QFENCE_RETURN_IF_ERROR(
      check_call(virDomainSetMetadata(domain.get(), VIR_DOMAIN_METADATA_ELEMENT, nullptr, nullptr,
                                      kMetadataNamespace, VIR_DOMAIN_AFFECT_LIVE),
                 "mark the domain as unmanaged"));
  const Result<std::string> xml =
      read_domain_xml(domain, VIR_DOMAIN_XML_SECURE | VIR_DOMAIN_XML_MIGRATABLE)
          .map(prepare_persistent_xml);
  QFENCE_RETURN_IF_ERROR(xml);
  const LibvirtDomain defined(virDomainDefineXML(virDomainGetConnect(domain.get()), xml->c_str()));
  return defined ? Status() : make_libvirt_error("define the domain");
}

class DomainReleaser : public SupervisorModule {
 public:
  explicit DomainReleaser(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime now) override {
    ControlChannel& control = domain_.get_control();
    const SupervisorDirectives::ReleaseStep step = control.get_directives().release_step();
    // Nobody would resume a guest that qfence has paused, or finalize its pull jobs.
    if (step == SupervisorDirectives::DETACH && !domain_.is_held() && !domain_.is_resume_due() &&
        !domain_.is_resuming() && domain_.get_operation_status().pull_jobs.empty() &&
        domain_.get_operation_status().phase == DiskOperationStatus::Phase::kIdle) {
      return remove_proxy(now);
    }
    if (const std::optional<Status> result = call_.take_result()) {
      const std::string answer = *result ? kReleaseDefined : sanitize_text(result->error().message);
      control.update_status([&](SupervisorStatus& status) {
        status.mutable_condition()->set_release(is_defining_ ? answer : "");
      });
      call_time_ = *result ? MonotonicTime::max() : now + kDefinitionRetryInterval;
    }
    if (call_.is_pending()) {
      return MonotonicTime::max();
    }
    // A stop or a migration has overtaken the release if the step is withdrawn.
    if (const bool should_define = step != SupervisorDirectives::NONE;
        std::exchange(is_defining_, should_define) != should_define || now >= call_time_) {
      call_time_ = MonotonicTime::max();
      call_.start(domain_.get_options(),
                  is_defining_ ? LibvirtCall::DomainFunction(std::bind_front(
                                     define_unmanaged_domain, domain_.get_committed_xml()))
                               : remove_definition);
    }
    return call_time_;
  }

 private:
  MonotonicTime remove_proxy(MonotonicTime now) {
    if (!restart_) {
      if (const Status status = domain_.get_proxy().restore_monitor(); !status) {
        domain_.set_problem("release", status.error().message);
        return now + kDefinitionRetryInterval;
      }
      restart_.emplace(domain_.get_options());
    }
    if (!domain_.get_proxy().is_in_use() && !restart_->is_in_progress()) {
      exit_with_line("released");
    }
    const MonotonicTime restart_time = restart_->update(now);
    const std::string& blocker = restart_->get_blocker();
    domain_.set_problem("release", blocker.empty()
                                       ? ""
                                       : "its release waits for a restart of libvirtd: " + blocker);
    return domain_.get_proxy().is_in_use() || restart_->is_in_progress() ? restart_time : now;
  }

  SupervisedDomain& domain_;
  std::optional<LibvirtdRestart> restart_;
  bool is_defining_ = false;
  MonotonicTime call_time_ = MonotonicTime::max();
  LibvirtCall call_;
};

}  // namespace

std::unique_ptr<SupervisorModule> make_domain_releaser(SupervisedDomain& domain) {
  return std::make_unique<DomainReleaser>(domain);
}

}  // namespace qfence
