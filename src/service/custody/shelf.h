#pragma once

#include <functional>

#include "base/state.h"

namespace harborline::custody {

// Looks a parked dossier up in a state that has at least all that is synced. The value is empty if there is
// none. Nothing if it is on the disk, from which it is then read for a later call.
using Shelf = std::function<std::optional<ByteView>(const Key& key)>;

}  // namespace harborline::custody
