#pragma once

#include <CLI/App.hpp>

#include "sim/scenario.h"

namespace harborline::cli {

// The options of every command that plays a scenario.
struct ScenarioOptions {
  void declare(CLI::App& app) {
    app.add_option("--scenario", file, "The scenario, as TOML")->required();
    app.add_option("--seed", seed, "In place of the scenario's");
    app.add_option("--duration", duration_s, "Seconds, in place of the scenario's");
    app.add_option("--set", overrides,
                   "A line of TOML to read after the scenario, such as sensors.worst_grade=1");
  }

  sim::Scenario load() const {
    std::vector<std::string> lines = overrides;
    if (!seed.empty()) lines.push_back("seed = " + seed);
    if (!duration_s.empty()) lines.push_back("duration_s = " + duration_s);
    return sim::load_scenario(file, lines);
  }

  std::string file;
  std::string seed;
  std::string duration_s;
  std::vector<std::string> overrides;
};

}  // namespace harborline::cli
