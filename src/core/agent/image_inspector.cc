#include "core/agent/image_inspector.h"

#include <algorithm>

#include "core/state/disks/image_claims.h"

namespace qfence {
namespace {

using cluster_pb::Image;
using storage_pb::ImageFacts;

constexpr Duration kInspectionTimeout = 2s;
constexpr std::size_t kMaxInspectionCount = 128;
// Each host begins an idle sweep at another time, so most find that an earlier one has done it.
constexpr Duration kIdleSweepStep = 100ms;
constexpr std::uint64_t kIdleSweepStepCount = 50;

bool lacks_keys(const Image& image) {
  return !image.has_resolved() && !image.has_inspected() && image.role() <= Image::BACKING &&
         WritableDisk{image.source()}.is_resolvable();
}

// Returns an empty string unless `image` is a local template.
std::string get_template_name(const Image& image) {
  return image.role() == Image::BACKING && has_content_key(image.resolved())
             ? image.resolved().storage_key() + image.source()
             : "";
}

// Of the current and the pending definition.
std::vector<storage_pb::ImageQuery> list_inspection_queries(const Vm& vm) {
  std::vector<storage_pb::ImageQuery> queries = list_image_queries(vm.spec->make_message());
  if (vm.pending_spec) {
    std::ranges::move(list_image_queries(vm.pending_spec->make_message()),
                      std::back_inserter(queries));
  }
  std::erase_if(queries, [](const storage_pb::ImageQuery& query) {
    return !WritableDisk{query.image().source()}.is_resolvable();
  });
  return queries;
}

// A backing image matters only below an overlay that exists.
cluster_pb::Command make_inspection(const ImageRound& round, VmId vm,
                                    const std::vector<ImageFacts>& images) {
  const bool has_top_image = std::ranges::any_of(images, [](const ImageFacts& facts) {
    return !facts.is_missing() && facts.image().role() <= cluster_pb::ResolvedImage::TRANSIENT;
  });
  cluster_pb::Command command;
  cluster_pb::ClaimImages& claim = *command.mutable_claim_images();
  claim.set_host(round.host.id.get_value());
  claim.set_vm(vm.get_value());
  claim.set_is_inspection(true);
  for (const ImageFacts& facts : images) {
    if (has_top_image && (!facts.is_missing() || !facts.image().parent_source().empty())) {
      *claim.add_images() = facts.image();
    }
  }
  return command;
}

}  // namespace

std::uint64_t ImageInspector::request_sweep() {
  sweep_time_ = MonotonicTime::min();
  return begun_count_ + 1;
}

bool ImageInspector::handle_applied_entry(const ClusterState& state, const ApplyResult& result) {
  const auto has_new_image = [&](VmId id) {
    return std::ranges::any_of(
        state.get_data().disk_table.get_disks(id).images(), [&](const Image& image) {
          const std::string name = get_template_name(image);
          return name.empty() ? lacks_keys(image) && (image.is_pending() ||
                                                      state.find_vm(id)->state <= VmState::kQueued)
                              : !templates_.contains(name);
        });
  };
  has_new_images_ = has_new_images_ || result.have_settings_changed ||
                    std::ranges::any_of(result.changed_vms, has_new_image);
  return has_new_images_ || std::ranges::any_of(result.changed_vms,
                                                [&](VmId id) { return inspections_.contains(id); });
}

void ImageInspector::handle_reply(const storage_pb::Reply& reply) {
  for (auto& [id, inspection] : inspections_) {
    inspection.images.handle_reply(reply);
  }
}

void ImageInspector::take_effects(ImageRound& round, std::vector<cluster_pb::Command>& commands) {
  if (std::exchange(has_new_images_, false) && !round.host.spec->is_witness() &&
      !round.state.get_data().disk_table.get_records().empty()) {
    sweep_time_ = std::min(sweep_time_,
                           round.now + kIdleSweepStep * static_cast<int>(round.host.id.get_value() %
                                                                         kIdleSweepStepCount));
  }
  std::size_t awaited_count = continue_inspections(round, commands);
  while (true) {
    for (; !queue_.empty() && awaited_count < kMaxInspectionCount; queue_.pop_front()) {
      const Vm* vm = round.state.find_vm(queue_.front());
      if (vm == nullptr || inspections_.contains(vm->id) ||
          std::ranges::none_of(round.state.get_data().disk_table.get_disks(vm->id).images(),
                               lacks_keys)) {
        continue;
      }
      Inspection& inspection = inspections_[vm->id] = {
          ImageResolution(list_inspection_queries(*vm)), round.now + kInspectionTimeout};
      inspection.images.send_requests(round, *vm);
      round.next_wakeup = std::min(round.next_wakeup, inspection.deadline);
      ++awaited_count;
    }
    if (awaited_count != 0) {
      return;
    }
    completed_count_ = begun_count_;
    if (round.now < sweep_time_) {
      round.next_wakeup = std::min(round.next_wakeup, sweep_time_);
      return;
    }
    begin_sweep(round);
  }
}

void ImageInspector::begin_sweep(ImageRound& round) {
  sweep_time_ = MonotonicTime::max();
  ++begun_count_;
  for (const cluster_pb::VmDisks& disks : round.state.get_data().disk_table.get_records()) {
    if (std::ranges::any_of(disks.images(), lacks_keys)) {
      queue_.emplace_back(disks.vm());
    }
    for (const Image& image : disks.images()) {
      if (const std::string name = get_template_name(image);
          !name.empty() && templates_.insert(name).second) {
        // No reply is awaited: the helper keeps the digest.
        storage_pb::ImageQuery query;
        query.mutable_image()->set_source(image.source());
        query.mutable_image()->set_role(cluster_pb::ResolvedImage::BACKING);
        ImageResolution resolution({query});
        resolution.send_requests(round, *round.state.find_vm(VmId(disks.vm())));
      }
    }
  }
  // Hosts that sweep at once begin with different VMs, and so share the work.
  if (!queue_.empty()) {
    const std::size_t offset = round.host.id.get_value() * kMaxInspectionCount % queue_.size();
    std::rotate(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(offset), queue_.end());
  }
}

std::size_t ImageInspector::continue_inspections(ImageRound& round,
                                                 std::vector<cluster_pb::Command>& commands) {
  std::size_t awaited_count = 0;
  const auto is_complete = [&](VmId id, Inspection& inspection) {
    const Vm* vm = round.state.find_vm(id);
    if (vm == nullptr) {
      return true;
    }
    if (inspection.images.is_busy()) {
      inspection.images.send_requests(round, *vm);
      if (round.now < inspection.deadline) {
        round.next_wakeup = std::min(round.next_wakeup, inspection.deadline);
        ++awaited_count;
        return false;
      }
    }
    cluster_pb::Command command = make_inspection(round, id, inspection.images.list_facts());
    if (check_image_claim(round.state, command.claim_images()) == ClaimNeed::kNone) {
      return !inspection.images.is_busy();
    }
    commands.push_back(std::move(command));
    ++awaited_count;
    return false;
  };
  for (auto entry = inspections_.begin(); entry != inspections_.end();) {
    entry = is_complete(entry->first, entry->second) ? inspections_.erase(entry) : std::next(entry);
  }
  return awaited_count;
}

}  // namespace qfence
