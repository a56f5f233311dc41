#pragma once

#include <memory>
#include <vector>

#include "city/city.h"
#include "model/report.h"
#include "model/truth.h"
#include "sim/scenario.h"

namespace harborline::sim {

// One of `count` parts of a fleet. The parts share no state, and together give exactly the whole's reports.
struct Shard {
  int index = 0;
  int count = 1;
};

struct WorldOptions {
  WallTime start = from_unix_seconds(1'800'000'000);
  Shard shard;
  bool true_objects = true;       // False gives the light form of the truth.
  bool slips = false;             // True fills in each step's.
  int threads = 1;                // The results don't depend on it.
  std::string name_prefix = "v";  // Of its vehicles. A cluster remembers those of earlier runs.
  std::optional<City> city;       // The scenario's, if it is already at hand.
};

struct Step {
  TruthFrame truth;                     // Its vehicles and lies are the shard's own.
  std::vector<RecordedReport> reports;  // Those that arrive within kTruthStep of truth.time, in that order.
  // Honest vehicles' errors that are just like a promised lie: a truck that is missed in a clear view, and a
  // ghost of a person, whose `object` is its track's number.
  std::vector<Lie> slips;
};

City city_of(const Scenario& scenario);

// A scenario, played 100 ms at a time. The same scenario and seed give the same steps.
class World {
 public:
  explicit World(const Scenario& scenario, const WorldOptions& options = {});
  ~World();

  const City& city() const;

  // Replaces `step` with the next one. False once the scenario is over.
  bool advance(Step& step);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace harborline::sim
