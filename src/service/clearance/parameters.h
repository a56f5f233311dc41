// The parameters of clear ground. Most trade ground that is called clear against people who stand on it, as
// journal/clear-ground.md measures.
#pragma once

#include "base/time.h"

namespace harborline::clearance {

// A segment's ground is counted again this often. Each scene's objects are taken out of it.
inline constexpr Duration kRecountAfter = 80ms;
// A witness's ground is worked out from a new list this often, which is most of the cost.
inline constexpr Duration kLookAgainAfter = 250ms;
// Witnesses are followed for this long after ground was last asked for.
inline constexpr Duration kAskedFor = 3s;

// Nobody is believed to see a person farther off.
inline constexpr float kFarthestM = 42;
// A list of n objects may have been cut short at 1 + this / n times the range of its farthest. One of under
// twice so many says nothing of that.
inline constexpr float kListSpread = 4;
// A shadow is cast by a box that is so much larger all round, and is then widened by the second on each side.
inline constexpr float kBoxMarginM = 0.1F;
inline constexpr float kShadowMarginM = 0.3F;
// A sensor sees over what is so much lower than it, if that hides no more of a person than the second.
inline constexpr float kOverM = 0.5F;
inline constexpr float kHiddenHeightM = 0.7F;
// A list's age takes this off each edge of its ground, besides the error of its place.
inline constexpr float kWalkingMps = 1;
// An object is taken to be so much larger, and by so many standard deviations of its place.
inline constexpr float kObjectMarginM = 0.2F;
inline constexpr float kObjectSigmas = 0.2F;
// An object that is faster lies along its course. A slower one's heading may be a guess, unless it is borne
// out.
inline constexpr float kSureCourseMps = 3;

// A witness sees people as far as it lacks no greater share of what others see.
inline constexpr float kMostMissed = 0.5F;
// A vehicle is as hard to see as a person at this share of its range.
inline constexpr float kPersonRangeShare = 0.85F;
// What only one other lists may be a ghost, so it counts for so little.
inline constexpr float kLoneWeight = 0.15F;
// A sighting counts for so much in each nearer ring as in the last, and so does a lack in each farther one. A
// lack counts for the second in the ring before its own.
inline constexpr float kRingShare = 0.8F;
inline constexpr float kNearerShare = 0.25F;
// Evidence is in seconds for which one object was in view. So much is remembered, and it fades in so long. A
// witness's is short, since it may drive into a bank of fog. The shared record is a make's, or that of all.
inline constexpr float kOwnMemoryS = 0.5F;
inline constexpr float kOwnFadeS = 1;
inline constexpr float kSharedMemoryS = 10;
inline constexpr float kSharedFadeS = 60;
// Its make's record counts for so much in a witness's, that of all in a make's, and perfect sight in that of
// all.
inline constexpr float kMakesWeightS = 0.6F;
inline constexpr float kAllsWeightS = 1;
inline constexpr float kPerfectWeightS = 0.2F;

}  // namespace harborline::clearance
