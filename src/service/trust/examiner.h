// The boundary between fusion, which says what a vehicle and its witnesses saw, and judgement.
#pragma once

#include "fusion/tracks.h"
#include "trust/conditions.h"
#include "trust/dossier.h"

namespace harborline::trust {

enum class Finding : std::uint8_t {
  kSaw,
  kMissed,  // It had a view of the place, and reported nothing there.
  kMoved,   // It reported the object too far from where the others have it.
  kResized,
  kReclassified,
};

// What one report says of one object, beside what the others say.
struct Look {
  ObjectId track{};
  fusion::Slot slot = 0;
  Finding finding{};
  ObjectClass object{};   // The class that the others give it, if any of them sees it.
  std::uint8_t band = 0;  // For a miss, like the next.
  bool open = false;      // Nothing was in the way.
  bool steady = false;    // In such a view, honest sensors flicker no more than in the open.
  bool plain = false;     // The view has been good all through the run of misses, or the move is a long one.
  std::int16_t claim = -1;  // The index of the vehicle's sighting in its view, if this report has one.
  // From 0 to 1: how far the vehicle's view, or the size of its error, allows a disagreement to be held
  // against it.
  float clarity = 1;
  // Honest errors of place drift, and most lasting honest misses begin in a shadow. This one came in one
  // step.
  bool jumped = false;
  float clarity_after_jump = 0;  // For a moved object.
  // For a miss or a phantom: how long its run has lasted, and from 0 to 1, how far it is ruled out that the
  // vehicle or its witnesses just can't see the object.
  float lasted_s = 0;
  float sureness = 0;
  float hardness = 0;   // For a miss, from 0 to 1: the object is dark or odd, and all lose it for longer.
  float miss_rate = 0;  // For a miss: how often honest sensors miss such an object with such a view.
  // For a sighting that fewer than two others share.
  float range_m = 0;
  float confidence = 1;         // Clamped to the vehicle's profile.
  std::uint8_t returns = 0;     // How often it has flashed at this place before.
  bool lingered = false;        // It has had a run too long for a flash.
  bool lately_refuted = false;  // Surely, though it may lack two witnesses just now.
  bool crowded = false;         // A like object stands close by.
  Vec2 position;
  fusion::Ballot others;  // Without the vehicle's own group.
};

// One report's looks at the region's own area. A sighting that no witness had yet looked at comes again with
// the next report, as a look with no claim, ahead of that report's own.
struct Examination {
  VehicleId vehicle{};
  std::span<const Look> looks;
  float elapsed_s = 0;  // Since the vehicle's last judged report.
  const fusion::Tracks& tracks;
  float since_epoch_s = 0;  // The report's instant, for tracks.position().
  const SensorModel& model;
  Conditions& conditions;
};

struct Conviction {
  FlagKind kind{};
  ObjectClass object{};
  Vec2 position;
  ObjectId track{};
  fusion::Slot slot = fusion::kNoSlot;
};

// Turns looks into trust. The service always uses TwoTier, and benchmarks compare others with it.
class Examiner {
 public:
  virtual ~Examiner() = default;

  // Updates the dossier's evidence and its `trust`, and appends any new flags. The engine counts the flags,
  // caps the trust and raises the version.
  virtual void examine(const Examination& examination, Dossier& dossier,
                       std::vector<Conviction>& convictions) = 0;
};

}  // namespace harborline::trust
