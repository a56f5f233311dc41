#include "tests/fusion/junction.h"

namespace harborline::fusion {

Junction::Junction(std::vector<Building> buildings)
    : drivers{{"liar", {{-18, -7}}}, {"a", {{18, -7}}}, {"b", {{-18, 7}}}, {"c", {{18, 7}}}},
      things{{ObjectClass::kTruck, kTruck}},
      city({53.54, 9.98}, {{"quay", {{-150, 0}, {150, 0}}}}, std::move(buildings)),
      engine(std::make_unique<Engine>(city, RegionId{0}, model)) {
  for (const float east : {-21.0F, -14.0F, -7.0F, 0.0F, 7.0F, 14.0F, 21.0F})
    things.push_back({ObjectClass::kCar, {east, 22}});
}

Report Junction::report_of(const Driver& driver) const {
  Report report{.measured = wall_, .position = city.plane().to_lat_lon(driver.place), .heading_deg = 90};
  const auto add = [&](const Thing& thing) {
    if (thing.place == driver.place) return;
    report.objects.push_back({.kind = thing.kind,
                              .offset = thing.place - driver.place,
                              .velocity = thing.velocity,
                              .heading_deg = thing.velocity == Vec2{} ? 90 : heading_of(thing.velocity),
                              .size = size_or_typical(thing.size, thing.kind)});
  };
  for (const Thing& thing : things) add(thing);
  std::vector<Vec2> listed;
  for (const auto& [name, other] : drivers) {
    if (other.identity.station == Station::kVehicle && std::ranges::count(listed, other.place) == 0)
      add({ObjectClass::kCar, listed.emplace_back(other.place)});
  }
  return report;
}

void Junction::send(const std::string& name, Driver& driver) {
  if (round_ % driver.every != 0) return;
  ++driver.sequence;
  if (!driver.in_touch) return;
  Report report = report_of(driver);
  if (driver.tamper) driver.tamper(report, round_);
  std::normal_distribution<float> noise;
  for (Detection& object : report.objects) object.offset += Vec2{noise(random_), noise(random_)} * noise_m;
  Identity& sender = driver.identity;
  sender.vehicle = vehicle_id(name);
  sender.group = group_id(driver.group, name);
  Arrival arrival{sender, report, city.plane().to_plane(report.position), now};
  if (!sender.carried) arrival.sequence = driver.sequence;
  if (!judging) return engine->fuse_unjudged(arrival, now);
  Judgement judgement = engine->judge(arrival, driver.dossier.stamp(), driver.dossier, now);
  driver.weight = judgement.stamp;
  flags.insert(flags.end(), judgement.flags.begin(), judgement.flags.end());
}

void Junction::pass(Duration span) {
  now += span;
  wall_ += span;
  for (Thing& thing : things) thing.place += thing.velocity * static_cast<float>(seconds(span));
}

void Junction::run(Duration span) {
  for (const Instant end = now + span; now < end; ++round_) {
    if (!hearing) {
      pass(100ms);
      continue;
    }
    for (auto& [name, driver] : drivers) send(name, driver);
    pass(100ms);
    engine->end_round(now);
    saved_.clear();
    engine->prepare_commit(now, &saved_);
    engine->committed();
  }
}

std::optional<Duration> Junction::time_to_catch(Duration most) {
  for (Duration taken{}; taken < most;) {
    run(100ms);
    taken += 100ms;
    if (liar().dossier.stamp().down_weighted()) return taken;
  }
  return std::nullopt;
}

void Junction::fail_over(Duration outage, Duration seems) {
  pass(outage);
  now += 1000h;
  engine = std::make_unique<Engine>(city, RegionId{0}, model);
  if (!engine->restore(saved_, seems, now)) throw std::logic_error("the engine can't read what it saved");
  for (auto& [name, driver] : drivers) {
    const auto stored = judge::read_dossier(judge::stored(driver.dossier));
    if (!stored) throw std::logic_error("a dossier can't be read back");
    driver.dossier = *stored;
  }
}

std::vector<SceneObject> Junction::scene(bool degraded) {
  std::vector<SceneObject> objects;
  engine->cut(SegmentId{0}, now, degraded, objects);
  return objects;
}

std::optional<SceneObject> Junction::object_at(Vec2 place) {
  for (const SceneObject& object : scene()) {
    if (norm(object.position - place) < 0.7F) return object;
  }
  return std::nullopt;
}

std::vector<SceneObject> Junction::objects_near(Vec2 place, float within_m) {
  std::vector<SceneObject> objects = scene();
  std::erase_if(objects, [&](const SceneObject& object) { return norm(object.position - place) > within_m; });
  return objects;
}

Detection& Junction::at(Report& report, Vec2 place) {
  return *std::ranges::find(report.objects, place - liar().place, &Detection::offset);
}

void Junction::hide(Report& report, Vec2 place) {
  std::erase_if(report.objects,
                [&](const Detection& object) { return object.offset == place - liar().place; });
}

Detection Junction::phantom(Vec2 place, std::string_view seen_by) {
  return {.kind = ObjectClass::kPedestrian,
          .offset = place - drivers.find(seen_by)->second.place,
          .velocity = Vec2{}};
}

}  // namespace harborline::fusion
