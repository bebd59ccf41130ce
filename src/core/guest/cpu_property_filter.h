#pragma once

#include <set>

#include "core/guest/qmp_session.h"

namespace qfence {

// Stores the names of a CPU's false properties, by a fingerprint of that CPU.
class CpuPropertyStore {
 public:
  virtual ~CpuPropertyStore() = default;
  virtual std::optional<std::set<std::string>> load_names(const std::string& fingerprint) = 0;
  virtual void save_names(const std::string& fingerprint, const std::set<std::string>& names) = 0;
};

// At a launch, libvirtd lists the 400 boolean properties of the first x86 CPU, reads them one by
// one, and ignores each false one. This omits from that list the ones that were false in an earlier
// CPU with the same CPUID words and unavailable features. QEMU still answers for every enabled and
// unavailable feature, so libvirt's checks keep their meaning (journal/qmp-proxy.md).
class CpuPropertyFilter {
 public:
  CpuPropertyFilter(QmpSession& session, CpuPropertyStore& store)
      : session_(session), store_(store) {}

  // Takes and handles the client's next command if it concerns that CPU. Precondition: there is
  // one.
  bool handle_command();

 private:
  void list_properties(const ClientCommand& command);
  void answer_list(const ClientCommand& command, QmpValue reply);

  QmpSession& session_;
  CpuPropertyStore& store_;
  std::string cpu_path_;
  std::string fingerprint_;
  bool is_recording_ = false;
  std::set<std::string> false_names_;
};

}  // namespace qfence
