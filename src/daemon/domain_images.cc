#include "daemon/domain_images.h"

#include <future>

#include "base/os/threads.h"
#include "core/storage/image_resolution.h"
#include "images/image_resolver.h"

namespace qfence {

std::vector<storage_pb::ImageFacts> resolve_domain_images(
    const std::string& domain_name, const std::string& xml,
    const std::filesystem::path& pid_directory) {
  using storage_pb::ImageFacts;
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  cluster_pb::VmSpec spec;
  spec.set_name(domain_name);
  spec.set_libvirt_xml(xml);
  std::vector<ImageFacts> images;
  std::vector<std::future<Result<ImageFacts>>> results;
  for (storage_pb::ImageQuery& query : list_image_queries(spec)) {
    if (query.image().role() == cluster_pb::ResolvedImage::BACKING) {
      continue;
    }
    query.mutable_image()->clear_format();  // The header of another host's image may not open.
    query.set_libvirt_pid_directory(pid_directory);
    query.set_imports_sidecars(true);
    *images.emplace_back().mutable_image() = query.image();
    const auto result = std::make_shared<std::promise<Result<ImageFacts>>>();
    results.push_back(result->get_future());
    start_thread("image-resolver", [query, result] {
      result->set_value(resolve_image(query));
    }).detach();
  }
  for (std::size_t index = 0; index < images.size(); ++index) {
    if (results[index].wait_until(deadline) == std::future_status::ready) {
      images[index] = results[index].get().value_or(images[index]);
    }
  }
  return images;
}

}  // namespace qfence
