#include "core/guest/block_graph.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <utility>

#include "core/guest/image_sources.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/writable_disks.h"

namespace qfence {
namespace {

std::string get_node_name(const QmpValue& node) {
  return node.is_string() ? node.get<std::string>() : get_text(node, "node-name");
}

// Returns the N of "libvirt-N-format" or "libvirt-N-storage", or 0.
unsigned int get_node_index(const QmpValue& node) {
  constexpr std::string_view kPrefix = "libvirt-";
  const std::string name = get_node_name(node);
  const bool is_image = name.ends_with("-format") || name.ends_with("-storage");
  return is_image && name.starts_with(kPrefix) ? std::strtoul(&name[kPrefix.size()], nullptr, 10)
                                               : 0;
}

bool is_filter(const QmpValue& options) {
  const std::string driver = get_text(options, "driver");
  return driver == "copy-on-read" || driver == "throttle";
}

// Skips every node that is no image, such as a slice, a job's filter or copy-on-read.
std::vector<unsigned int> list_chain_indexes(const QmpValue& device) {
  std::vector<unsigned int> indexes;
  for (const QmpValue* node = &device; node->is_object();) {
    const unsigned int index = get_node_index(*node);
    if (index != 0) {
      indexes.push_back(index);
    }
    node = &get_member(*node, index == 0 && node->contains("parent") ? "parent" : "backing");
  }
  return indexes;
}

std::vector<unsigned int> list_chain_indexes(pugi::xml_node disk) {
  std::vector<unsigned int> indexes;
  std::ranges::transform(list_chain_images(disk), std::back_inserter(indexes), get_image_index);
  return indexes;
}

}  // namespace

// Describes images by libvirt's elements where it has them, and otherwise by their nodes' options.
class BlockGraph::ImageCollector {
 public:
  ImageCollector(const BlockGraph& graph, const pugi::xml_document& domain) : graph_(graph) {
    for (const pugi::xml_node disk : list_disks(domain)) {
      for (const pugi::xml_node image : list_chain_images(disk.child("mirror"))) {
        elements_[get_image_index(image)] = image;
      }
      for (const pugi::xml_node image : list_chain_images(disk)) {
        elements_[get_image_index(image)] = image;
        identities_.insert(describe_image_element(image).get_identity());
      }
    }
    elements_.erase(0);
  }

  // Appends the image of `node`, its data file and its backing images. With is_written, the first
  // two are written.
  Status add_images(const QmpValue& node, bool is_written) {
    const QmpValue& options = graph_.find_options(node);
    if (is_filter(options)) {
      return add_images(get_member(options, "file"), is_written);
    }
    Result<BlockImage> image = describe_node(node);
    if (image && (is_written || !identities_.contains(image->get_identity()))) {
      image->is_written = is_written;
      images_.push_back(std::move(*image));
    } else if (is_written) {
      return tl::unexpected(image.error());
    }
    for (const auto& [name, is_child_written] :
         {std::pair("data-file", is_written), std::pair("backing", false)}) {
      if (const QmpValue& child = get_member(options, name); !child.is_null()) {
        QFENCE_RETURN_IF_ERROR(add_images(child, is_child_written));
      }
    }
    return {};
  }

  std::optional<BlockImage> describe_index(unsigned int index) const {
    if (elements_.contains(index)) {
      return describe_image_element(elements_.at(index));
    }
    const std::string format_name = fmt::format("libvirt-{}-format", index);
    const Result<BlockImage> image = describe_node(graph_.nodes_.contains(format_name)
                                                       ? format_name
                                                       : fmt::format("libvirt-{}-storage", index));
    return image && image->is_complete ? std::optional(*image) : std::nullopt;
  }

  std::vector<BlockImage> take_images() { return std::move(images_); }

 private:
  Result<BlockImage> describe_node(const QmpValue& node) const {
    const QmpValue& options = graph_.find_options(node);
    if (options.is_null()) {
      if (const auto element = elements_.find(get_node_index(node)); element != elements_.end()) {
        return describe_image_element(element->second);
      }
      return make_error(ErrorCode::kNotFound, "the block node '{:.32}' is no image of the domain",
                        get_node_name(node));
    }
    if (!options.contains("file")) {
      return describe_protocol_node(options);
    }
    return describe_node(get_member(options, "file")).map([&](BlockImage image) {
      const std::string driver = get_text(options, "driver");
      image.format = driver == "luks" ? "raw" : driver;
      image.is_complete &= driver != "luks" && !options.contains("encrypt") &&
                           !options.contains("data-file") && !options.contains("offset");
      return image;
    });
  }

