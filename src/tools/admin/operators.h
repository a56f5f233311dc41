// Changes to who may operate a cluster. Each throws Error if it is unsafe or makes no sense.
#pragma once

#include "admin/publication.h"

namespace harborline::admin {

// Publishes a new operator, and makes `home` a directory from which they can run every command that doesn't
// need the authority. It may be `directory` itself, whose operator is then the new one.
Published add_operator(const cluster::Directory& directory, const std::string& name, cluster::Role role,
                       const cluster::Directory& home);

// In the draft.
void set_role(Publication& next, const std::string& name, cluster::Role role);
void revoke_operator(Publication& next, const std::string& name);

}  // namespace harborline::admin
