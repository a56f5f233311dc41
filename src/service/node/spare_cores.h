#pragma once

#include <absl/functional/function_ref.h>

#include "base/time.h"

namespace harborline::node {

// Calls `part` with each index below `count`, and returns when all have ended. The caller does those that no
// other thread has begun, so it loses little on a machine with no core to spare.
void use_spare_cores(std::size_t count, absl::FunctionRef<void(std::size_t)> part);

// Of those that the process may run on, since the calling thread last asked.
float idle_cores();
// Of the calling thread, with the parts that others have done for it.
Duration processor_time();

}  // namespace harborline::node
