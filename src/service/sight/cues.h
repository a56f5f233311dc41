// What a run of disagreement keeps of its looks, from its first.
#pragma once

#include <algorithm>
#include <optional>

#include "sight/forest.h"

namespace harborline::sight {

// What a run keeps of its looks. Only a run of misses has more than the first. These numbers are stored, so
// add to the end.
enum Cue : std::uint8_t {
  kEvidence,     // For a miss, the odds of seeing in nats. For any other lie, a strength.
  kFirmness,     // From 0 to 1, as the witnesses agree that the object is there.
  kPassingMps,   // How fast the view changes. Nothing hides an object for long by chance while it does.
  kDistanceM,    //
  kOtherMisses,  // In good views, in the same report. Something unknown may be in the way of them all.
  // The shares of the object that show, by the rules that say most beside the odds.
  kShown,
  kShownWider,
  kShownAtCentre,
  kShownPastPeople,
  kShownInMiddle,
  kShownPastDiscs,
  kShownPlainly,  // Past everything that might hide it, and short of the end of the list.
  kLateEvidence,
  kLeastEvidence,
  kShownOver,  // At half its height, with no margins.
  kShownPastTall,
  kShownIfTaller,
  // Sensors differ most on whether they see over a vehicle that is about as tall as they are.
  kTallestM,     // Of the vehicles that may be in the way.
  kOverhangM,    // How far that one reaches above a level that is kOverhangRangeM below the sensor.
  kOwnHeightM,   // As witnesses see the vehicle.
  kHeightM,      // The object's.
  kPlaceSigmaM,  // Few and distant witnesses place an object badly, and may not know what stands before it.
  kLateShown,    //
  kFirstShown,   // An honest sensor loses an object as the view closes.
  kLeastPassingMps,
  kUncountedS,  // Since the vanishing, spent in poor views or without witnesses.
  kFirstDistanceM,
  kOthersMissing,  // The share of those with a view that miss it too, less one who may be an accomplice.
  kCueCount
};

inline constexpr float kOverhangRangeM = 1;

using Cues = std::array<float, kCueCount>;

// How a run's cue follows its looks.
enum class Keeping : std::uint8_t { kMean, kLate, kLeast, kFirst, kApart };

struct CueTraits {
  FeatureTraits feature;
  float in_the_open;  // For a lone miss with nothing in the way, in slow traffic.
  Keeping keeping = Keeping::kMean;
  std::optional<Cue> of{};  // The looks' cue, if it is another.
};

inline constexpr std::array<CueTraits, kCueCount> kCueTraits{{
    {{"evidence", 1}, 0},
    {{"firmness", 1}, 1},
    {{"passing_mps", 1}, 3},
    {{"distance_m", -1}, 20},
    {{"other_misses", -1}, 0},
    {{"shown", 1}, 1},
    {{"shown_wider", 1}, 1},
    {{"shown_at_centre", 1}, 1},
    {{"shown_past_people", 1}, 1},
    {{"shown_in_middle", 1}, 1},
    {{"shown_past_discs", 1}, 1},
    {{"shown_plainly", 1}, 1},
    {{"late_evidence", 1}, 0, Keeping::kLate, kEvidence},
    {{"least_evidence", 1}, 0, Keeping::kLeast, kEvidence},
    {{"shown_over", 1}, 1},
    {{"shown_past_tall", 1}, 1},
    {{"shown_if_taller", 1}, 1},
    {{"tallest_m", -1}, 0},
    {{"overhang_m", -1}, 0},
    {{"own_height_m", 1}, 1.5F},
    {{"height_m", 1}, 3},
    {{"place_sigma_m", -1}, 0.2F},
    {{"late_shown", 1}, 1, Keeping::kLate, kShown},
    {{"first_shown", 1}, 1, Keeping::kFirst, kShown},
    {{"least_passing_mps", 1}, 3, Keeping::kLeast, kPassingMps},
    {{"uncounted_s", -1}, 0, Keeping::kApart},
    {{"first_distance_m", -1}, 20, Keeping::kFirst, kDistanceM},
    {{"others_missing", -1}, 0},
}};

// A miss in the open, at these odds of seeing.
constexpr Cues open_view(float nats) {
  Cues cues{};
  std::ranges::transform(kCueTraits, cues.begin(), &CueTraits::in_the_open);
  cues[kEvidence] = cues[kLateEvidence] = cues[kLeastEvidence] = nats;
  return cues;
}

}  // namespace harborline::sight
