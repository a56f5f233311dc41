// Takes each report through the stages: sight, findings, placement and the judge. None of them changes what
// it reads, so this is the one place where a region learns from a report.
#pragma once

#include "judge/census.h"
#include "judge/judge.h"
#include "judge/observer.h"

namespace harborline::judge {

// What the stages read that is in no dossier and no saved round, so that a new leader begins without it, is
// in these two types, in Pair::Unsaved, and in the last two fields of Bearings. This one is of a region.
struct Lore {
  Census census;          // How each make errs.
  Visibility visibility;  // What each group sees, and the weather.
};

// This one is of a vehicle. It is lost on a handoff too.
struct Recollection {
  sight::Memory sight;
  // Tracks that it has listed and then dropped, before witnesses could vote on them.
  std::vector<ObjectId> unanswered;
  ObjectId body{};                   // As witnesses see it.
  bool has_listed_a_sender = false;  // So it can't show here that it omits them as a rule.
};

// Whether the vehicle's views are due to be tallied, once it has reported for so much longer.
bool is_due_a_sample(const Dossier& dossier, float more_s = 0);

// One for each region.
class Court {
 public:
  // The city and the model must outlive it. An observer may stop it from blaming anybody.
  Court(const City& city, const SensorModel& model, std::unique_ptr<Observer> observer = nullptr);

  // Starts to fetch what judging the vehicle will read.
  void expect(const Identity& sender) const { lore_.census.expect(sender); }
  // Updates the dossier and its version, but not its alignment or time.
  Verdict try_report(const Examination& examination, const Others& others, Recollection& recollection,
                     Dossier& dossier);
  // Of the report just tried: its votes, by look, and what it shows of the weather, which is mostly nothing.
  std::span<const Glance> glances() const { return survey_.sight().glances; }
  const Bytes& word_on_sight() const { return lore_.visibility.word(); }

  void hear_of_sight(GroupId group, Vec2 place, ByteView word) { lore_.visibility.hear(group, place, word); }
  sight::Weather& weather() { return lore_.visibility.weather(); }
  // Learns what the vehicles of another of the region's courts have shown of their makes and the weather.
  void hear(const Court& other);
  // Call it about every 100 ms.
  void end_round();

 private:
  void observe(const Evidence& evidence, const Dossier& dossier);

  const SensorModel& model_;
  std::unique_ptr<Observer> observer_;
  Lore lore_;
  Survey survey_;
  Finder finder_;
};

}  // namespace harborline::judge
