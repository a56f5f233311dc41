#pragma once

#include "cluster/cluster.h"
#include "host/operator_messages.h"

namespace harborline::host {

// Why the holder of that key may not ask this, if it may not.
std::optional<std::string> objection_to(const RequestBody& request, const wire::PublicKey& asker,
                                        const cluster::Cluster& cluster);

// The same test, for an operator's inquiry on its way to a dossier.
bool allows_inquiry(ByteView envelope, const cluster::Cluster& cluster);

}  // namespace harborline::host
