#pragma once

#include "city/city.h"
#include "replica/disk.h"

namespace harborline::released {

// Brings the header and values of a replica that any release stored to today's forms. Equal replicas stay
// equal, so each node converts its own. Flags that name no segment get theirs from `map`, if there is one.
// Throws Error if a value of custody can't be read.
void convert_values(replica::StoredReplica& replica, const City* map);

}  // namespace harborline::released
