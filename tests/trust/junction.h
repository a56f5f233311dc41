// One engine with instant commits, and vehicles that stand round a truck and report what the test tells them
// to.
#pragma once

#include <functional>
#include <map>

#include "trust/engine.h"

namespace harborline::trust {

struct Thing {
  ObjectClass kind{};
  Vec2 place;
};

struct Driver {
  Vec2 place;
  std::string group;
  // Changes its report in each round, given the round's number since the test began.
  std::function<void(Report&, int)> tamper;
  Dossier dossier;
  std::optional<Stamp> weight;  // What its last report carried.
};

class Junction {
 public:
  static constexpr Vec2 kTruck{0, 0};
  static constexpr Vec2 kEmptyPlace{0, -16};

  // "liar", "a", "b" and "c" all see the truck, the empty place, each other and some parked cars.
  explicit Junction(std::vector<Building> buildings = {});

  void run(Duration span);
  // Runs until the liar is down-weighted. Nothing if it isn't by `most`.
  std::optional<Duration> time_to_catch(Duration most = 6s);
  // A new leader takes over from the last commit, on a machine whose clock started at another time.
  void fail_over();

  std::vector<SceneObject> scene(bool degraded = false);
  std::optional<SceneObject> object_at(Vec2 place);
  // The detection at a place, in the liar's report.
  Detection& at(Report& report, Vec2 place);
  void hide(Report& report, Vec2 place);
  Detection phantom(Vec2 place, std::string_view seen_by = "liar");
  Driver& liar() { return drivers.at("liar"); }

  std::map<std::string, Driver, std::less<>> drivers;
  std::vector<Thing> things;
  std::vector<FlagEvidence> flags;
  City city;
  std::unique_ptr<Engine> engine;
  Instant now{1h};

 private:
  Report report_of(const Driver& driver) const;
  void send(const std::string& name, Driver& driver);

  WallTime wall_ = from_unix_seconds(1'800'000'000);
  int round_ = 0;
  Bytes saved_;
  Bytes saved_ladders_;
};

}  // namespace harborline::trust
