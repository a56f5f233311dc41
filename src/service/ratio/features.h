// The numbers by which a run is weighed, with their names and slopes. All of them are in the vehicle's
// dossier.
//
// None should be a thing that a liar sets at no cost, such as a sighting's confidence.
#pragma once

#include "ratio/run.h"
#include "sight/cues.h"
#include "sight/lies.h"
#include "sight/rates.h"

namespace harborline::ratio {

using sight::Lie;
using Features = std::array<float, sight::kMaxFeatures>;

// The promised lies have trees and bars apart from the rest of their kinds. These numbers are in a corpus.
inline constexpr auto kHeadNames = std::to_array<std::string_view>(
    {"hidden", "phantom", "moved", "resized", "reclassified", "velocity", "hidden_truck", "phantom_person"});
// Those that have a ratio. No generator tells the last, which is a turned box.
inline constexpr std::size_t kLies = raw(Lie::kTurned);

constexpr bool is_promised(Lie lie, Family family) {
  return (lie == Lie::kHidden && family == Family::kLarge) ||
         (lie == Lie::kPhantom && family == Family::kPedestrian);
}
constexpr std::size_t head_of(Lie lie, Family family) {
  return raw(lie) + (is_promised(lie, family) ? kLies : 0);
}
constexpr Lie lie_of(std::size_t head) { return static_cast<Lie>(head % kLies); }

// A run, with what is known of its vehicle and its make.
struct Case {
  Lie lie{};
  Family family{};
  bool sudden = false;  // It began with a vanishing, or with a jump of place.
  float length_s = 0;   // A run that is short of its limit is weighed as if it had reached it.
  float kept = 0;       // What earlier runs about the object have left, in convictions.
  const sight::Cues& cues;
  const Run& run;
  const sight::Rates& rates;   // Its make's, counted or assumed.
  const sight::Rates& learnt;  // Those of them that a region has counted. The rest are zero.
  const sight::Tallies& own;
  bool thinned = false;
  float step_s = 0;  // That its reports stand for.
};

// In the order of `features_of`. A slope is 1 if more can only make a lie likelier.
std::span<const sight::FeatureTraits> traits_of(Lie lie);
Features features_of(const Case& weighed);

// The part of its uncounted time by which a run may convict before its limit.
float credit_s(Lie lie, Family family, const Run& run);

}  // namespace harborline::ratio
