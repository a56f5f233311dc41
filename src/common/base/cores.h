#pragma once

#include <sched.h>

#include <cstddef>

namespace harborline {

// Those that this process may run on.
inline std::size_t available_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace harborline
