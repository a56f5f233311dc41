// A vehicle's unbroken runs of misses of objects in its sight that others see.
#pragma once

#include <absl/container/inlined_vector.h>

#include "fusion/voters.h"
#include "trust/conditions.h"

namespace harborline::trust {

struct MissRun {
  ObjectId track{};
  fusion::Slot slot = 0;
  fusion::Family family{};
  bool abrupt = false;        // It began straight after a sighting.
  bool swept = false;         // The view has changed so much that no one unknown thing could have blocked it.
  bool scarred = false;       // It follows another run on the same object, as misses in a poor view do.
  std::uint8_t absences = 0;  // Reports since the object was last in sight.
  std::uint16_t reports = 0;
  std::uint16_t plain_reports = 0;                  // Those in which the view was clear.
  std::uint16_t open_reports = 0;                   // Those in which nothing could explain it.
  Vec2 first_offset;                                // From the vehicle, when it was first to blame.
  Vec2 bearing;                                     // A unit vector.
  absl::InlinedVector<fusion::Glimpse, 1> lessons;  // Held back while it may be a lie.

  // Too long for an everyday lapse.
  bool blind() const;
  void move_to(Vec2 offset, bool blamed);
  void teach(const fusion::Glimpse& glimpse, Eyesight& eyesight);
};

class MissRuns {
 public:
  const MissRun* find(ObjectId track) const;
  // The run that this report lengthens, or starts.
  MissRun& go_on(const fusion::Glimpse& glimpse, ObjectId track, const fusion::Voter& voter);
  // Whether another object has long been missed on this bearing. A blind sector, or something in the way that
  // nobody reports, hides more than one.
  bool shadow(ObjectId track, Vec2 bearing) const;
  // Ends the runs whose objects this report lists, or has lost sight of. With `teach`, they give the region
  // what they held back.
  void settle(const fusion::Associator& matches, bool teach, Conditions& conditions);

 private:
  struct Scar {
    ObjectId track{};
    int reports_left = 0;
  };

  std::vector<MissRun> runs_;
  std::vector<Scar> scars_;
};

}  // namespace harborline::trust
