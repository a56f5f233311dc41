// A vehicle's key file names a few nodes. If all of those go while it is parked, it finds no other.
#pragma once

#include "cluster/cluster.h"

namespace harborline::admin {

// The vehicles whose key files name a node that is at its address `before`, and none that is `after`. That is
// as the files were written at their last enrolment or rekeying, since a repeated `enrol` leaves no record.
std::vector<std::string> stranded_by(const cluster::Cluster& before, const cluster::Cluster& after,
                                     const wire::SigningKey& authority);

}  // namespace harborline::admin
