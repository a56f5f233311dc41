// A traffic generator written from the file formats alone, apart from the detector and its simulator.
// Sight is by rays in three dimensions, and each make of sensor has conventions of its own.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "raycast/liar.h"

namespace harborline::raycast {

inline constexpr auto kScriptNames = [] {
  std::array<std::string_view, kScripts.size()> names;
  std::ranges::transform(kScripts, names.begin(), &Script::name);
  return names;
}();

struct Plan {
  std::uint64_t seed = 0;       // Draws the town and its traffic.
  std::uint64_t make_seed = 0;  // Draws the make of sensor.
  bool research = false;
  double duration_s = 0;
  std::vector<std::string> scripts;  // With none, every vehicle is honest.
  float liar_share = 0;
  bool mixed = false;  // Four makes share the town.
  bool jammed = false;
  Climate climate;
  float errors = 1;        // A factor on every make's errors,
  float ghost_length = 1;  // and one on how long its ghosts last.
  bool restless = false;   // Each liar lies again and again, with any target in any place.
};

class World {
 public:
  explicit World(const Plan& plan);
  World(World&&) noexcept;
  ~World();

  const City& city() const;
  // Plays 100 ms, and replaces `reports` with those that arrive in it, in order. False once it is over.
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports);
  // Honest vehicles' errors in the last frame that are just like a promised lie: a truck that is missed in a
  // clear view, and a ghost of a person, whose `object` is its track's number.
  std::vector<Lie> slips();
  // One line, with all that the seeds drew.
  std::string describe() const;
  // What is truly near the place now, and what the vehicle's honest sensor makes of it.
  std::string explain(VehicleId vehicle, Vec2 place) const;
  // In the order of `joined`, which is also that of the objects' ids.
  const std::vector<Sensor>& sensors() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace harborline::raycast
