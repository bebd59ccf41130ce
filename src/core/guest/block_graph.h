#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/guest/qmp_message.h"

namespace qfence {

// An image in the terms of libvirt's domain XML.
struct BlockImage {
  std::string type;  // The `type` of its <disk>, such as "file".
  std::string format;
  std::string source_xml;  // Its <source> element.
  bool is_written = false;
  // False if a launch would need more than these fields, such as the UUID of a secret.
  bool is_complete = true;

  std::string get_identity() const;  // A WritableDisk::identity.
  bool operator==(const BlockImage&) const = default;
};

// What the monitor has shown of QEMU's block nodes. A `node` is a name, or the options of
// blockdev-add. libvirt names the nodes of an image "libvirt-N-format" and "libvirt-N-storage",
// where N is the image's `index` in live_xml, the running domain's XML from its status.
class BlockGraph {
 public:
  // Precondition: QEMU has accepted `options`, so the nodes form no cycle.
  void add_node(const QmpValue& options);
  void remove_node(const std::string& name);
  // A commit writes its base until the job ends.
  void add_job(const std::string& id, const std::string& base_node);
  void remove_job(const std::string& id) { job_bases_.erase(id); }
  // Takes the reply to query-blockstats. Returns whether a device has another chain than before.
  bool set_chains(const QmpValue& statistics);

  // Returns the index of the image at or below `node`, or 0 if it is none of libvirt's images.
  unsigned int find_image_index(const QmpValue& node) const;
  bool is_read_only(const QmpValue& node) const;
  // Returns the images that a write to one of written_nodes changes. The images below those and
  // below read_nodes follow, unless the domain already has them.
  Result<std::vector<BlockImage>> list_images(const std::vector<QmpValue>& written_nodes,
                                              const std::vector<QmpValue>& read_nodes,
                                              const std::string& live_xml) const;
  // Returns the identities of the images of added nodes, and of the bases of commits.
  std::vector<std::string> list_open_images(const std::string& live_xml) const;

  // Returns live_xml with the chains that QEMU reported last, which libvirtd learns later, or never
  // if it dies first. Returns live_xml itself if it has them, and nullopt if it lacks the disk of
  // the image required_index, or if only libvirt can describe an image.
  std::optional<std::string> apply_chains(const std::string& live_xml,
                                          unsigned int required_index = 0) const;

  bool operator==(const BlockGraph&) const = default;

 private:
  class ImageCollector;

  // Returns null for a node of QEMU's command line. The result may refer to `node`.
  const QmpValue& find_options(const QmpValue& node) const;

  std::map<std::string, QmpValue> nodes_;
  std::map<std::string, std::string> job_bases_;
  // By the QOM name of a device: the indexes of its images, from the top down.
  std::map<std::string, std::vector<unsigned int>> chains_;
};

}  // namespace qfence
