// The boundary between the tracker, which says what a vehicle and the others saw, and the stages after it.
#pragma once

#include <vector>

#include "sight/look_list.h"

namespace harborline::sight {

// How a whole report fitted the witnesses' objects, after alignment.
struct Fit {
  int close = 0;   // Sightings that lie on an object that witnesses see.
  int astray = 0;  // Sightings that lie on none, near one that the report then lacks.
};

// The witnesses that are not in the ballots. What they could say counts neither against a vehicle nor for it.
class Unheard {
 public:
  virtual ~Unheard() = default;

  // Whether `needed` that a fault keeps away could say so of an object within `within_m` of the place.
  virtual bool could_see(Vec2 /*place*/, float /*within_m*/, int needed) const { return needed <= 0; }
  virtual bool could_deny(Vec2 /*place*/, float /*within_m*/, int needed) const { return needed <= 0; }
  // What each of those whose votes have lapsed, or came too late, last listed near the place. It is slow.
  virtual std::vector<Figure> accounts_of(Vec2 /*place*/) const { return {}; }
  // Whether a last word for the object, or against it, is from one that has missed its next report too.
  virtual bool has_fallen_silent(ObjectId /*object*/, bool /*seen*/) const { return false; }
  // Whether a witness within sight of the place has lately lost reports, and so perhaps listings. It is slow.
  virtual bool loses_reports_near(Vec2 /*place*/) const { return false; }
  // How many within sight of the place may have lost their radio, with no word on a track of that age.
  virtual int silenced_near(Vec2 /*place*/, float /*ago_s*/) const { return 0; }

  // Whether so many could side with a vehicle that is taken to have missed an object, or to have listed one.
  bool could_side(bool with_a_miss, Vec2 place, float within_m, int needed) const {
    return with_a_miss ? could_deny(place, within_m, needed) : could_see(place, within_m, needed);
  }
};

inline const Unheard kNobody;

// What became of the witnesses that were missing when a run reached its limit.
enum class Absence : std::uint8_t {
  kUnexplained,  // Some may have been there, and nobody will know what they saw.
  kLasts,
  kOfNobody,  // The fault has ended, and none has turned up.
};

// One report, beside what the others say. Nothing can be changed through a const one.
struct Examination {
  const Identity& sender;
  const Report& report;
  Vec2 position;        // Of the vehicle.
  Vec2 ahead;           // A unit vector: its stated heading.
  float elapsed_s = 0;  // By the node's clock, since its last judged report, here or elsewhere.
  Fit fit;
  LookList looks;
  // From the instant that its last judged report described to this one's. It may be negative.
  float moved_s = elapsed_s;
  const Unheard& unheard = kNobody;
  bool contestable =
      false;  // Those could contradict something that it says, so it earns and teaches nothing.
  bool has_old_votes = false;  // The ballots are of an earlier time, so what they contradict only waits.
  Absence absence{};
  bool resuming = false;  // The judging here has begun so lately that slow witnesses may have no votes yet.
  float unheard_s = 0;    // Of `elapsed_s`, in which it would have sent reports, and none was judged.
  float interval_s = 0;   // A gap between its reports that is usual of late, or that its rules allow.
  float least_interval_s = INFINITY;  // The lesser of its last two gaps.
  ByFamily<float> relisted_s{};       // A sighting may stand for so long before it is given again.
  // For so long, its thinned list has lost reports too often to show that it omits anything.
  float broken_s = 0;
  bool loses_parts = false;  // Its list is not thinned, and one may lately have lacked a part.
  bool recalled = false;     // What it listed before is known only from its dossier.
  bool among_decks = false;  // What the report lacks or adds may all be on a level above or below it.
};

}  // namespace harborline::sight
