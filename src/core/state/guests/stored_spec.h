#pragma once

#include <initializer_list>
#include <memory>
#include <string>

#include "core/state/records.pb.h"

namespace qfence {

struct DefinitionSummary;
using SummaryPointer = std::shared_ptr<const DefinitionSummary>;
class StoredSpec;
using SpecPointer = std::shared_ptr<const StoredSpec>;

// An immutable VmSpec in the state. Its libvirt_xml and the summary of that are separate objects,
// which the specs of one VM share, so a change of another field neither copies nor parses the XML.
class StoredSpec {
 public:
  using XmlPointer = std::shared_ptr<const std::string>;      // Null for a stand-in VM.
  using SpecList = std::initializer_list<const StoredSpec*>;  // Null elements are ignored.

  // Precondition: `fields` has no libvirt_xml, and `summary` is that of `fields` with `xml`.
  StoredSpec(cluster_pb::VmSpec fields, XmlPointer xml, SummaryPointer summary);

  // Shares an equal XML with one of `known`. Without a `summary`, it takes that of an equal domain
  // among `known`, or else parses the XML.
  static SpecPointer create(cluster_pb::VmSpec spec, SpecList known = {},
                            SummaryPointer summary = nullptr);
  // Each keeps the other part. `known` and `summary` are as for create().
  SpecPointer replace_fields(cluster_pb::VmSpec fields, SummaryPointer summary = nullptr) const;
  SpecPointer replace_xml(std::string xml, SpecList known = {}) const;
  // Parses the XML again.
  SpecPointer refresh_summary() const;

  const cluster_pb::VmSpec& get_fields() const { return fields_; }  // Without libvirt_xml.
  cluster_pb::VmSpec make_message() const;                          // With a copy of libvirt_xml.
  const SummaryPointer& get_summary() const { return summary_; }

  bool has_equal_xml(const StoredSpec& other) const {
    return xml_ == other.xml_ || libvirt_xml() == other.libvirt_xml();
  }
  // Whether the two agree in all that a summary depends on, which is what an instance keeps.
  bool has_equal_domain(const StoredSpec& other) const;
  // The result is the same on every replica, whichever objects the two share.
  bool has_equal_summary(const StoredSpec& other) const;

  // The accessors of VmSpec.
  const std::string& libvirt_xml() const { return xml_ ? *xml_ : fields_.libvirt_xml(); }
#define QFENCE_FORWARD_FIELD(field) \
  decltype(auto) field() const { return fields_.field(); }
  QFENCE_FORWARD_FIELD(name)
  QFENCE_FORWARD_FIELD(memory_mib)
  QFENCE_FORWARD_FIELD(vcpus)
  QFENCE_FORWARD_FIELD(priority)
  QFENCE_FORWARD_FIELD(ha)
  QFENCE_FORWARD_FIELD(max_restart)
  QFENCE_FORWARD_FIELD(max_relocate)
  QFENCE_FORWARD_FIELD(initial_hosts)
  QFENCE_FORWARD_FIELD(boot_ms)
  QFENCE_FORWARD_FIELD(write_interval_ms)
  QFENCE_FORWARD_FIELD(adopt_host)
  QFENCE_FORWARD_FIELD(storage_enforces_epochs)
  QFENCE_FORWARD_FIELD(live_migration)
  QFENCE_FORWARD_FIELD(shutdown_timeout_ms)
  QFENCE_FORWARD_FIELD(guest_timeout_ms)
  QFENCE_FORWARD_FIELD(guest_restart_interval_ms)
  QFENCE_FORWARD_FIELD(has_guest_restart_interval_ms)
  QFENCE_FORWARD_FIELD(tags)
  QFENCE_FORWARD_FIELD(ready_check)
  QFENCE_FORWARD_FIELD(ready_timeout_ms)
  QFENCE_FORWARD_FIELD(has_ready_timeout_ms)
#undef QFENCE_FORWARD_FIELD

 private:
  static SpecPointer combine_parts(cluster_pb::VmSpec fields, XmlPointer xml, SpecList known,
                                   SummaryPointer summary);

  XmlPointer xml_;
  SummaryPointer summary_;
  cluster_pb::VmSpec fields_;
};

}  // namespace qfence
