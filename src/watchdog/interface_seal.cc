#include "watchdog/interface_seal.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <filesystem>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "watchdog/netlink.h"

namespace qfence {
namespace {

// Fails with kConflict if the interface has an ingress qdisc.
Status attach_egress_program(const std::string& name, int program_descriptor) {
  constexpr bpf_tc_opts kFilterKey{.sz = sizeof(bpf_tc_opts), .handle = 0x51, .priority = 1};
  bpf_tc_hook hook{.sz = offsetof(bpf_tc_hook, parent),
                   .ifindex = static_cast<int>(::if_nametoindex(name.c_str())),
                   .attach_point = BPF_TC_EGRESS};
  ::bpf_tc_hook_create(&hook);  // Fails if the qdisc exists.
  bpf_tc_opts filter = kFilterKey;
  filter.prog_fd = program_descriptor;
  filter.flags = BPF_TC_F_REPLACE;
  if (::bpf_tc_attach(&hook, &filter) != 0) {
    return make_errno_error("attach the storage filter to " + name);
  }
  // An ingress qdisc has the handle of clsact, and takes an egress filter as one of its own.
  hook.attach_point = BPF_TC_INGRESS;
  if (::bpf_tc_detach(&hook, &kFilterKey) == 0) {
    return make_error(ErrorCode::kConflict, "interface {} has an ingress qdisc", name);
  }
  return {};
}

// A new queue length makes the kernel reset the qdiscs, and keeps their configuration.
Status purge_qdiscs(const std::string& name) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (::ioctl(socket.get(), SIOCGIFTXQLEN, &request) != 0) {
    return make_errno_error("read the txqueuelen of " + name);
  }
  for (const int increment : {1, -1}) {
    request.ifr_qlen += increment;
    if (::ioctl(socket.get(), SIOCSIFTXQLEN, &request) != 0) {
      return make_errno_error("change the txqueuelen of " + name);
    }
  }
  return {};
}

// One interface may pass packets to another that was already purged, so each adds one pass.
Status purge_unfiltered_interfaces(const std::vector<std::string>& names) {
  for (std::size_t pass_index = 0; pass_index < names.size(); ++pass_index) {
    for (const std::string& name : names) {
      QFENCE_RETURN_IF_ERROR(
          purge_neighbour_queues(static_cast<int>(::if_nametoindex(name.c_str()))));
      QFENCE_RETURN_IF_ERROR(purge_qdiscs(name));
    }
  }
  return {};
}

}  // namespace

Status purge_neighbour_queues(int interface_index) {
  const struct {
    nlmsghdr header;
    ndmsg body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = RTM_GETNEIGH,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP}};
  // A deletion during the listing would make it skip entries.
  std::vector<std::string> entries;
  QFENCE_RETURN_IF_ERROR(send_netlink_request(NETLINK_ROUTE, request.header, [&](nlmsghdr* header) {
    const auto* neighbour = static_cast<const ndmsg*>(NLMSG_DATA(header));
    if (neighbour->ndm_ifindex == interface_index && (neighbour->ndm_state & NUD_INCOMPLETE) != 0) {
      header->nlmsg_type = RTM_DELNEIGH;
      header->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
      entries.emplace_back(reinterpret_cast<const char*>(header), header->nlmsg_len);
    }
  }));
  for (const std::string& entry : entries) {
    QFENCE_RETURN_IF_ERROR(send_netlink_request(
        NETLINK_ROUTE, *reinterpret_cast<const nlmsghdr*>(entry.data()), [](nlmsghdr*) {}));
  }
  return {};
}

Status seal_interfaces(const char* program_path, bool should_purge) {
  ::libbpf_set_print(nullptr);  // It would log each of the expected failures.
  const FileDescriptor program(::bpf_obj_get(program_path));
  std::error_code error;
  const std::filesystem::directory_iterator interfaces("/sys/class/net", error);
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot list /sys/class/net: {}", error.message());
  }
  std::vector<std::string> unfiltered_names;
  for (const std::filesystem::path& path : interfaces) {
    const auto has_entry = [&](const char* entry) { return exists(path / entry, error); };
    // A guest's tap device carries no storage traffic, and libvirt may need its ingress qdisc.
    if (has_entry("tun_flags") || has_entry("macvtap")) {
      continue;
    }
    const std::string name = path.filename();
    Status status = attach_egress_program(name, program.get()).and_then([&] {
      return should_purge ? purge_qdiscs(name) : Status();
    });
    if (!status && status.error().code == ErrorCode::kConflict) {
      unfiltered_names.push_back(name);
      continue;
    }
    // An interface may have been removed meanwhile, and bonding_masters is none.
    if (!status && has_entry("ifindex")) {
      return status;
    }
  }
  return should_purge ? purge_unfiltered_interfaces(unfiltered_names) : Status();
}

}  // namespace qfence
