#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <CLI/App.hpp>

#include "base/error.h"
#include "base/file.h"
#include "sim/world.h"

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

  // Refuses outputs that would destroy the scenario or a file that it names.
  sim::Scenario load(const Paths& outputs) const {
    std::vector<std::string> lines = overrides;
    if (!seed.empty()) lines.push_back("seed = " + seed);
    if (!duration_s.empty()) lines.push_back("duration_s = " + duration_s);
    sim::Scenario scenario = sim::load_scenario(file, lines);
    Paths inputs{file};
    if (const auto& trace = scenario.trace) {
      inputs.insert(inputs.end(), {trace->city, trace->floating_cars});
      inputs.insert(inputs.end(), trace->vehicle_types.begin(), trace->vehicle_types.end());
    }
    require_apart(inputs, outputs);
    return scenario;
  }

  std::string file;
  std::string seed;
  std::string duration_s;
  std::vector<std::string> overrides;
};

inline void add_shard(CLI::App& app, sim::Shard& shard) {
  const auto parse = [&shard](const std::string& text) {
    constexpr int kMaxShards = 10'000;
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
    if (!absl::SimpleAtoi(parts.first, &shard.index) || !absl::SimpleAtoi(parts.second, &shard.count) ||
        shard.index < 0 || shard.index >= shard.count || shard.count > kMaxShards) {
      throw Error("--shard is I/N, with I from 0 to N - 1 and N at most {}", kMaxShards);
    }
  };
  app.add_option_function<std::string>("--shard", parse,
                                       "I/N: part I of the vehicles in N parts, counting from 0");
}

}  // namespace harborline::cli
