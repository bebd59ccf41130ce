#pragma once

#include <gmock/gmock.h>

#include <set>

#include "cluster_model/cluster_model.h"
#include "core/agent/guest_reporter.h"
#include "core/agent/image_agent.h"
#include "core/state/commands.h"
#include "storage_helper/kernel/image_queries.h"
#include "unit/libvirt/image_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {

// A cluster whose hosts resolve and label real files. All of them lie on one datastore.
class ImageAgentFixture : public ImageFixture {
 protected:
  std::string format_disk(const std::string& name, const std::string& target = "vda",
                          const std::string& children = "") const {
    const std::filesystem::path path = directory_ / name;
    if (!std::filesystem::exists(path)) {
      create_image(name);
    }
    return fmt::format(
        "<disk type='file'><driver type='qcow2'/><source file='{}'/><target dev='{}'/>{}</disk>",
        path.string(), target, children);
  }

  static std::string format_domain(const std::string& disks) {
    return "<domain><devices>" + disks + "</devices></domain>";
  }

  // Returns the refusal of its launch, or an empty string.
  std::string add_vm(const std::string& name, const std::string& disks) {
    const ApplyResult result = model_->submit(fmt::format(
        R"(apply_vms {{ vms {{ name: '{}' memory_mib: 1 vcpus: 1 libvirt_xml: "{}" }} }})", name,
        format_domain(disks)));
    return result.status ? launch_vm(name) : result.status.error().message;
  }

  std::string launch_vm(const std::string& name) {
    for (const char* host : {"r1-h1", "r2-h1", "r3-h1"}) {
      model_->submit_for_host(
          "report_hypervisor", host,
          fmt::format("is_responsive: true offers: 'shared directory {}'", directory_.string()));
    }
    model_->advance_time(100'000);
    model_->run_planner();
    if (!get_vm(name).host.is_set()) {
      return "not assigned";
    }
    run_agent(name);
    if (!progress_.verdict) {
      return "no verdict";
    }
    if (std::string refusal = progress_.verdict->failure().message(); !refusal.empty()) {
      model_->submit(
          make_report_command(get_host(name).id, get_host(name).incarnation,
                              {get_vm(name).id, get_vm(name).epoch, InstancePhase::kStopped,
                               StopCause::kStartFailed, "unsafe: " + refusal}));
      return refusal;
    }
    model_->report_instance(get_host(name).get_name(), name, InstancePhase::kRunning);
    run_agent(name);
    return "";
  }

  // Returns the refusal, an empty string, or "pending".
  std::string request_image(const std::string& vm, const std::string& name) {
    status_.clear_requests();
    supervisor_pb::Request& request = *status_.add_requests();
    request.set_id(++last_request_id_);
    if (!name.empty()) {
      request.add_images()->set_source(directory_ / name);
      request.mutable_images(0)->set_role(cluster_pb::ResolvedImage::AUXILIARY);
    }
    return get_response(vm);
  }

  std::string get_response(const std::string& vm) {
    const SupervisorDirectives directives = run_agent(vm);
    return directives.responses().empty() ? "pending" : directives.responses(0).failure().message();
  }

  // Returns whether the supervisor gets the acknowledgement.
  bool switch_disks(const std::string& name, const std::string& disks) {
    status_.set_devices(format_domain(disks));
    status_.set_device_sequence(status_.device_sequence() + 1);
    const bool is_acknowledged = run_agent(name).has_stored_device_sequence();
    status_.clear_devices();
    return is_acknowledged;
  }

  void remove_vm(const std::string& name) {
    model_->execute(fmt::format("remove_vm {{ vm: '{}' }}", name));
    model_->settle();
  }

  void save_backup() { backup_state_ = model_->get_state(); }

  // No VM has been launched afterwards.
  void restore_backup() {
    model_.emplace(restore_on_same_hosts(encode_backup(backup_state_)).value());
    model_->advance_time(1'000'000);
    agents_.clear();
  }

  // Serves the agent of the VM's host until it waits.
  SupervisorDirectives run_agent(const std::string& name) {
    for (int pass_count = 0;; ++pass_count) {
      const Vm& vm = get_vm(name);
      InstanceReport report{
          vm.id, vm.epoch,
          vm.state == VmState::kRunning ? InstancePhase::kRunning : InstancePhase::kStarting};
      report.attributes[kStatusAttribute] = status_.SerializeAsString();
      ImageAgent& agent = agents_[vm.host];
      ImageAgentOutput output = agent.take_output(
          model_->get_state(), get_host(name),
          [&](VmId id, Epoch) { return id == report.vm ? &report : nullptr; },
          {model_->get_state().get_vm_ids(vm.host).begin(),
           model_->get_state().get_vm_ids(vm.host).end()},
          now_);
      progress_ = output.progress[vm.id];
      GuestUpdate update =
          reconcile_guest(model_->get_state(), get_host(name), vm, report, false, progress_);
      claim_count_ += has_quorum_ ? output.reports.size() : 0;
      if (update.command) {
        output.reports.push_back(*update.command);
      }
      if (output.next_wakeup > now_ && output.requests.empty() &&
          (output.reports.empty() || !has_quorum_)) {
        return update.directives;
      }
      if (pass_count == 20) {
        throw std::runtime_error("the agent repeats " +
                                 (output.requests.empty() ? output.reports[0].ShortDebugString()
                                                          : output.requests[0].ShortDebugString()));
      }
      std::ranges::for_each(output.requests,
                            [&](const auto& request) { answer_request(agent, request); });
      for (const cluster_pb::Command& command :
           has_quorum_ ? output.reports : std::vector<cluster_pb::Command>()) {
        model_->execute(command);
      }
    }
  }

  const Vm& get_vm(const std::string& name) const { return model_->get_vm(name); }
  const Host& get_host(const std::string& vm) const {
    return *model_->get_state().find_host(get_vm(vm).host);
  }

  std::optional<ClusterModel> model_{std::in_place, make_uniform_hosts(3, 1, {1024, 8})};
  ClusterState backup_state_;
  std::map<HostId, ImageAgent> agents_;
  SupervisorStatus status_;
  ImageProgress progress_;
  MonotonicTime now_{1h};
  bool has_quorum_ = true;
  bool are_digests_pending_ = false;
  std::set<std::string> hung_sources_;
  std::set<std::string> read_only_sources_;  // Each write of their labels fails.
  std::vector<std::string> queried_sources_;
  std::uint64_t last_request_id_ = 0;
  std::size_t claim_count_ = 0;
  std::size_t label_count_ = 0;

 private:
  void answer_request(ImageAgent& agent, const storage_pb::Request& request) {
    const storage_pb::ImageQuery& query = request.image();
    queried_sources_.push_back(query.image().source());
    if (hung_sources_.contains(query.image().source()) ||
        (are_digests_pending_ && query.may_be_template())) {
      return;
    }
    label_count_ += query.has_new_label() ? 1 : 0;
    storage_pb::Reply reply;
    reply.set_id(request.id());
    if (query.has_new_label() && read_only_sources_.contains(query.image().source())) {
      reply.set_error("Read-only file system");
    } else if (const Result<storage_pb::ImageFacts> facts = run_image_query(query)) {
      *reply.mutable_image() = *facts;
      reply.mutable_image()->mutable_image()->clear_is_local();
    } else {
      reply.set_error(facts.error().message);
    }
    agent.handle_reply(reply);
  }
};

}  // namespace qfence
