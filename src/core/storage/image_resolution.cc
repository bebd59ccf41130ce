#include "core/storage/image_resolution.h"

#include <algorithm>

#include "base/text.h"
#include "core/state/datastores/slot_volume.h"
#include "core/storage/datastore_agent.h"
#include "core/storage/image_labels.h"
#include "formats/domain_xml/disk_elements.h"

namespace qfence {
namespace {

using cluster_pb::ResolvedImage;
using storage_pb::ImageFacts;
using storage_pb::ImageQuery;

constexpr Duration kMinImageRetryInterval = 100ms;
constexpr int kMaxImageBackoffExponent = 7;
// Ends a chain whose names grow without a repetition, as behind a link to its own directory.
constexpr std::size_t kMaxResolvedImageCount = 1024;

void describe_element(pugi::xml_node element, ImageQuery& query) {
  const bool is_disk = std::string_view(element.name()) == "disk";
  query.mutable_image()->set_format(sanitize_text(
      is_disk ? get_disk_format(element) : get_attribute(element.child("format"), "type")));
  query.set_ignores_backing_file(!element.child("backingStore").empty());
  query.set_ignores_data_file(!get_data_store(element).empty());
}

ResolvedImage::Role get_resolved_role(ImageRole role) {
  switch (role) {
    case ImageRole::kSource:
      return ResolvedImage::TOP;
    case ImageRole::kTransient:
      return ResolvedImage::TRANSIENT;
    case ImageRole::kAuxiliary:
      return ResolvedImage::AUXILIARY;
    case ImageRole::kBacking:
      break;
  }
  return ResolvedImage::BACKING;
}

storage_pb::Request make_image_request(const ImageRound& round, const Vm& vm,
                                       const ImageQuery& query, bool reads_templates) {
  const Datastore* datastore =
      round.state.get_data().datastore_table.find_disk_datastore(query.image().source());
  storage_pb::Request request;
  if (datastore != nullptr && datastore->spec.type() == cluster_pb::DatastoreSpec::RBD) {
    request = make_storage_request(round.state, round.host, *datastore);
  } else {
    request.set_datastore(kImageHelperId);
    request.mutable_spec()->set_type(cluster_pb::DatastoreSpec::SHARED);
  }
  ImageQuery& sent = *request.mutable_image() = query;
  sent.set_vm(vm.get_name());
  sent.set_imports_sidecars(is_restored_cluster(round.state) ||
                            !round.state.has_feature_version(3));
  const cluster_pb::Image* record =
      find_image(round.state.get_data().disk_table.get_disks(vm.id), query.image().source());
  const bool has_digest = record != nullptr && has_content_key(record->resolved());
  sent.set_may_be_template((has_digest || reads_templates) && round.state.has_feature_version(3) &&
                           query.image().role() == ResolvedImage::BACKING &&
                           (record == nullptr || (record->role() == cluster_pb::Image::BACKING &&
                                                  !record->was_written())));
  for (std::string& volume : list_labelled_slot_volumes(round.state)) {
    sent.add_slot_volumes(std::move(volume));
  }
  if (datastore != nullptr) {
    sent.set_datastore_name(datastore->get_name());
    sent.set_datastore_path(datastore->spec.path());
  }
  return request;
}

}  // namespace

std::vector<ImageQuery> list_image_queries(const cluster_pb::VmSpec& spec) {
  const pugi::xml_document document = parse_xml(spec.libvirt_xml());
  std::map<std::string, pugi::xml_node> elements;
  for (pugi::xml_node disk : list_disks(document)) {
    disk.remove_child("mirror");  // A launch drops it, and a running job has claimed its image.
    for (const pugi::xml_node element : list_chain_images(disk)) {
      elements.emplace(identify_source(element.child("source")), element);
    }
  }
  std::vector<ImageQuery> queries;
  for (const WritableDisk& disk :
       list_disk_images(document, spec.name(), spec.storage_enforces_epochs())) {
    if (is_valid_utf8(disk.identity)) {
      ImageQuery& query = queries.emplace_back();
      query.mutable_image()->set_source(disk.identity);
      query.mutable_image()->set_role(get_resolved_role(disk.role));
      query.mutable_image()->set_is_shareable(disk.is_shareable);
      describe_element(elements[disk.identity], query);
    }
  }
  return queries;
}

ImageResolution::ImageResolution(std::vector<ImageQuery> queries, bool reads_templates)
    : reads_templates_(reads_templates) {
  // Of two uses of one source, the one that writes it counts.
  std::ranges::stable_sort(queries, {},
                           [](const ImageQuery& query) { return query.image().role(); });
  for (ImageQuery& query : queries) {
    add_task(std::move(query));
  }
}

void ImageResolution::add_task(ImageQuery query) {
  if (tasks_.size() < kMaxResolvedImageCount && std::ranges::none_of(tasks_, [&](const Task& task) {
        return task.query.image().source() == query.image().source();
      })) {
    tasks_.push_back({.query = std::move(query)});
  }
}

bool ImageResolution::handle_reply(const storage_pb::Reply& reply) {
  const auto task = std::ranges::find(tasks_, reply.id(), &Task::request_id);
  if (task == tasks_.end()) {
    return false;
  }
  task->request_id = 0;
  task->error.reset();
  task->is_label_erased = reply.image().is_label_erased();
  if (!reply.error().empty() || task->is_label_erased) {
    task->send_time +=
        kMinImageRetryInterval * (1 << std::min(task->failure_count++, kMaxImageBackoffExponent));
    if (!task->is_label_erased && !reply.has_helper_ended() &&
        (reply.is_misconfigured() || !task->is_rbd)) {
      task->error = {reply.is_misconfigured() ? ErrorCode::kInvalidArgument : ErrorCode::kSystem,
                     reply.error()};
    }
    update_label(*task);
    return true;
  }
  task->failure_count = 0;
  if (task->query.has_new_label()) {
    *task->facts->mutable_label() = task->query.new_label();
    task->query.clear_new_label();
  } else {
    task->facts = reply.image();
  }
  update_label(*task);
  for (const ResolvedImage& child : reply.image().children()) {
    ImageQuery query;
    *query.mutable_image() = child;
    add_task(std::move(query));
  }
  return true;
}

void ImageResolution::send_requests(ImageRound& round, const Vm& vm) {
  for (Task& task : tasks_) {
    if (task.is_complete() || task.request_id != 0) {
      continue;
    }
    if (round.now < task.send_time) {
      round.next_wakeup = std::min(round.next_wakeup, task.send_time);
      continue;
    }
    storage_pb::Request& request =
        round.requests.emplace_back(make_image_request(round, vm, task.query, reads_templates_));
    request.set_id(task.request_id = ++round.last_request_id);
    task.is_rbd = request.datastore() != kImageHelperId;
    task.send_time = round.now;
  }
}

// A write that has failed may have had any effect, so it is repeated in any case.
void ImageResolution::update_label(Task& task) const {
  if (label_ && task.facts && task.request_id == 0 &&
      (task.query.has_new_label() || needs_label(*task.facts, *label_))) {
    if (task.query.new_label().is_switching() != label_->is_switching()) {
      task.send_time = {};  // A guest waits for this attempt.
      task.error.reset();
    }
    *task.query.mutable_new_label() = *label_;
  }
}

void ImageResolution::request_labels(storage_pb::ImageLabel label) {
  label_ = std::move(label);
  for (Task& task : tasks_) {
    update_label(task);
  }
}

Result<bool> ImageResolution::have_current_labels(
    const std::function<bool(const ImageFacts&)>& matches) const {
  bool are_current = label_.has_value();
  for (const Task& task : tasks_) {
    ImageFacts unresolved;
    *unresolved.mutable_image() = task.query.image();
    if (task.is_complete() || (task.is_label_erased && task.request_id == 0) ||
        !matches(task.facts.value_or(unresolved))) {
      continue;
    }
    if (task.error && task.request_id == 0) {
      return make_error(ErrorCode::kSystem, "cannot update the label of disk {}: {}",
                        sanitize_text(task.query.image().source()), task.error->message);
    }
    are_current = false;
  }
  return are_current;
}

bool ImageResolution::is_labeling(const std::function<bool(const ImageFacts&)>& matches) const {
  return std::ranges::any_of(tasks_, [&](const Task& task) {
    return task.facts && task.request_id != 0 && (!matches || matches(*task.facts));
  });
}

bool ImageResolution::is_resolved() const {
  return std::ranges::all_of(tasks_, [](const Task& task) { return task.facts.has_value(); });
}

std::vector<ImageFacts> ImageResolution::list_facts() const {
  std::vector<ImageFacts> facts;
  for (const Task& task : tasks_) {
    if (task.facts) {
      facts.push_back(*task.facts);
    }
  }
  return facts;
}

bool ImageResolution::is_busy() const {
  return std::ranges::any_of(
      tasks_, [](const Task& task) { return !task.is_complete() && task.failure_count == 0; });
}

std::optional<Error> ImageResolution::find_error() const {
  const auto task =
      std::ranges::find_if(tasks_, [](const Task& other) { return !other.facts && other.error; });
  return task == tasks_.end() ? std::nullopt : task->error;
}

}  // namespace qfence
