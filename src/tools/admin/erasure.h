#pragma once

#include "admin/publication.h"

namespace harborline::admin {

// Shuts the vehicle out, and takes its name from the draft and from the directory's registry. A name that is
// not on record is taken for a slip, unless the risk is accepted.
std::vector<VehicleId> erase_name(Publication& next, const std::string& name, Risk risk);

// Once that is published, takes the vehicles' places out of every region's state and every node's files.
// Returns why some may be left, or nothing if none is. It is safe to repeat.
std::vector<std::string> erase_places(const cluster::Directory& directory,
                                      std::span<const VehicleId> vehicles, Duration timeout);

}  // namespace harborline::admin
