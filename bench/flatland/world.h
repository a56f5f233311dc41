// A flat world of reports and truth, written from the file formats alone and apart from the detector. Each
// seed draws among the conventions that the author of a simple two-dimensional simulator might choose.
#pragma once

#include <map>

#include "flatland/liar.h"
#include "flatland/traffic.h"

namespace harborline::flatland {

inline constexpr auto kScriptNames = [] {
  std::array<std::string_view, kScripts.size()> names;
  std::ranges::transform(kScripts, names.begin(), &Script::name);
  return names;
}();

struct Plan {
  std::uint64_t seed = 0;       // Draws the town and its traffic.
  std::uint64_t make_seed = 0;  // Draws the make of sensor and the conventions.
  bool research = false;
  double duration_s = 0;
  std::vector<std::string> scripts;  // With none, every vehicle is honest.
  float liar_share = 0;
  float errors = 1;        // A factor on the make's errors,
  float ghost_length = 1;  // and one on how long its ghosts last.
  bool restless = false;   // Each liar lies again and again, with any target in any place.
};

class World {
 public:
  // Throws Error for a script that is not in kScriptNames.
  explicit World(Plan plan);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  const City& city() const { return city_; }
  // Plays 100 ms, and replaces `reports` with those that arrive in it, in order. False once it is over.
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports);
  // Honest vehicles' errors in the last frame that are just like a promised lie: a truck that is missed in a
  // clear view. This world does not know who could see the place of a sensor's own ghost.
  std::vector<Lie> slips() const;
  // One line with everything that the seeds drew.
  std::string describe() const;
  // The vehicle's own errors, then a line for each object or ghost near the place, as of the last frame.
  std::string explain(VehicleId vehicle, Vec2 place) const;
  std::vector<Tally> tallies() const;

 private:
  struct Vehicle {
    std::string name;
    VehicleId id{};
    Sensor sensor;
    std::optional<Liar> liar;
  };

  void cast_liars();
  void renew_shared_ghosts();
  void sense();
  void send(Vehicle& vehicle, TruthFrame& truth);
  std::vector<TrueObject> true_objects() const;

  Plan plan_;
  Dice dice_;
  Make make_;
  Town town_;
  City city_;
  std::vector<Body> bodies_;  // Real ones, then slots for shared ghosts, then for phantoms.
  Traffic traffic_;
  Sight sight_;
  int real_count_;
  std::vector<int> ghost_ends_;  // The frame in which each shared ghost goes.
  std::vector<int> witnesses_;   // For each body.
  std::vector<Vehicle> vehicles_;
  std::multimap<WallTime, RecordedReport> in_flight_;
  int frame_ = 0;
};

}  // namespace harborline::flatland
