#pragma once

#include "cluster/cluster_codec.h"

namespace harborline::released {

// Format 1, which releases up to 0.3.0 wrote. No node can sign it anew, so it lasts until a publication.
std::optional<cluster::Content> decode_cluster(ByteView bytes);

}  // namespace harborline::released
