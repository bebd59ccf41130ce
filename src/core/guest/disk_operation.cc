#include "core/guest/disk_operation.h"

#include <algorithm>
#include <initializer_list>

#include "formats/nbd/export_name.h"

namespace qfence {
namespace {

using Kind = DiskOperation::Kind;

bool is_one_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, name) != 0;
}

// libvirt itself sends only savevm, loadvm and delvm.
Kind classify_human_command(const std::string& line) {
  constexpr const char* kSpaces = " \t\r\n\v\f";
  const std::string text = line.substr(std::min(line.find_first_not_of(kSpaces), line.size()));
  return is_one_of(text.substr(0, text.find_first_of(kSpaces)),
                   {"block_job_complete", "commit", "drive_add", "drive_backup", "drive_mirror",
                    "snapshot_blkdev"})
             ? Kind::kRefused
             : Kind::kResume;
}

// Only a later job or device writes a raw image, and only that device shows that it is shareable.
// An export of the block service changes its owner as it is opened.
bool can_write_when_opened(const QmpValue& options) {
  return (get_member(options, "read-only") != true && options.contains("file") &&
          !is_one_of(get_text(options, "driver"), {"raw", "copy-on-read", "throttle"})) ||
         nbd::parse_export_name(get_text(options, "export")).has_value();
}

// A `transaction` has several actions, and the greatest kind counts.
void add_action(DiskOperation& operation, const std::string& name, const QmpValue& arguments,
                const BlockGraph& graph) {
  const auto raise_kind = [&](Kind kind) { operation.kind = std::max(operation.kind, kind); };
  const auto add_write = [&](const QmpValue& node, Kind kind = Kind::kWrite) {
    operation.written_nodes.push_back(node);
    raise_kind(kind);
  };
  if (name == "blockdev-add" && can_write_when_opened(arguments)) {
    add_write(arguments);
  } else if (name == "blockdev-create") {
    add_write(get_member(arguments, "options"));
  } else if (name == "blockdev-reopen") {
    for (const QmpValue& options : get_member(arguments, "options")) {
      if (!graph.is_read_only(options)) {
        add_write(options);
      }
    }
  } else if (name == "blockdev-mirror" || name == "blockdev-backup") {
    add_write(get_member(arguments, "target"));
  } else if (name == "block-commit") {
    add_write(get_member(arguments, "base-node"));
  } else if (name == "block-export-add" && get_member(arguments, "writable") == true) {
    add_write(get_member(arguments, "node-name"));
  } else if (name == "blockdev-snapshot") {
    add_write(get_member(arguments, "overlay"), Kind::kSwitch);
    operation.read_nodes.push_back(get_member(arguments, "node"));
  } else if (is_one_of(name, {"job-complete", "block-job-complete", "job-finalize",
                              "block-job-finalize"})) {
    operation.job_id = get_text(arguments, arguments.contains("id") ? "id" : "device");
    raise_kind(Kind::kSwitch);
  } else if (name == "device_add" || name == "blockdev-insert-medium") {
    const QmpValue& node = get_member(arguments, name == "device_add" ? "drive" : "node-name");
    if (graph.find_image_index(node) != 0 && !graph.is_read_only(node)) {
      operation.plugged_index = graph.find_image_index(node);
      const QmpValue& sharing = get_member(arguments, "share-rw");
      operation.is_shareable = sharing == true || sharing == "on";
      add_write(node, Kind::kSwitch);
    }
  } else if (is_one_of(name, {"blockdev-snapshot-sync", "drive-backup", "drive-mirror",
                              "x-blockdev-change"})) {
    raise_kind(Kind::kRefused);
  }
}

}  // namespace

DiskOperation classify_command(const QmpValue& command, const BlockGraph& graph) {
  const std::string name = get_text(command, "execute");
  const QmpValue& arguments = get_member(command, "arguments");
  DiskOperation operation;
  if (is_one_of(name, {"cont", "migrate", "system_wakeup"})) {
    operation.kind = Kind::kResume;
  } else if (name == "human-monitor-command") {
    operation.kind = classify_human_command(get_text(arguments, "command-line"));
  } else if (name == "blockdev-del") {
    operation.kind = Kind::kClose;
  } else if (name == "transaction") {
    for (const QmpValue& action : get_member(arguments, "actions")) {
      add_action(operation, get_text(action, "type"), get_member(action, "data"), graph);
    }
    operation.is_snapshot = operation.kind == Kind::kSwitch;
  } else {
    add_action(operation, name, arguments, graph);
  }
  return operation;
}

}  // namespace qfence
