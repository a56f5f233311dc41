// Parked vehicles on the street, which report the things that they see.
#pragma once

#include <functional>

#include "tests/region/street.h"

namespace harborline::region {

class Cast : public Street {
 public:
  struct Thing {
    ObjectClass kind{};
    Vec2 place;
    Vec2 velocity{};
    std::optional<Size> box{};  // It lies along the street.
  };
  struct Car {
    std::string name;
    Vec2 place;
    float range_m = 45;
    int every = 1;  // It reports once in so many rounds.
    bool thinned = false;
    std::function<void(std::vector<Thing>&)> tamper;
    std::function<bool()> is_shed;    // Whether its node drops this report, in overload.
    std::function<Duration()> delay;  // How old this report is when it comes.
    std::function<bool()> is_heard;   // If not, the radio loses this report.
    bool on_trial = false;
    bool numbered = false;  // As by the client library.
  };

  void play(Duration span) {
    for (const Instant end = now.mono + span; now.mono < end; ++round) {
      for (const Car& car : cars) {
        if (round % car.every == 0 && (!car.is_heard || car.is_heard())) report(car);
        wait(5ms);
      }
      wait(100ms - 5ms * static_cast<int>(cars.size()));
    }
  }
  // The radio holds every report for so long, and then delivers them together.
  void play_held_up(Duration span) {
    holding_ = true;
    play(span);
    holding_ = false;
    for (const auto& [site, sender, sent] : std::exchange(residents_, {})) deliver(site, sender, sent);
  }
  void cut(bool is_cut = true) { sites[0].cut_off = sites[1].cut_off = is_cut; }
  static std::optional<SceneObject> object_at(const SceneRecord& record, Vec2 place) {
    for (const SceneObject& object : record.scene.objects) {
      if (norm(object.position - place) < 1) return object;
    }
    return std::nullopt;
  }

  std::vector<Car> cars;
  std::vector<Thing> things;
  int round = 0;

 private:
  void report(const Car& car) {
    const int site = car.place.x < 0 ? 0 : 1;
    if (car.is_shed && car.is_shed()) return sites.at(site).region->count_refusal(Refusal::kOverloaded);
    std::vector<Thing> seen = things;
    for (const Car& other : cars) {
      if (&other != &car) seen.push_back({ObjectClass::kCar, other.place});
    }
    std::erase_if(seen, [&](const Thing& thing) { return norm(thing.place - car.place) > car.range_m; });
    if (car.tamper) car.tamper(seen);
    Report sent = report_at(car.place);
    if (car.delay) sent.measured -= car.delay();
    sent.range_m = car.range_m;
    for (const Thing& thing : seen) {
      Detection& listed = sent.objects.emplace_back(
          Detection{.kind = thing.kind, .offset = thing.place - car.place, .velocity = thing.velocity});
      if (!thing.box) continue;
      listed.size = *thing.box;
      listed.heading_deg = 90;
    }
    Identity sender{vehicle_id(car.name), group_id("", car.name)};
    sender.thinned = car.thinned;
    sender.on_trial = car.on_trial;
    deliver(site, sender, sent, car.numbered ? std::optional(round / car.every) : std::nullopt);
  }
  void deliver(int site, const Identity& sender, const Report& sent,
               std::optional<std::uint32_t> number = {}) {
    if (holding_) {
      residents_.emplace_back(site, sender, sent);
    } else {
      sites.at(site).region->accept(sender, sent, Waiter{{}, now.mono}, now, number);
    }
  }

  bool holding_ = false;
  std::vector<std::tuple<int, Identity, Report>> residents_;
};

}  // namespace harborline::region
