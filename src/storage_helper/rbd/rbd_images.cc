#include "storage_helper/rbd/rbd_images.h"

#include <array>
#include <optional>

namespace qfence {
namespace {

constexpr std::array kLabelKeys{"qfence_label"};

Status read_label(rados_ioctx_t pool, const std::string& header, storage_pb::ImageFacts& facts) {
  const std::unique_ptr<void, decltype(&::rados_release_read_op)> operation(
      ::rados_create_read_op(), ::rados_release_read_op);
  rados_omap_iter_t iterator = nullptr;
  ::rados_read_op_omap_get_vals_by_keys(operation.get(), kLabelKeys.data(), 1, &iterator, nullptr);
  const std::unique_ptr<void, decltype(&::rados_omap_get_end)> owner(iterator,
                                                                     ::rados_omap_get_end);
  QFENCE_RETURN_IF_ERROR(
      check_ceph_result(::rados_read_op_operate(operation.get(), pool, header.c_str(), 0),
                        "read the label in " + header));
  char* key = nullptr;
  char* value = nullptr;
  std::size_t size = 0;
  if (::rados_omap_get_next(iterator, &key, &value, &size) == 0 && key != nullptr &&
      !facts.mutable_label()->ParseFromArray(value, static_cast<int>(size))) {
    facts.mutable_label()->Clear();
  }
  return {};
}

Status write_label(rados_ioctx_t pool, const std::string& header, const std::string& label) {
  const std::unique_ptr<void, decltype(&::rados_release_write_op)> operation(
      ::rados_create_write_op(), ::rados_release_write_op);
  const char* value = label.data();
  const std::size_t size = label.size();
  ::rados_write_op_assert_exists(operation.get());
  ::rados_write_op_omap_set(operation.get(), kLabelKeys.data(), &value, &size, 1);
  return check_ceph_result(
      ::rados_write_op_operate(operation.get(), pool, header.c_str(), nullptr, 0),
      "write the label in " + header);
}

}  // namespace

Result<std::string> read_image_id(rados_ioctx_t pool, const std::string& name) {
  constexpr int kLengthBytes = 4;
  std::array<char, 256> content{};
  const int size =
      ::rados_read(pool, ("rbd_id." + name).c_str(), content.data(), content.size(), 0);
  QFENCE_RETURN_IF_ERROR(check_ceph_result(size == -ENOENT ? 0 : size, "identify image " + name));
  return size > kLengthBytes ? std::string(&content[kLengthBytes], size - kLengthBytes) : "";
}

Result<storage_pb::ImageFacts> run_rbd_image_query(const CephClient& client,
                                                   const storage_pb::ImageQuery& query) {
  storage_pb::ImageFacts facts;
  cluster_pb::ResolvedImage& image = *facts.mutable_image() = query.image();
  const std::string name = image.source().substr(image.source().find('/') + 1);
  const std::size_t separator = name.find('/');
  const Result<CephClient::Pool> pool =
      client.open_pool(separator == std::string::npos ? "" : name.substr(0, separator));
  QFENCE_RETURN_IF_ERROR(pool);
  const Result<std::string> id = read_image_id(pool->get(), name.substr(separator + 1));
  QFENCE_RETURN_IF_ERROR(id);
  if (id->empty()) {
    image.set_storage_key(image.source());
    facts.set_is_missing(true);
    return facts;
  }
  std::array<char, 64> fsid{};
  QFENCE_RETURN_IF_ERROR(check_ceph_result(
      ::rados_cluster_fsid(::rados_ioctx_get_cluster(pool->get()), fsid.data(), fsid.size()),
      "read the fsid"));
  image.set_storage_key(
      fmt::format("rbd:{}/{}/{}", fsid.data(), ::rados_ioctx_get_id(pool->get()), *id));
  image.set_is_stable_key(true);
  image.set_can_hold_label(true);
  const std::string header = "rbd_header." + *id;
  QFENCE_RETURN_IF_ERROR(query.has_new_label() ? write_label(pool->get(), header,
                                                             query.new_label().SerializeAsString())
                                               : read_label(pool->get(), header, facts));
  return facts;
}

}  // namespace qfence
