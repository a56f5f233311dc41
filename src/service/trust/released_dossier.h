#pragma once

#include "trust/dossier.h"

namespace harborline::trust {

// A dossier as releases up to 0.3.0 stored it. Its flags are held.
std::optional<Dossier> read_released_dossier(ByteView bytes);

}  // namespace harborline::trust
