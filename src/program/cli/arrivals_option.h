#pragma once

#include <CLI/App.hpp>

#include "records/arrivals.h"

namespace harborline::cli {

// For each command that reads a recording.
inline void add_arrivals_option(CLI::App& app, records::Arrivals& arrivals) {
  app.add_flag_callback(
      "--ignore-arrives", [&arrivals] { arrivals = records::Arrivals::kIgnored; },
      "Read the recording as if no line had an \"arrives\"");
}

}  // namespace harborline::cli
