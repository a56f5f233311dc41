// What a run of disagreement keeps of its looks, and the features from which trees judge a run of misses.
#pragma once

#include "sight/forest.h"
#include "trust/kinds.h"
#include "trust/rates.h"

namespace harborline::trust {

// What one look shows. Only a miss has more than the first. These numbers are stored.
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
  // A run also keeps its evidence over its last few looks, and the least.
  kLateEvidence,
  kLeastEvidence,
  kCueCount
};

inline constexpr std::size_t kShownCues = kLateEvidence - kShown;

using Cues = std::array<float, kCueCount>;

// A lone miss in the open, at these odds of seeing, in slow traffic.
constexpr Cues open_view(float nats) { return {nats, 1, 3, 20, 0, 1, 1, 1, 1, 1, 1, 1, nats, nats}; }

// The first kCueCount are the run's cues, and the last are its make's live rates.
enum RunFeature : std::uint8_t {
  kLimits = kCueCount,  // Its length, as a multiple of its limit.
  kVanished,            // The vehicle listed the object just before.
  kBulk,                // 0 for a pedestrian or rider, 1 for a car, and 2 for a truck or bus.
  kFirstRate
};

inline constexpr std::array kRunRates{kMissOpen,        kMissOpenSmall, kMissFarSmall,   kMissOverLower,
                                      kMissBehindLower, kMissInPart,    kMissBesideLong, kMissBehindPeople};

using RunFeatures = std::array<float, kFirstRate + kRunRates.size()>;

// The trees' sum is the log odds that the run is a lie. None of these can work against its slope, so a better
// view or a longer run never excuses.
inline constexpr auto kRunFeatures = [] {
  std::array<sight::FeatureTraits, std::tuple_size_v<RunFeatures>> features{{{"evidence", 1},
                                                                             {"firmness", 1},
                                                                             {"passing_mps", 1},
                                                                             {"distance_m", -1},
                                                                             {"other_misses", -1},
                                                                             {"shown", 1},
                                                                             {"shown_wider", 1},
                                                                             {"shown_at_centre", 1},
                                                                             {"shown_past_people", 1},
                                                                             {"shown_in_middle", 1},
                                                                             {"shown_past_discs", 1},
                                                                             {"shown_plainly", 1},
                                                                             {"late_evidence", 1},
                                                                             {"least_evidence", 1},
                                                                             {"limits", 1},
                                                                             {"vanished", 1},
                                                                             {"bulk", 1}}};
  for (std::size_t index = 0; index < kRunRates.size(); ++index)
    features[kFirstRate + index] = {kRateNames[kRunRates[index]], -1};
  return features;
}();

// Fitted on very many makes, and the same for all.
const sight::Forest& run_forest();

}  // namespace harborline::trust
