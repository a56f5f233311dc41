// A restore can't dismiss a key that it has never seen. So the authority also signs that each earlier
// incarnation has ended, which dismisses all of its nodes.
#pragma once

#include "cluster/cluster.h"

namespace harborline::cluster {

// The time of the last restore, or else zero. It names the incarnation, since a restore that knows nothing of
// another takes the same number.
WallTime incarnation_began(const Cluster& cluster);

// All that its history knows of. Only a restore does that, before it notes itself there.
void end_incarnations(Cluster& cluster);
void sign_endings(Cluster& cluster, const wire::SigningKey& authority);
bool is_ending_of(const Cluster& cluster, const wire::Signature& ending);

}  // namespace harborline::cluster
