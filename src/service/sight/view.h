// One vehicle's view of one object, as the numbers from which a make's model gives the odds that it is not
// blind to it. Blind means that an honest sensor lists the object neither now nor in the next second.
#pragma once

#include "sight/forest.h"
#include "sight/shadows.h"

namespace harborline::sight {

// The first kRuleCount are the shares that show.
enum Feature : std::uint8_t {
  kExpected = kRuleCount,
  kExpectedWider,
  kExpectedCentre,
  kPeopleCentre,
  kSpanDeg,
  kRangeM,
  kInsideRangeM,  // From the object to the end of the vehicle's range.
  kInsideListM,   // And to the far end of its list, which may have been cut short.
  kInsideFieldDeg,
  kListLength,
  kFamily,
  kMeasured,  // Witnesses give the object's box.
  // How often the make's vehicles now miss objects: in this kind of view, and in the kinds that tell most.
  kMissedLikeThis,
  kMissedInOpen,
  kMissedInPart,
  kMissedOverLower,
  kMissedBehindLower,
  kMissedBesideLong,
  kMissedBehindPeople,
  kFeatureCount
};

using View = std::array<float, kFeatureCount>;

static_assert(kFeatureCount <= kMaxFeatures);

inline constexpr std::array<FeatureTraits, kFeatureCount> kFeatures{{
    {"flat", 1},
    {"flat_wide", 1},
    {"flat_wider", 1},
    {"round", 1},
    {"tall", 1},
    {"tall_wider", 1},
    {"tall_round", 1},
    {"above_sensor", 1},
    {"lower_third", 1},
    {"middle", 1},
    {"middle_wider", 1},
    {"top", 1},
    {"top_wider", 1},
    {"if_taller", 1},
    {"people", 1},
    {"doubtful", 1},
    {"walls_wider", 1},
    {"expected", 1},
    {"expected_wider", 1},
    {"expected_centre", 1},
    {"people_centre", 1},
    {"span_deg", 0},
    {"range_m", -1},
    {"inside_range_m", 1},
    {"inside_list_m", 1},
    {"inside_field_deg", 1},
    {"list_length", -1},
    {"family", 0},
    {"measured", 0},
    {"missed_like_this", -1},
    {"missed_in_open", -1},
    {"missed_in_part", -1},
    {"missed_over_lower", -1},
    {"missed_behind_lower", -1},
    {"missed_beside_long", -1},
    {"missed_behind_people", -1},
}};

}  // namespace harborline::sight
