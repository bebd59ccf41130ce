#include "storage_helper/kernel/image_queries.h"

#include <atomic>
#include <future>

#include "base/os/threads.h"
#include "core/storage/image_labels.h"
#include "images/image_resolver.h"
#include "images/label_file.h"
#include "images/pool_volumes.h"
#include "storage_helper/kernel/content_digest.h"
#include "storage_helper/kernel/shard_labels.h"

namespace qfence {
namespace {

using storage_pb::ImageFacts;
using storage_pb::ImageQuery;

// The exports of the block service have one namespace, whether or not a source names the shard.
std::string find_export_name(const ImageQuery& query) {
  constexpr std::string_view kPrefix = "nbd:";
  const std::string& source = query.image().source();
  const std::size_t server_index = source.rfind('@');
  if (!source.starts_with(kPrefix) ||
      (server_index != std::string::npos &&
       std::ranges::count(query.shard_addresses(), source.substr(server_index + 1)) == 0)) {
    return {};
  }
  return source.substr(0, server_index).substr(kPrefix.size());
}

Status set_content_key(ImageFacts& facts) {
  const Result<std::string> digest = obtain_content_digest(facts.canonical_path());
  QFENCE_RETURN_IF_ERROR(digest);
  cluster_pb::ResolvedImage& image = *facts.mutable_image();
  image.add_alias_keys(image.storage_key());
  image.set_storage_key("content:" + *digest);
  image.set_is_stable_key(true);
  image.set_is_local(false);
  return {};
}

// Returns the first of query.compared_sources from next_index on that overlaps `image`, or "".
Result<std::string> find_overlapping_source(const ImageQuery& query,
                                            const cluster_pb::ResolvedImage& image,
                                            std::atomic<int>& next_index) {
  const bool is_launch = query.image().role() == cluster_pb::ResolvedImage::TOP;
  ImageQuery other;
  other.set_libvirt_pid_directory(query.libvirt_pid_directory());
  for (int index = 0; (index = next_index++) < query.compared_sources_size();) {
    const std::string& source = query.compared_sources(index);
    // A volume's file may lie on storage that hangs. Its label names it.
    if (is_launch && source.starts_with("volume:") &&
        !derive_volume_path(query.libvirt_pid_directory(), source).starts_with("/dev/")) {
      continue;
    }
    other.mutable_image()->set_source(source);
    const Result<ImageFacts> facts = resolve_image(other);
    if (facts && have_overlap(image, facts->image())) {
      return source;
    }
    if (!facts && is_launch) {
      return tl::unexpected(facts.error());
    }
  }
  return "";
}

// The sources for a job's target lie on any storage, so one that hangs is left out.
std::string find_overlap_with_timeout(const ImageQuery& query,
                                      const cluster_pb::ResolvedImage& image) {
  constexpr int kMaxThreadCount = 16;
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  const auto shared = std::make_shared<std::pair<const ImageQuery, std::atomic<int>>>(query, 0);
  std::vector<std::future<std::string>> results;
  while (std::ssize(results) < std::min(query.compared_sources_size(), kMaxThreadCount)) {
    const auto result = std::make_shared<std::promise<std::string>>();
    results.push_back(result->get_future());
    start_thread("image-comparer", [shared, image, result] {
      result->set_value(find_overlapping_source(shared->first, image, shared->second).value_or(""));
    }).detach();
  }
  for (std::future<std::string>& result : results) {
    if (std::string source =
            result.wait_until(deadline) == std::future_status::ready ? result.get() : "";
        !source.empty()) {
      return source;
    }
  }
  return {};
}

// The state compares only names, and a device has many.
Status check_slot_volumes(const ImageQuery& query, const ImageFacts& facts) {
  if (!facts.canonical_path().starts_with("/dev/")) {
    return {};
  }
  for (const std::string& volume : query.slot_volumes()) {
    ImageQuery other;
    other.mutable_image()->set_source(volume);
    if (const Result<ImageFacts> slots = resolve_image(other);
        slots && have_overlap(facts.image(), slots->image())) {
      return make_error(ErrorCode::kConflict, "disk {} is the slot_volume {} of a datastore",
                        query.image().source(), volume);
    }
  }
  return {};
}

Status compare_sources(const ImageQuery& query, ImageFacts& facts) {
  if (query.image().role() != cluster_pb::ResolvedImage::TOP) {
    facts.set_overlapping_source(find_overlap_with_timeout(query, facts.image()));
    return {};
  }
  std::atomic<int> next_index = 0;
  return find_overlapping_source(query, facts.image(), next_index)
      .map([&](const std::string& source) { facts.set_overlapping_source(source); });
}

}  // namespace

Result<ImageFacts> run_image_query(const ImageQuery& query) {
  if (const std::string name = find_export_name(query); !name.empty()) {
    return query_shard_label(query, name);
  }
  if (query.has_new_label()) {
    return write_label_file(locate_image(query), query.new_label()).map([](bool is_written) {
      ImageFacts facts;
      facts.set_is_label_erased(!is_written);
      return facts;
    });
  }
  Result<ImageFacts> facts = resolve_image(query);
  QFENCE_RETURN_IF_ERROR(facts);
  QFENCE_RETURN_IF_ERROR(check_slot_volumes(query, *facts));
  if (query.may_be_template() && facts->image().is_local() &&
      facts->image().storage_key().starts_with("file:")) {
    QFENCE_RETURN_IF_ERROR(set_content_key(*facts));
  }
  return compare_sources(query, *facts).map([&] { return *facts; });
}

}  // namespace qfence
