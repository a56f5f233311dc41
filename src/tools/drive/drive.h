#pragma once

#include <filesystem>

#include "client/fleet.h"
#include "records/arrivals.h"

namespace harborline::drive {

struct Options {
  std::filesystem::path directory;
  std::filesystem::path reports;
  std::filesystem::path log;
  client::FleetOptions fleet;
  records::Arrivals arrivals = records::Arrivals::kUsed;
};

// Plays a recording in real time against a running cluster, in bounded memory. It names broken lines, shows
// progress and sums up on standard error. Throws Error if a file can't be used, or no node is running.
// False if the log lacks part of the feed, or a vehicle.
bool play(const Options& options);

}  // namespace harborline::drive
