// One engine with instant commits, and vehicles that stand round a truck and report what the test tells them
// to.
#pragma once

#include <functional>
#include <map>
#include <random>

#include "fusion/engine.h"

namespace harborline::fusion {

struct Thing {
  ObjectClass kind{};
  Vec2 place;
  Vec2 velocity;
  Size size;  // Typical, if zero.
};

struct Driver {
  Vec2 place;
  std::string group;
  // Changes its report in each round, given the round's number since the test began.
  std::function<void(Report&, int)> tamper;
  judge::Dossier dossier;
  std::optional<Stamp> weight;  // What its last report carried.
  int every = 1;                // It reports once in so many rounds.
  Identity identity;            // The junction fills in its vehicle and group.
  bool in_touch = true;         // If not, its reports are lost on their way.
  std::uint32_t sequence = 0;
};

class Junction {
 public:
  static constexpr Vec2 kTruck{0, 0};
  static constexpr Vec2 kEmptyPlace{0, -16};

  // "liar", "a", "b" and "c" all see the truck, the empty place, each other and some parked cars.
  explicit Junction(std::vector<Building> buildings = {});

  void run(Duration span);
  void send(const std::string& name, Driver& driver);
  // Runs until the liar is down-weighted. Nothing if it isn't by `most`.
  std::optional<Duration> time_to_catch(Duration most = 6s);
  // A new leader takes over from the last commit, on a machine whose clock started at another time.
  // By the time of day, which may be wrong, `seems` has passed.
  void fail_over(Duration outage = {}, Duration seems = {});

  std::vector<SceneObject> scene(bool degraded = false);
  std::optional<SceneObject> object_at(Vec2 place);
  std::vector<SceneObject> objects_near(Vec2 place, float within_m);
  // The detection at a place, in the liar's report.
  Detection& at(Report& report, Vec2 place);
  void hide(Report& report, Vec2 place);
  Detection phantom(Vec2 place, std::string_view seen_by = "liar");
  Driver& liar() { return drivers.at("liar"); }

  std::map<std::string, Driver, std::less<>> drivers;
  std::vector<Thing> things;
  std::vector<FlagEvidence> flags;
  float noise_m = 0;  // Of each detection, on each axis.
  bool judging = true;
  bool hearing = true;  // If not, the engine is down: it takes no reports and ends no rounds.
  City city;
  judge::SensorModel model;
  std::unique_ptr<Engine> engine;
  Instant now{1h};

 private:
  void pass(Duration span);
  Report report_of(const Driver& driver) const;

  WallTime wall_ = from_unix_seconds(1'800'000'000);
  int round_ = 0;
  Bytes saved_;
  std::mt19937 random_{1};
};

}  // namespace harborline::fusion
