#include "core/state/guests/stored_spec.h"

#include <utility>

#include "core/state/guests/definition_summary.h"

namespace qfence {
namespace {

StoredSpec::XmlPointer make_xml_pointer(std::string xml) {
  xml.shrink_to_fit();
  return xml.empty() ? nullptr : std::make_shared<const std::string>(std::move(xml));
}

}  // namespace

StoredSpec::StoredSpec(cluster_pb::VmSpec fields, XmlPointer xml, SummaryPointer summary)
    : xml_(std::move(xml)), summary_(std::move(summary)), fields_(std::move(fields)) {}

SpecPointer StoredSpec::create(cluster_pb::VmSpec spec, SpecList known, SummaryPointer summary) {
  const std::unique_ptr<std::string> xml(spec.release_libvirt_xml());
  return combine_parts(std::move(spec), xml ? make_xml_pointer(std::move(*xml)) : nullptr, known,
                       std::move(summary));
}

SpecPointer StoredSpec::replace_fields(cluster_pb::VmSpec fields, SummaryPointer summary) const {
  return combine_parts(std::move(fields), xml_, {this}, std::move(summary));
}

SpecPointer StoredSpec::replace_xml(std::string xml, SpecList known) const {
  return xml == libvirt_xml()
             ? replace_fields(fields_)
             : combine_parts(fields_, make_xml_pointer(std::move(xml)), known, nullptr);
}

SpecPointer StoredSpec::refresh_summary() const {
  return combine_parts(fields_, xml_, {}, nullptr);
}

SpecPointer StoredSpec::combine_parts(cluster_pb::VmSpec fields, XmlPointer xml, SpecList known,
                                      SummaryPointer summary) {
  auto spec = std::make_shared<StoredSpec>(std::move(fields), std::move(xml), std::move(summary));
  for (const StoredSpec* other : known) {
    if (other != nullptr && spec->has_equal_xml(*other)) {
      spec->xml_ = other->xml_;
      if (!spec->summary_ && spec->has_equal_domain(*other)) {
        spec->summary_ = other->summary_;
      }
    }
  }
  if (!spec->summary_) {
    spec->summary_ = summarize_definition(spec->fields_, spec->libvirt_xml());
  }
  return spec;
}

cluster_pb::VmSpec StoredSpec::make_message() const {
  cluster_pb::VmSpec spec = fields_;
  if (xml_) {
    spec.set_libvirt_xml(*xml_);
  }
  return spec;
}

bool StoredSpec::has_equal_domain(const StoredSpec& other) const {
  return name() == other.name() && memory_mib() == other.memory_mib() && vcpus() == other.vcpus() &&
         storage_enforces_epochs() == other.storage_enforces_epochs() && has_equal_xml(other);
}

bool StoredSpec::has_equal_summary(const StoredSpec& other) const {
  return summary_ == other.summary_ ||
         (summary_->parser_version == other.summary_->parser_version && has_equal_domain(other));
}

}  // namespace qfence
