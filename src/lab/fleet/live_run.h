// Drives a running cluster with a simulated fleet, or one shard of it, and scores what comes back.
#pragma once

#include <nlohmann/json.hpp>

#include "check/summary.h"
#include "client/fleet.h"
#include "stations/transmitter.h"

namespace harborline::fleet {

struct Options {
  std::filesystem::path directory;
  sim::WorldOptions world;
  client::FleetOptions clients;
  std::optional<WallTime> start;  // Shards must share one. Without it, the run starts as soon as it is ready.
  Duration warm_up{};             // Reports before it are sent, but not counted in the latency.
  Duration ahead{};               // So much of the scenario is made before the start.
  bool own_nodes_only = false;    // Reads the feed only from the nodes preferred for the shard's regions.
  bool clocks_right = true;
  std::filesystem::path log;  // If named, with its times shifted to those that `simulate` gives.
  std::filesystem::path kit;  // If named, the vehicles send standard messages, to the destinations.
  stations::Destinations destinations;
};

// What the run cost the generator, which shows whether that was the limit.
struct Effort {
  std::size_t vehicles = 0;
  std::uint64_t objects = 0;
  client::FleetCounters counters;
  double played_s = 0;
  double cpu_s = 0;  // Of the whole process while it played, scoring included.
  std::uint64_t peak_resident_bytes = 0;
};

struct Outcome {
  check::Summary summary;
  Effort effort;
  bool whole_log = true;
};

// The load is open-loop. Shows progress on standard error. Throws Error if no node answers, the cluster has
// another city, or the start has passed by the time that it is ready.
Outcome run(const sim::Scenario& scenario, const Options& options);

std::string describe(const Effort& effort);
nlohmann::ordered_json json_of(const Effort& effort);

}  // namespace harborline::fleet
