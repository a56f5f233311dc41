// The parameters of what a vehicle can see, and of what witnesses establish. docs/trust-method.md explains
// them.
#pragma once

namespace harborline::sight {

// Sight.
inline constexpr float kJudgedRangeM = 50.2F;  // Nobody answers for what is farther off.
inline constexpr float kRangeMarginM = 1;      // Nor for the very edge of a range or a field of view,
inline constexpr float kFieldMarginDeg = 4;    // where an error of pose decides what is seen.
inline constexpr float kMastM = 0.1F;          // Of the sensor above the roof.
inline constexpr float kLeastVoteNats = 1.2F;  // A less surprising miss casts no vote.
inline constexpr float kCoveredNats = 3.5F;    // From here, a miss counts among a scene's witnesses.
// The trees know only sensors that slip. One that never has is this sure of what is in the open, as far off
// as it is seen to detect such things. Two such misses refute any phantom.
inline constexpr float kRecordNats = 5.4F;
inline constexpr float kMostNats = 10;   // No view is surer than this.
inline constexpr float kFarM = 38;       // From here, misses are counted apart.
inline constexpr float kSmallFarM = 25;  // The same for pedestrians and riders.
inline constexpr float kRuleHolds[]{
    0.015F, 0.3F};  // The excess of misses from which a rule of occlusion counts, and in full.
inline constexpr int kManyWitnesses =
    5;  // An object with a smaller majority gets votes from every report. More casts more rays.
inline constexpr float kVotedOnForS = 0.35F;  // After its last sighting.
inline constexpr float kShadowLingersS =
    0.5F;  // After witnesses lose an object. More excuses misses behind what has gone.

inline constexpr float kPlainShare[]{
    0.88F, 0.96F};  // That shows past all margins: a view begins to be plain, and is.
inline constexpr float kUnlistedTruckNats =
    3.5F;  // The view from which the miss of a truck that was never listed counts.
inline constexpr float kFlickerS = 0.6F;  // A shorter miss says nothing of what hides what.
// That one report stands for. More is quicker on slow senders, and less sure.
inline constexpr float kLongestStepS = 0.5F;

// A sender may be so many sigmas from where it says. Unless it is enrolled for more, its sigma counts up to a
// phone's. More spares poorer fixes, and ghosts that plead one wherever the street is not bare.
inline constexpr float kOwnedSigmas = 3;
inline constexpr float kMostOwnedSigmaM = 4;

// The reference.
inline constexpr float kSharedNats =
    2.5F;                                // Taken off each miss, since one cause may blind all the witnesses.
inline constexpr float kSecondedS = 20;  // For which one other vehicle's sighting of an object still counts.
inline constexpr float kGrossLooks = 4;  // A report that disagrees in this many looks,
inline constexpr float kGrossShare = 0.4F;  // and this share of them, is wholly wrong.
inline constexpr float kMajority = 0.6F;    // Of the witnesses' weight. Two against one is enough.
inline constexpr float kCorroboratedS = 3;  // What two witnesses saw this lately is no phantom.
inline constexpr float kCrowdM =
    1.3F;  // Nobody can tell two people this near apart. The doubt ends at twice it.
inline constexpr float kOnceWitnessedS = 5;     // What two saw this lately needs a stronger refusal.
inline constexpr float kSeconderNats = 2.5F;    // That a refusal needs more, for each that sees it too.
inline constexpr float kLongestPauseS = 1.25F;  // That a phantom's run goes on through.

// Motion.
inline constexpr float kManoeuvreMps2 = 3;  // By which an object may leave its course while nobody sees it.
inline constexpr float kFastestMps = 70;
inline constexpr float kLeapM = 40;  // Beyond what that speed allows.

// Whether no vehicle could have gone so far.
inline bool is_leap(float travelled_m, float elapsed_s) {
  return travelled_m > kLeapM + kFastestMps * elapsed_s;
}

// Likeness.
inline constexpr float kPairGateM = 2;  // Within which a pair finds its object again.
// A sighting farther from a missed object is a phantom, and no move.
inline constexpr float kFarthestMoveM = 6.5F;
// From a vehicle's side, within which a car may be a piece of it. A truck, within twice that.
inline constexpr float kPieceM[]{1, 2.6F};
inline constexpr float kTurnedSine[]{0.6F, 0.85F};  // Where a heading begins to be wrong, and is wholly so.
inline constexpr float kEchoM = 2;  // So near a like object, a sighting that comes and goes is an echo of it.
inline constexpr float kCreepMps = 0.5F;  // A slower object's velocity may be all error.

}  // namespace harborline::sight
