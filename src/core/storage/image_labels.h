#pragma once

// What an image's label must say, and what it forbids.

#include <string>
#include <vector>

#include "core/state/cluster_state.h"
#include "core/storage/image.pb.h"

namespace qfence {

bool is_exclusive_top(const cluster_pb::ResolvedImage& image);
// Whether the two have one source, or overlap as ResolvedImage describes.
bool have_overlap(const cluster_pb::ResolvedImage& first, const cluster_pb::ResolvedImage& second);
// Whether label.vm wrote `image` when the label was stored.
bool is_labeled_as_top(const storage_pb::ImageLabel& label, const cluster_pb::ResolvedImage& image);

bool is_restored_cluster(const ClusterState& state);

// `images` are those of the VM's definition.
storage_pb::ImageLabel make_label(const ClusterState& state, const Vm& vm,
                                  const std::vector<storage_pb::ImageFacts>& images,
                                  bool is_switching);
// Whether `label`, a result of make_label(), must replace that of `facts`. Of the VMs that have an
// image below or instead of a top image, the first one keeps its label current.
bool needs_label(const storage_pb::ImageFacts& facts, const storage_pb::ImageLabel& label);

// Fails if the cluster was restored from a backup that predates the label of one of `images`, and
// the VM lacks a disk that this label names, the image has belonged to another VM since, or the VM
// was changing its disks.
Status check_labels(const ClusterState& state, const Vm& vm,
                    const std::vector<storage_pb::ImageFacts>& images);

}  // namespace qfence
