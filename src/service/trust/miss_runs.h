// A vehicle's unbroken runs of misses of objects in its sight that others see.
//
// An honest run is a lapse, which is short, or a view that is worse than it seems, which lasts. So a run
// keeps two accounts: how long it has lasted in fair views, and how sure it is that the view was good.
#pragma once

#include <absl/container/inlined_vector.h>

#include "fusion/voters.h"
#include "trust/conditions.h"
#include "trust/dossier.h"

namespace harborline::trust {

// What one missed look tells a run.
struct Miss {
  float step_s = 0;
  Vec2 offset;  // From the vehicle.
  float pace = 0;
  float quality = 0;
  float limit_s = 0;  // The shortest run that could convict.
  bool witnessed = false;
  bool shadowed = false;
  bool can_be_swept = false;  // It is too large for anything unknown to go on hiding as the view changes.
  bool stands_out = false;    // A large object in the open, which no error of geometry could hide.
};

struct MissRun {
  ObjectId track{};
  fusion::Slot slot = 0;
  fusion::Family family{};
  bool abrupt = false;        // It began straight after a sighting.
  bool scarred = false;       // It follows another run on the same object, as misses in a poor view do.
  bool taken_up = false;      // It goes on from a pair.
  bool in_sight = true;       // In the report that is being compared.
  std::uint8_t absences = 0;  // Reports since the object was last in sight.
  std::uint16_t reports = 0;
  std::uint16_t plain_reports = 0;  // Those in which the view was clear.
  std::uint16_t open_reports = 0;   // Those in which nothing could explain it.
  float age_s = 0;
  float lasted_s = 0;  // In fair views, less a share of the time in poor ones.
  float quality = 0;   // Of the view, smoothed.
  float best = 0;      // The best such quality lately.
  float usual = 0;     // Its mean over the last seconds.
  float proof = 0;     // That the view is as it seems: from how the run began, or from its changing.
  float hardness =
      0;        // From 0 to 1: how far every vehicle was missing the object too often, before it began.
  Vec2 offset;  // From the vehicle.
  Vec2 anchor;  // The same, when the view last changed.
  absl::InlinedVector<fusion::Glimpse, 1> lessons;  // Held back while it may be a lie.

  void lengthen(const Miss& miss);
  // From 0 to 1: how far a blocked view is ruled out.
  float sureness() const;
  bool is_plain() const;
  // Too long for an everyday lapse.
  bool blind() const;
  void teach(const fusion::Glimpse& glimpse, Eyesight& eyesight);

 private:
  void follow_quality(const Miss& miss);
  void earn_proof(const Miss& miss);
};

class MissRuns {
 public:
  void expect() const {
    hint_items(runs_);
    hint_items(scars_);
  }
  const MissRun* find(ObjectId track) const;
  // The run that this report lengthens, or starts. A new one takes up any that `pairs` hold at `place`.
  MissRun& go_on(const fusion::Glimpse& glimpse, ObjectId track, Vec2 place, const fusion::Voter& voter,
                 std::span<const Pair> pairs, float unjudged_s);
  // Whether another object has long been missed on this bearing. A blind sector, or something in the way that
  // nobody reports, hides more than one.
  bool shadow(ObjectId track, Vec2 offset) const;
  // Notes the misses in the open that are being held back, and goes on holding them.
  void disclose(Eyesight& eyesight) const;
  // Ends the runs whose objects this report lists, or has long lost sight of. With `teach`, they give the
  // region what they held back.
  void settle(const fusion::Associator& matches, float step_s, bool teach, Conditions& conditions);

 private:
  struct Scar {
    ObjectId track{};
    int reports_left = 0;
  };

  std::vector<MissRun> runs_;
  std::vector<Scar> scars_;
};

}  // namespace harborline::trust
