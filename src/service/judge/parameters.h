// The parameters of the two tiers, however a run is weighed. docs/trust-method.md explains the method.
#pragma once

#include "judge/lies.h"
#include "model/report.h"
#include "sight/parameters.h"
#include "sight/rates.h"

namespace harborline::judge {

// Time.
inline constexpr float kSlowestStepS =
    1;  // As kLongestStepS, for a sender that is always so slow, or may be.

// Pairs.
inline constexpr float kSwerveShare =
    0.15F;  // Of the way that an object goes unseen, by which it may leave its course.
inline constexpr ByFamily<float> kGateShares{0.6F, 0.75F, 1.2F, 2};  // Of kPairGateM.
// The view that opens a pair for an object that was not listed, and for one that has just vanished. Less
// keeps more pairs that could never convict.
inline constexpr ByFamily<float> kOpeningNats[]{{5.5F, 5.5F, 5, kUnlistedTruckNats}, {3, 3, 2.5F, 0}};
inline constexpr std::size_t kMaxPairs =
    12;  // More follows more disagreements, and makes every round larger.
inline constexpr float kPromotion =
    0.3F;  // The share of a conviction at which a pair enters the second tier.
inline constexpr float kConvicting = 1 - 1e-4F;  // A guilt of 1, but for rounding.
inline constexpr float kDrift = 0.2F;            // A look of no more strength than this is no disagreement.
inline constexpr float kMovedMissNats = 4;       // From which the miss of a moved object counts as the move.
inline constexpr float kMostMissedMoveS = 1.5F;  // That a move takes over from the miss of its object.
inline constexpr float kFlashS = 0.5F;  // What one flash of a phantom counts for, once it has come back
inline constexpr float kFlashGateShare = 0.3F;  // within this share of its gate.
inline constexpr float kLongestBlipS = 0.35F;   // The pause that an alteration or an echo goes on through.
inline constexpr float kFloodStepS =
    0.04F;  // Reports this close get the longer pause, so that true ones between false ones end nothing.
inline constexpr float kLongestCreepS = 5;    // Of an absence, through which a creeping object is carried on.
inline constexpr float kPairMemoryS = 4;      // Of reports that say nothing against it.
inline constexpr float kFlaggedMemoryS = 30;  //
inline constexpr float kOpenedS = 1e-3F;  // The length of a run that has begun, with nothing yet to count.
// A pair's sum counts for so little clear disagreement that old lapses can't keep a new one out.
inline constexpr float kSumWorthS = 0.2F;
// An object's place is unknown after a longer absence than kLongestPauseS, or one whose length is unsure by
// this.
inline constexpr float kUnsureAbsenceS = 0.4F;
inline constexpr float kSoughtForS = 1;   // Longer lets more of an honest vehicle's separate errors join up.
inline constexpr float kJitterS = 0.02F;  // By which a steady sender's gaps differ.

// While witnesses, or a vehicle's own reports, are not heard.
// A run that all the witnesses have upheld for this long goes on by the word of those that are left.
inline constexpr float kUpheldS = 0.5F;
inline constexpr float kMostProvisional =
    0.75F;  // Of its limit, that a run gains once they are back and uphold it.
inline constexpr float kSecondedWithinS = 1.5F;  // The longest interval, a report's grace and a round trip.
inline constexpr float kOverdueS =
    1.5F * kReportS;  // A report or a listing that is this late has been left out.
// A disputed object that its witnesses no longer list is taken to have gone after this.
// Longer keeps down the trust of more honest vehicles that stand still.
inline constexpr float kLeftOpenS = 60;
// Of phantoms that wait for able witnesses, together, which take their vehicle's weight.
inline constexpr float kMostUnprovedS = 0.8F;

// Who is for whom.
// A witness bears out the reference if it is off it by less than this share of what the accused is.
inline constexpr float kUpholdingShare = 0.5F;
// A lone witness with a poorer view misses one real object in seven, so it says nothing for another's miss.
inline constexpr float kAllyNats = 1.8F;

// Lies told in pieces. Evidence is in convictions.
inline constexpr float kDriftPerS = 0.04F;      // Of agreement, off a pair's sum. Less keeps more pairs.
inline constexpr float kAgreementPerS = 0.16F;  // Onto its Beta. Less convicts of rarer lapses.
inline constexpr float kUnseenAgreement = 4;  // A missed object that has left is forgotten this much faster.

// The slow sum, which gathers a vehicle's runs about all objects and flags at 1.
// From which the miss of a vehicle counts towards the slow sum, and in full. Then the same for any other run.
inline constexpr float kCountedStrength[2][2]{{0.15F, 0.35F}, {0.8F, 1.2F}};
inline constexpr float kFreeShare = 0.2F;  // Of a run, which the vehicle's slow sum doesn't take.
inline constexpr float kUnknownFreeShare =
    0.3F;                                     // More, of a phantom vehicle from a make that is not yet known.
inline constexpr float kMostFolded = 0.35F;   // So that no two honest runs add up to a flag.
inline constexpr float kSlowDrain = 0.0012F;  // For each second of agreement about one object.

// The broad Beta, in reports.
inline constexpr float kBroadPrior =
    40;  // More shields a newcomer's bad first second, and is slower on a gross liar.
inline constexpr float kBroadMemory =
    80;  // More is steadier, and lets a good past hide a gross lie for longer.
inline constexpr float kFullReportLooks = 6;  // A report with fewer witnessed looks counts for less.
inline constexpr float kBroadMiss = 0.7F;     // What a clear miss counts for, of a look.

// A lost position.
inline constexpr int kLeastAstray = 4;  // A report misfits with this many objects astray, if fewer fit.
inline constexpr float kLeastAstrayShare = 0.5F;  // That each counts for, however many ghosts its make has.
inline constexpr float kRecoveryS =
    0.35F;  // Of reports that fit. More flickers less, and gives no weight for longer.
inline constexpr float kLossS = 3;         // What each loss or leap adds to the seconds spent lost.
inline constexpr float kFreeLostS = 15;    // Beyond these, each second lost counts as wrong reports.
inline constexpr float kLostDrain = 0.2F;  // For each second that fits.
// A report with any dispute is searched now and then. It always is if its disputes are this strong together,
// and for each of its sightings, or if a run has this much guilt. Less searches more honest reports, and more
// lets an error of position begin longer runs.
inline constexpr float kSearchedStrength = 3;
inline constexpr float kSearchedShare = 0.2F;
inline constexpr float kSearchedGuilt = 0.15F;
// With this much it is searched leniently, since it would otherwise soon be flagged.
inline constexpr float kLenientGuilt = 0.35F;
// An error may drift this far ahead of a slow sender's alignment. That costs only the time that it takes to
// mend.
inline constexpr float kDriftedM = 3;
// A leap is only a poor fix if so many sigmas of the report at either end cover it.
inline constexpr float kPoorFixSigmas = 3;

// Trust and flags.
inline constexpr float kNewcomerTrust = 0.9F;
inline constexpr float kFlaggedTrust = 0.25F;
inline constexpr float kTrustSteps = 10;       // Shown trust is rounded down to these. More needs more syncs.
inline constexpr float kTrustRisePerS = 0.1F;  // Of witnessed agreement.
inline constexpr std::size_t kMaxFlags = 4;    // No more are raised while this many are open.
inline constexpr std::size_t kMaxOpenFlags = 16;  // With those that are merged in.
// More finds a lost flag after more later ones have been raised, and enlarges an often flagged dossier.
inline constexpr std::size_t kFlagsRemembered = 16;
inline constexpr std::size_t kMostFlagsRemembered = 32;  // With those that share the oldest one's serial.
inline constexpr float kWorkOffS = 600;                  // Of witnessed agreement.
inline constexpr float kHeldLieS = 10;                   // Of witnessed lying, over all open flags.
inline constexpr float kInterruptionS = 1.5F;            // A longer gap in an episode holds its flag.
inline constexpr float kHistoryS =
    6 * 3600;  // Of witnessed agreement, in which the count of past flags fades to 1/e.
inline constexpr float kHeldHistory = 1.4F;  // A flag that follows this many is held.

// Live learning.
inline constexpr std::uint64_t kCountEveryRounds = 5;
inline constexpr std::uint64_t kCensusMemoryRounds =
    100;                                         // A group that has left still counts for this long.
inline constexpr float kSampleEveryS = 1;        // Less learns sooner, and casts more rays.
inline constexpr float kNewcomerSampleS = 0.2F;  // So that a new fleet is learnt quickly,
inline constexpr float kNewcomerReports = 30;    // until its broad Beta holds this many.
inline constexpr int kMostUndecided = 2;         // Runs of misses whose end a vehicle's tallies wait for.
inline constexpr float kTrimmedShare = 0.06F;    // Of the groups at each end, which teach nothing.
inline constexpr float kTrimmedGroups = 2;       // And at least this many.

inline constexpr float kPriorGroups =
    0.1F;  // The say of the model's own rate, so that a low rate takes many groups.

struct RateTraits {
  float prior;   // Assumed until enough groups have been heard.
  float least;   // The built-in model takes no make to be better than this.
  float enough;  // The samples at which a vehicle has its full say.
  float memory;  // In samples.
};

inline constexpr RateTraits kHabitTraits{1e-5F, 1e-5F, 5, 300};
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
    {0.0075F, 0.0075F, 1, 120},  // kLongGhosts
    {0.0012F, 0.0012F, 1, 120},  // kLongErrors
    {0.11F, 0.09F, 10, 400},     // kPlaceVariance
    {0.006F, 0.005F, 10, 400},   // kSizeVariance
    {0.01F, 0.01F, 1, 120},      // kLongLapses
    {0.001F, 0.001F, 20, 600},   // kSlips
    {0.11F, 0.09F, 10, 400},     // kDepthVariance
    kHabitTraits,
    kHabitTraits,
    kHabitTraits,
    kHabitTraits,
    kHabitTraits,
    kHabitTraits,
}};

}  // namespace harborline::judge
