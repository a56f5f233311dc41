// Every parameter of the judge. docs/trust-method.md has the equations.
#pragma once

#include "model/report.h"
#include "trust/kinds.h"
#include "trust/rates.h"

namespace harborline::trust {

// The built-in model, for pedestrians, two-wheelers, cars, and trucks and buses. Its trees are in
// built_in_forest.json. The budget of false flags goes first to the lies that do most harm.
inline constexpr ByFamily<float> kClearNats{4.9F, 5.3F, 5.5F, 5.3F};
inline constexpr std::array<ByFamily<float>, kLieCount> kLimitsS{{
    {3.9F, 5, 2.7F, 2.25F},      // Hidden.
    {2.55F, 2.55F, 2.8F, 2.8F},  // Phantom.
    {4, 4, 2.2F, 2.6F},          // Moved.
    {6, 6, 2.9F, 2.9F},          // Resized.
    {3.2F, 3.2F, 2.8F, 2.8F},    // Reclassified.
    {2.8F, 2.8F, 2.6F, 2.6F},    // Velocity.
    {8, 8, 8, 8},                // Turned.
}};

// Time.
inline constexpr float kLongestStepS =
    0.5F;  // That one report stands for. More is quicker on slow senders, and less sure.
inline constexpr float kThinnedStepS = 1;  // The same for a thinned list.

// Sight.
inline constexpr float kJudgedRangeM = 50.2F;        // Nobody answers for what is farther off.
inline constexpr float kRangeMarginM = 1;            // Nor for the very edge of a range or a field of view,
inline constexpr float kFieldMarginDeg = 4;          // where an error of pose decides what is seen.
inline constexpr float kMastM = 0.1F;                // Of the sensor above the roof.
inline constexpr float kLeastVoteNats = 1.2F;        // A less surprising miss casts no vote.
inline constexpr float kCoveredNats = 3.5F;          // From here, a miss counts among a scene's witnesses.
inline constexpr float kMostNats = 10;               // No view is surer than this.
inline constexpr float kFarM = 38;                   // From here, misses are counted apart.
inline constexpr float kSmallFarM = 25;              // The same for pedestrians and riders.
inline constexpr float kSharedShadowCosine = 0.97F;  // Two misses on bearings this near may have one cause,
inline constexpr float kSharedPace = 0.35F;          // so their runs count at this pace.
inline constexpr float kRuleHolds[]{
    0.015F, 0.3F};  // The excess of misses from which a rule of occlusion counts, and in full.
inline constexpr int kManyWitnesses =
    5;  // An object with fewer gets votes from every report. More casts more rays.
inline constexpr float kVotedOnForS = 0.35F;  // After its last sighting.
inline constexpr float kShownNats[]{
    7, 12};  // For a vehicle that shows whole, and less for the share that is hidden.
inline constexpr float kLowerDoubtNats =
    4;  // And less for what shows past lower vehicles, times the fourth root of such views' failures.
inline constexpr float kFaintM[]{20, 30};    // Anything less than a truck grows faint over these ranges,
inline constexpr float kFaintShare = 0.76F;  // until its miss counts for this share.
inline constexpr float kShownSay = 0.5F;     // Of that, beside the trees.
inline constexpr float kShadowLingersS =
    0.5F;  // After witnesses lose an object. More excuses misses behind what has gone.

// The reference.
inline constexpr float kMajority = 0.6F;    // Of the witnesses' weight. Two against one is enough.
inline constexpr float kCorroboratedS = 3;  // What two witnesses saw this lately is no phantom.
inline constexpr float kCrowdM =
    1.3F;  // Nobody can tell two people this near apart. The doubt ends at twice it.
inline constexpr float kFarthestMoveM =
    6.5F;  // A sighting farther from a missed object is a phantom, and no move.

// The strength of a look. At 1, a run convicts when it has lasted its horizon.
inline constexpr float kHorizon = 1.27F;  // In limits. More lets weaker looks convict, later.
inline constexpr float kOnsetShare =
    0.6F;  // Of its first look, which a run that begins with a vanishing adds to each.
inline constexpr float kForgottenS =
    0.25F;  // Of witnessed reports after a takeover, in which any new miss counts as one.
inline constexpr float kLongestRecallS = 4;  // Not after a longer outage.
inline constexpr float kOpenProofPerS =
    0.36F;  // What a truck in a steady view earns towards that without a vanishing.

inline constexpr float kOnsetFadePerS = 0.3F;    // Once the run has lasted its horizon.
inline constexpr float kOpenProofShare = 0.42F;  // The most that a steady view earns, as a share of its look.
inline constexpr float kLapseMemoryS = 15;       // Not so soon after another lapse of that object.
inline constexpr float kOverLowerShare =
    0.88F;  // Of its strength, for a miss past anything, unless such views almost never fail.
inline constexpr float kStrongestMiss = 1.5F;     // More lets a moment's good view make up for a poor one.
inline constexpr float kWeakestMiss = 0.25F;      // A weaker look neither lengthens a run nor ends it.
inline constexpr float kWeakestOpening = 0.6F;    // Less keeps more pairs that could never convict.
inline constexpr float kStrongestRefusal = 2.5F;  // The same for a phantom.
inline constexpr float kLoneRefusal =
    0.25F;  // One witness can't refute, but its miss starts the run's clock.
inline constexpr float kOnceWitnessedS = 20;  // What two saw this lately needs a stronger refusal.
inline constexpr ByFamily<float> kRefusalNats{5, 7, 12,
                                              12};  // Of the witnesses' misses together, for a strength of 1.
inline constexpr float kSharedNats =
    1.5F;  // Taken off each miss, since one cause may blind all the witnesses.
inline constexpr float kFarPhantomM[]{46, 58};  // Far sightings are misplaced for long, so their runs count
inline constexpr float kFarPace = 0.15F;        // at this pace.
inline constexpr float kMoveNats = 6;  // Of its own miss, and of the others', for a far move's full strength.
inline constexpr float kSeconderNats = 4;           // More, for each that sees it too.
inline constexpr float kMovedSigmas[]{5.5F, 8.5F};  // Where strength begins, and is full.
inline constexpr float kResizedSigmas[]{4, 6};      //
inline constexpr float kWrongVelocityMps[]{4, 7};   // And a quarter of the object's speed more.
inline constexpr float kTurnedSine[]{0.6F, 0.85F};  //

// Pairs.
inline constexpr std::size_t kMaxPairs =
    12;                                 // More follows more disagreements, and makes every round larger.
inline constexpr float kPairGateM = 2;  // Within which a pair finds its object again.
inline constexpr float kPromotion =
    0.3F;                              // The share of a conviction at which a pair enters the second tier.
inline constexpr float kDrift = 0.2F;  // What a second of agreement takes off the screen's sum, in seconds.
inline constexpr float kLongestPauseS = 1.25F;  // That a phantom's run goes on through.
inline constexpr float kEchoM = 2;  // So near a like object, a sighting that comes and goes is an echo of it.
inline constexpr float kFlashS = 0.5F;  // What one flash of a phantom counts for, once it has come back.
inline constexpr float kLongestBlipS = 0.35F;  // The same for an alteration.
inline constexpr float kFloodStepS =
    0.04F;  // Reports this close get the longer pause, so that true ones between false ones end nothing.
inline constexpr float kPairMemoryS = 4;      // Of reports that say nothing against it.
inline constexpr float kFlaggedMemoryS = 30;  //

// The accounts for lies told in pieces, in convictions. Each flags at 1.
inline constexpr float kReturnShare =
    0.1F;  // That a large object adds to its pair by vanishing from the open again.
inline constexpr float kCarsReturn = 0.4F;  // A car adds this share of that.
inline constexpr float kSteadyMissRates[]{
    0.06F, 0.025F};  // Of a kind of view, from where returns count to where in full.
inline constexpr float kReturnDrainPerS = 0.06F;  //
inline constexpr float kFoldedStrength[]{0.8F,
                                         1.1F};  // From which a run counts towards the slow sum, and in full.
inline constexpr float kFreeShare = 0.22F;       // Of a run, which the vehicle's slow sum doesn't take.
inline constexpr float kMostFolded = 0.35F;      // So that no two honest runs add up to a flag.
inline constexpr float kSlowDrain = 0.0012F;     // For each second of agreement about one object.

// The broad Beta, in reports.
inline constexpr float kBroadPrior =
    40;  // More shields a newcomer's bad first second, and is slower on a gross liar.
inline constexpr float kBroadMemory =
    80;  // More is steadier, and lets a good past hide a gross lie for longer.
inline constexpr float kFullReportLooks = 6;  // A report with fewer witnessed looks counts for less.
inline constexpr float kGrossLooks = 4;       // A report that disagrees in this many looks,
inline constexpr float kGrossShare = 0.4F;    // and this share of them, is wholly wrong.

// A lost position.
inline constexpr int kLeastAstray = 4;  // A report misfits with this many objects astray, if fewer fit.
inline constexpr float kRecoveryS =
    0.35F;  // Of reports that fit. More flickers less, and gives no weight for longer.
inline constexpr float kLossS = 3;         // What each loss or leap adds to the seconds spent lost.
inline constexpr float kFreeLostS = 15;    // Beyond these, each second lost counts as wrong reports.
inline constexpr float kLostDrain = 0.2F;  // For each second that fits.
inline constexpr float kLeapM = 40;        // Beyond what the next speed allows.
inline constexpr float kFastestMps = 70;   //

// Trust and flags.
inline constexpr float kNewcomerTrust = 0.9F;
inline constexpr float kFlaggedTrust = 0.25F;
inline constexpr float kTrustSteps = 10;       // Shown trust is rounded down to these. More needs more syncs.
inline constexpr float kTrustRisePerS = 0.1F;  // Of witnessed agreement.
inline constexpr std::size_t kMaxFlags = 4;    // No more are raised while this many are open.
inline constexpr std::size_t kMaxOpenFlags = 16;  // With those that are merged in.
inline constexpr float kWorkOffS = 600;           // Of witnessed agreement.
inline constexpr float kHeldLieS = 10;            // Of witnessed lying, over all open flags.
inline constexpr float kInterruptionS = 1.5F;     // A longer gap in an episode holds its flag.
inline constexpr float kHistoryS =
    6 * 3600;  // Of witnessed agreement, in which the count of past flags fades to 1/e.
inline constexpr float kHeldHistory = 1.4F;  // A flag that follows this many is held.

// Live learning.
inline constexpr float kSampleEveryS = 1;      // Less learns sooner, and casts more rays.
inline constexpr float kFlickerS = 0.6F;       // A shorter miss says nothing of what hides what.
inline constexpr float kTrimmedShare = 0.06F;  // Of the groups at each end, which teach nothing.
inline constexpr float kTrimmedGroups = 2;     // And at least this many.

inline constexpr float kPriorGroups =
    0.1F;  // The say of the model's own rate, so that a low rate takes many groups.

inline constexpr float kDimFrom = 1.4F;      // Times the usual rates of far misses. Every limit then grows,
inline constexpr float kMostDimStretch = 3;  // to this many times itself.
inline constexpr float kLongestLearntLimitS = 20;  // A limit grows with the rate of long runs, up to this.

struct RateTraits {
  float prior;   // Assumed until enough groups have been heard.
  float least;   // The built-in model takes no make to be better than this.
  float enough;  // The samples at which a vehicle has its full say.
  float memory;  // In samples.
};

inline constexpr std::array<RateTraits, kRateCount> kRateTraits{{
    {0.02F, 0.005F, 10, 400},    // kMissOpen
    {0.05F, 0.01F, 10, 400},     // kMissOpenSmall
    {0.022F, 0.005F, 10, 400},   // kMissFar
    {0.25F, 0.01F, 10, 400},     // kMissFarSmall
    {0.3F, 0.001F, 4, 200},      // kMissOverLower
    {0.6F, 0.001F, 4, 200},      // kMissBehindLower
    {0.3F, 0.001F, 10, 200},     // kMissInPart
    {0.08F, 0.001F, 4, 200},     // kMissBesideLong
    {0.3F, 0.001F, 4, 200},      // kMissBehindPeople
    {0.007F, 0.007F, 1, 120},    // kLongGhosts
    {0.0012F, 0.0012F, 1, 120},  // kLongErrors
    {0.11F, 0.09F, 10, 400},     // kPlaceVariance
    {0.006F, 0.005F, 10, 400},   // kSizeVariance
    {0.01F, 0.01F, 1, 120},      // kLongLapses
}};

}  // namespace harborline::trust
