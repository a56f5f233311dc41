#pragma once

#include <string>

namespace harborline::released {

// Rewrites a dossier that a release up to 0.4.0 stored, and leaves any other value as it is. The flags of
// 0.3.0 and earlier are held.
void convert_dossier(std::string& stored);

}  // namespace harborline::released