  const BlockGraph& graph_;
  std::map<unsigned int, pugi::xml_node> elements_;
  std::set<std::string> identities_;  // Of the images in the disks' chains.
  std::vector<BlockImage> images_;
};

std::string BlockImage::get_identity() const {
  const std::vector<WritableDisk> images = list_disk_images(
      "<domain><devices><disk>" + source_xml + "</disk></devices></domain>", "", false);
  return images.empty() ? "" : images.front().identity;
}

void BlockGraph::add_node(const QmpValue& options) { nodes_[get_node_name(options)] = options; }

// A job has changed the parents that still name the node, and a later node may reuse the name.
void BlockGraph::remove_node(const std::string& name) {
  nodes_.erase(name);
  for (auto& [parent_name, options] : nodes_) {
    if (get_member(options, "backing") == name) {
      options.erase("backing");
    }
  }
}

void BlockGraph::add_job(const std::string& id, const std::string& base_node) {
  job_bases_[id] = base_node;
}

bool BlockGraph::set_chains(const QmpValue& statistics) {
  const auto previous_chains = std::exchange(chains_, {});
  for (const QmpValue& device : statistics) {
    if (std::vector<unsigned int> chain = list_chain_indexes(device); !chain.empty()) {
      chains_[get_text(device, "qdev")] = std::move(chain);
    }
  }
  chains_.erase("");
  return chains_ != previous_chains;
}

const QmpValue& BlockGraph::find_options(const QmpValue& node) const {
  static const QmpValue null;
  if (node.is_object()) {
    return node;  // NOLINT(bugprone-return-const-ref-from-parameter)
  }
  const auto entry = nodes_.find(get_node_name(node));
  return entry == nodes_.end() ? null : entry->second;
}

unsigned int BlockGraph::find_image_index(const QmpValue& node) const {
  const QmpValue& options = find_options(node);
  return is_filter(options) ? find_image_index(get_member(options, "file")) : get_node_index(node);
}

// A protocol node with auto-read-only is written only through a parent, or by a job.
bool BlockGraph::is_read_only(const QmpValue& node) const {
  const QmpValue& options = find_options(node);
  if (is_filter(options)) {
    return is_read_only(get_member(options, "file"));
  }
  return get_member(options, "read-only") == true ||
         (get_member(options, "auto-read-only") == true && !options.contains("file"));
}

Result<std::vector<BlockImage>> BlockGraph::list_images(const std::vector<QmpValue>& written_nodes,
                                                        const std::vector<QmpValue>& read_nodes,
                                                        const std::string& live_xml) const {
  const pugi::xml_document domain = parse_xml(live_xml);
  ImageCollector collector(*this, domain);
  for (const QmpValue& node : written_nodes) {
    QFENCE_RETURN_IF_ERROR(collector.add_images(node, true));
  }
  for (const QmpValue& node : read_nodes) {
    QFENCE_RETURN_IF_ERROR(collector.add_images(node, false));
  }
  return collector.take_images();
}

std::vector<std::string> BlockGraph::list_open_images(const std::string& live_xml) const {
  const pugi::xml_document domain = parse_xml(live_xml);
  ImageCollector collector(*this, domain);
  // An image that cannot be described has never been claimed.
  for (const auto& [name, options] : nodes_) {
    std::ignore = collector.add_images(options, true);
  }
  for (const auto& [id, base_node] : job_bases_) {
    std::ignore = collector.add_images(base_node, true);
  }
  std::vector<std::string> identities;
  std::ranges::transform(collector.take_images(), std::back_inserter(identities),
                         &BlockImage::get_identity);
  return identities;
}

std::optional<std::string> BlockGraph::apply_chains(const std::string& live_xml,
                                                    unsigned int required_index) const {
  if (chains_.empty() && required_index == 0) {
    return live_xml;
  }
  const pugi::xml_document domain = parse_xml(live_xml);
  const ImageCollector collector(*this, domain);
  std::vector<std::pair<pugi::xml_node, std::vector<BlockImage>>> changes;
  bool has_required_image = required_index == 0;
  for (const pugi::xml_node disk : list_disks(domain)) {
    const auto chain = chains_.find(get_attribute(disk.child("privateData").child("qom"), "name"));
    if (chain == chains_.end()) {
      continue;
    }
    has_required_image |= chain->second.front() == required_index;
    if (!is_writable(disk) || chain->second == list_chain_indexes(disk)) {
      continue;
    }
    std::vector<BlockImage>& images = changes.emplace_back(disk, std::vector<BlockImage>()).second;
    for (const unsigned int index : chain->second) {
      const std::optional<BlockImage> image = collector.describe_index(index);
      if (!image) {
        return std::nullopt;
      }
      images.push_back(*image);
    }
  }
  if (!has_required_image) {
    return std::nullopt;
  }
  for (auto& [disk, images] : changes) {
    disk.remove_child("mirror");  // A disk has one job at most, and that has changed its chain.
    set_disk_chain(disk, images);
  }
  return changes.empty() ? live_xml : format_node(domain.child("domain"));
}

}  // namespace qfence
