// A cluster file as its difference from an earlier one. It has no signature of its own: what it gives back is
// the signed file, which is verified like any other.
#pragma once

#include "cluster/cluster_file.h"

namespace harborline::cluster {

struct Change {
  Edition from;
  Bytes bytes;
};

// Nothing if the files differ so much that it would save little.
std::shared_ptr<const Change> change_between(const ClusterFile& earlier, const ClusterFile& later);

// Nothing if the change is damaged, or is from another file.
std::optional<Bytes> apply_change(ByteView earlier, ByteView change);

}  // namespace harborline::cluster
