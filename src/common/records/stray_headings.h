#pragma once

#include <fmt/format.h>

#include <atomic>

#include "model/report.h"

namespace harborline::records {

// A number outside the circle means unknown. The first such, but for the one that is meant to, is named on
// standard error, since a fleet that gives tenths of a degree would otherwise lose its headings without a
// word.
inline void warn_if_no_heading(float degrees) {
  static std::atomic<bool> warned = false;
  if (is_heading(degrees) || degrees == kUnknownHeadingDeg || warned.exchange(true)) return;
  fmt::print(stderr,
             "warning: {} is no heading in degrees, so it and any others like it are read as unknown\n",
             degrees);
}

}  // namespace harborline::records
