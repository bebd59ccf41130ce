// Whatever happens to a disk, a VM starts only on an image that has the guest's latest write,
// unless an operator has confirmed another one.

#include <random>

#include "core/state/disks/disk_replacement.h"
#include "unit/state/disk_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

using Chain = std::vector<std::string>;

// "/link/NAME" is another name of "/images/NAME".
std::string get_file(const std::string& source) { return source.substr(source.rfind('/') + 1); }

class DiskHistory {
 public:
  explicit DiskHistory(std::uint64_t seed) : random_(seed) {
    inventories_.push_back(make_chain_xml(chain_));
    cluster_->execute(make_definition_command(name_, inventories_.back()));
  }

  void apply_next_operation() {
    static constexpr std::array kOperations{
        &DiskHistory::take_snapshot,   &DiskHistory::commit_overlay,
        &DiskHistory::copy_image,      &DiskHistory::rename_image,
        &DiskHistory::name_job_target, &DiskHistory::apply_stale_inventory,
        &DiskHistory::add_vm_again,    &DiskHistory::restore_backup,
        &DiskHistory::fail_host,       &DiskHistory::restart_vm};
    start_vm();
    if (!testing::Test::HasFailure()) {
      inventories_.push_back(get_vm().spec->libvirt_xml());
      (this->*kOperations.at(draw_index(kOperations.size())))();
    }
    const Status status = cluster_->get_state().check_invariants();
    EXPECT_TRUE(status) << status.error().message;
  }

  int get_refused_start_count() const { return refused_start_count_; }

 private:
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  const Vm& get_vm() const { return cluster_->get_vm(name_); }
  std::string get_host_name() const {
    return cluster_->get_state().find_host(get_vm().host)->get_name();
  }
  void write_disk() { versions_[get_file(chain_.front())] = ++latest_version_; }

  // Backup software uses a few names again and again.
  std::string draw_unused_image() {
    for (std::size_t index = draw_index(4);; ++index) {
      if (const std::string file = fmt::format("image{}", index);
          std::ranges::count(chain_, file, get_file) == 0) {
        return "/images/" + file;
      }
    }
  }

  // Does what a host does for a launch. If that is refused, the operator names the right image.
  void start_vm() {
    for (int attempt = 0; attempt < 4 && get_vm().state != VmState::kRunning; ++attempt) {
      cluster_->advance_time(200'000);
      cluster_->run_planner();
      if (get_vm().state != VmState::kStarting) {
        continue;
      }
      const DefinitionSummary& summary =
          cluster_->get_state().get_data().definition_index.get_current_summary(get_vm().id);
      const Chain chain = summary.disks.at(0).chain;
      std::string images;
      for (const std::string& source : chain) {
        images += format_image(source, get_file(source), images.empty() ? "" : "role: BACKING");
      }
      if (cluster_->submit(make_claim_command(get_vm(), images)).status) {
        ASSERT_EQ(versions_[get_file(chain[0])], latest_version_) << "it starts on " << chain[0];
        chain_ = chain;
        cluster_->report_instance(get_host_name(), name_, InstancePhase::kRunning);
        write_disk();
        continue;
      }
      ++refused_start_count_;
      cluster_->execute(fmt::format("disable_vm {{ vm: '{}' }}", name_));
      cluster_->settle();
      cluster_->execute(make_definition_command(name_, make_chain_xml(chain_), true));
      cluster_->execute(fmt::format("confirm_disks {{ vm: '{}' }}", name_));
      cluster_->execute(fmt::format("enable_vm {{ vm: '{}' }}", name_));
    }
    ASSERT_EQ(get_vm().state, VmState::kRunning);
  }

  // The host can fail after the claim, and the job can be aborted.
  void switch_image(const Chain& chain, bool is_overwritten) {
    const std::string& target = chain.front();
    cluster_->execute(make_claim_command(get_vm(), format_image(target, get_file(target))));
    if (is_overwritten) {
      versions_[get_file(target)] = 0;
    }
    if (const std::size_t outcome = draw_index(5); outcome == 0) {
      fail_host();
    } else if (outcome == 1) {
      cluster_->execute(make_release_command(get_vm(), target));
    } else {
      cluster_->execute(make_devices_command(get_vm(), make_chain_xml(chain)));
      chain_ = chain;
      write_disk();
    }
  }

  void take_snapshot() {
    Chain chain = chain_;
    chain.insert(chain.begin(), draw_unused_image());
    switch_image(chain, true);
  }
  void commit_overlay() {
    if (chain_.size() > 1) {
      switch_image({chain_.begin() + 1, chain_.end()}, false);
    }
  }
  void copy_image() { switch_image({draw_unused_image()}, true); }

  // The confirmation is right when it is given, but a later switch makes the definition stale.
  void rename_image() {
    Chain chain = chain_;
    chain[0] = (chain[0].starts_with("/link") ? "/images/" : "/link/") + get_file(chain[0]);
    inventories_.push_back(make_chain_xml(chain));
    cluster_->execute(make_definition_command(name_, inventories_.back(), true));
  }

  // The operator names a copy while it is being made, and the copy never completes.
  void name_job_target() {
    const std::string target = draw_unused_image();
    cluster_->execute(make_claim_command(get_vm(), format_image(target, get_file(target))));
    versions_[get_file(target)] = 0;
    cluster_->execute(make_definition_command(name_, make_chain_xml({target}), true));
    fail_host();
  }

  void apply_stale_inventory() {
    cluster_->submit(make_definition_command(name_, inventories_[draw_index(inventories_.size())]));
  }

  void add_vm_again() {
    const std::string xml = get_vm().spec->libvirt_xml();
    const bool has_pending_definition = get_vm().pending_spec != nullptr;
    cluster_->execute(fmt::format("remove_vm {{ vm: '{}' }}", name_));
    cluster_->settle();
    name_ = fmt::format("db{}", draw_index(2));
    if (!cluster_
             ->submit(make_definition_command(name_, inventories_[draw_index(inventories_.size())]))
             .status) {
      // The stop has activated the pending definition, which supersedes the running one.
      cluster_->execute(make_definition_command(name_, xml, has_pending_definition));
    }
  }

  void restore_backup() {
    cluster_ = std::make_unique<ClusterModel>(
        restore_on_same_hosts(encode_backup(cluster_->get_state())).value());
  }

  void fail_host() {
    const std::string host = get_host_name();
    cluster_->fence_host(host);
    cluster_->advance_time(3'600'000);
    cluster_->join_host(host);
  }

  void restart_vm() {
    cluster_->execute(fmt::format("restart_vm {{ vm: '{}' }}", name_));
    cluster_->report_instance(get_host_name(), name_, InstancePhase::kStopped);
  }

  std::mt19937_64 random_;
  std::unique_ptr<ClusterModel> cluster_ =
      std::make_unique<ClusterModel>(make_uniform_hosts(3, 1, {8192, 8}));
  std::string name_ = "db0";
  Chain chain_{"/images/image0"};
  int latest_version_ = 1;
  std::map<std::string, int> versions_{{"image0", 1}};  // The latest write that each file has.
  std::vector<std::string> inventories_;
  int refused_start_count_ = 0;
};

TEST(DiskHistoryPropertyTest, VmStartsOnlyOnTheImageWithItsLatestWrite) {
  int refused_start_count = 0;
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    DiskHistory history(seed);
    for (int step = 0; step < 40 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      history.apply_next_operation();
    }
    refused_start_count += history.get_refused_start_count();
  }
  EXPECT_GT(refused_start_count, 100);
}

}  // namespace
}  // namespace qfence
