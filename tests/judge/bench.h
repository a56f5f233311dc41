// One vehicle before a judge, among eight cars that it lists as three witnesses do.
#pragma once

#include "intake/last_list.h"
#include "judge/court.h"

namespace harborline::judge {

inline Look agreed(ObjectClass kind, Vec2 place, std::uint32_t id) {
  const Figure figure{place, {}, {1, 0}, typical_size(kind), kind, true};
  return {.object = ObjectId{id},
          .listing = Listing::kListed,
          .before = Before::kListed,
          .others = {3, 3, 3, 0, 2.7F},
          .reference = figure,
          .sigma_m = 0.15F,
          .claim = figure};
}

inline Look truck() { return agreed(ObjectClass::kTruck, {0, 20}, 100); }

inline Look hidden(Look look = truck()) {
  look.listing = Listing::kNone;
  return look;
}

inline Look phantom(Vec2 place = {0, 15}) {
  Look look = agreed(ObjectClass::kPedestrian, place, 101);
  look.others = {.missed = 3, .missed_weight = 2.7F, .miss_nats = 20};
  look.since_witnessed_s = 100;
  return look;
}

inline auto always(const Look& look) {
  return [look](int /*report*/) { return std::vector{look}; };
}

// Three groups, each of which lists all that witnesses see.
class Unanimous : public Others {
 public:
  explicit Unanimous(const LookList& looks) : looks_(looks) {}
  std::vector<Layout> layouts() const override {
    Layout seen;
    for (const Look& look : looks_) {
      if (look.others.seen >= 2) seen.push_back(look.reference.position);
    }
    return {seen, seen, seen};
  }

 private:
  const LookList& looks_;
};

struct Bench {
  static Look parked(std::uint32_t car) {
    return agreed(ObjectClass::kCar, direction_of(75 + 30 * static_cast<float>(car)) * 45, car + 1);
  }

  // Reports with these looks besides, ten times a second, for this long.
  void play(double duration_s, const std::vector<Look>& more = {}) {
    for (long report = 0; report < std::lround(duration_s / step_s); ++report) judge_one(more, step_s);
  }

  // Only the dossier and the region keep anything of the reports before.
  Verdict try_report(const Examination& examination) {
    Recollection none;
    Verdict verdict = court.try_report(examination, Unanimous(examination.looks), none, dossier);
    invariant(std::ranges::all_of(dossier.pairs, &Pair::is_sound), "the judge leaves its pairs sound");
    return verdict;
  }
  Vote vote_on(std::size_t look) const { return court.glances()[look].vote; }

  void judge_one(std::vector<Look> looks, float elapsed_s) {
    for (std::uint32_t car = 0; car < cars; ++car) looks.push_back(parked(car));
    const Report report{};
    // As the vehicle's source does, for a judge that has not had its last report.
    Examination examination{sender, report, {}, {1, 0}, elapsed_s, fit, looks};
    examination.recalled = !looks.empty() && looks.front().before == Before::kUnknown;
    if (examination.recalled) recall(dossier.source.last_list, looks, {});
    const Verdict verdict = try_report(examination);
    rewrite(dossier.source.last_list, looks);
    events.insert(events.end(), verdict.events.begin(), verdict.events.end());
    court.end_round();
  }

  // The seconds until it is down-weighted, if `looks_at` gives each report's looks. Infinite after the limit.
  double seconds_to_catch(const auto& looks_at, double limit_s = 30) {
    for (int report = 0; report * step_s < limit_s; ++report) {
      judge_one(looks_at(report), step_s);
      if (dossier.stamp().down_weighted()) return (report + 1) * step_s;
    }
    return INFINITY;
  }

  City city{{53.54, 9.97}, {{.name = "road", .line = {{-200, 0}, {200, 0}}}}};
  SensorModel model;
  Court court{city, model};
  Identity sender{VehicleId{1}, GroupId{1}};
  Dossier dossier;
  Fit fit{8, 0};
  float step_s = 0.1F;
  std::uint32_t cars = 8;
  std::vector<FlagEvent> events;
};

}  // namespace harborline::judge
