#include "blockd/epoch_file.h"

namespace qfence::blockd {
namespace {

constexpr std::string_view kEpochFormatName = "qfence-blockd epochs, version 1";

}  // namespace

Result<OwnerRecords> decode_epoch_file(std::string_view content) {
  const Result<Records> records = decode_records(kEpochFormatName, content);
  QFENCE_RETURN_IF_ERROR(records);
  OwnerRecords owners;
  for (const auto& [index, text] : *records) {
    const std::optional<nbd::ExportName> owner = nbd::parse_export_name(text);
    if (!owner || nbd::format_export_name(*owner) != text) {
      return make_corrupt_record_error(index);
    }
    owners.emplace(index, *owner);
  }
  return owners;
}

EpochFile::EpochFile() : file_(kEpochFormatName) {}

Result<OwnerRecords> EpochFile::open_file(const std::filesystem::path& path) {
  const Result<std::string> content = file_.open_file(path);
  QFENCE_RETURN_IF_ERROR(content);
  Result<OwnerRecords> owners = decode_epoch_file(*content);
  if (!owners) {
    return make_error(ErrorCode::kCorruptData,
                      "{}: {}; stop every VM that uses this service, then delete the file",
                      path.string(), owners.error().message);
  }
  return owners;
}

Status EpochFile::store_owners(const OwnerRecords& owners) {
  Records records;
  for (const auto& [index, owner] : owners) {
    records.emplace(index, nbd::format_export_name(owner));
  }
  return file_.store_records(records);
}

}  // namespace qfence::blockd
