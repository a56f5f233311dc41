// Every parameter of the judge. docs/trust-method.md explains the method.
#pragma once

#include "model/report.h"
#include "trust/kinds.h"
#include "trust/rates.h"

namespace harborline::trust {

// The built-in model, for pedestrians, two-wheelers, cars, and trucks and buses. Its trees are in
// view_forest.json and the two run forests. The budget of false flags goes first to the lies that do most
// harm.
inline constexpr ByFamily<float> kBarNats{1.4F, 2.5F, 1.3F, 3.7F};
inline constexpr std::array<ByFamily<float>, kLieCount> kLimitsS{{
    {2.7F, 2.7F, 2.7F, 2.3F},    // Hidden.
    {2.75F, 2.8F, 2.8F, 2.8F},   // Phantom.
    {4, 4, 2.25F, 2.6F},         // Moved.
    {6, 6, 2.6F, 2.6F},          // Resized.
    {2.75F, 2.75F, 2.6F, 2.6F},  // Reclassified.
    {2.8F, 2.8F, 2.6F, 2.6F},    // Velocity.
    {8, 8, 8, 8},                // Turned.
}};

// Time.
inline constexpr float kLongestStepS =
    0.5F;  // That one report stands for. More is quicker on slow senders, and less sure.
// A sender this slow would miss the promise's 3 s by a report, so a phantom person's limit is this much less.
inline constexpr float kSlowStepS[]{0.3F, 0.45F};
inline constexpr float kSlowSenderLeadS = 0.2F;
inline constexpr float kSlowestStepS = 1;  // The same for a sender that is always so slow, or may be.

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

// The reference.
inline constexpr float kMajority = 0.6F;    // Of the witnesses' weight. Two against one is enough.
inline constexpr float kCorroboratedS = 3;  // What two witnesses saw this lately is no phantom.
inline constexpr float kCrowdM =
    1.3F;  // Nobody can tell two people this near apart. The doubt ends at twice it.
inline constexpr float kFarthestMoveM =
    6.5F;  // A sighting farther from a missed object is a phantom, and no move.

// The strength of a run. At 1, it convicts when it has lasted its horizon.
inline constexpr float kHorizon = 1.27F;      // In limits. More lets weaker looks convict, later.
inline constexpr float kManoeuvreMps2 = 3;    // By which an object may leave its course while nobody sees it.
inline constexpr float kClearNats = 6;        // At which a miss is a clear disagreement, to the screen.
inline constexpr float kOtherMissNats = 4;    // From which it counts among a vehicle's other misses,
inline constexpr float kMostOtherMisses = 3;  // of which more than this excuse nothing more.
inline constexpr float kLateS = 0.6F;         // The memory of a run's late evidence.
inline constexpr float kMostUncountedS = 10;  // After which a vanishing says nothing of the view.
// Most honest runs that reach a truck's limit end soon after. So the trees need this much more at that limit,
// and nothing more once the truck has been gone for so many limits, counting up to so long in poor views.
inline constexpr float kEarlyNats = 2;
inline constexpr float kTimelyLimits = 1.17F;
inline constexpr float kMostPoorViewS = 0.8F;
inline constexpr float kLateNats = 2;  // Off a run's odds as its length grows e times, past its horizon.
// Onto the odds of a run with no vanishing. Few generated liars hide an object from its first sight.
inline constexpr float kUnlistedNats = 1.2F;
inline constexpr float kLeastRunNats = 2.5F;  // A run of poorer views has no strength.
inline constexpr float kNatsPerStrength =
    2;  // Of the odds above the bar, which multiply a run's strength by e.
inline constexpr float kStrongestError = 1.5F;  // More lets a moment's large error make up for small ones.
inline constexpr float kJumpShare = 0.6F;       // What a move gains if it came in one step,
inline constexpr float kJumpM = 1.6F;           // of at least this length,
inline constexpr float kWeakestJump = 0.3F;     // and this strength.
// More lets a moment of sure witnesses make up for doubtful ones. A real object that has long been tracked
// has had many such moments, and a new sighting of a person, apart from all others, has had few.
inline constexpr float kStrongestRefusal = 1.8F;
inline constexpr float kStrongestOldRefusal = 1.4F;
inline constexpr float kStrongestNewRefusal = 3;
inline constexpr float kRefutationStandsS = 1.5F;  // For which it convicts after its witnesses lose the view.
inline constexpr float kMostUnansweredS = 0.6F;    // Of a phantom's age that counts before its first vote.
inline constexpr float kLoneRefusal =
    0.25F;                                   // One witness can't refute, but its miss starts the run's clock.
inline constexpr float kOnceWitnessedS = 5;  // What two saw this lately needs a stronger refusal.
// The same for a person or rider, whom witnesses lose for longer.
inline constexpr float kSmallOnceWitnessedS = 20;
inline constexpr float kStillSeenS =
    60;  // What two saw this lately, and another still sees, counts as seen by one more.
inline constexpr float kSecondedS = 20;  // For which one other vehicle's sighting of it still counts.
// Of the two surest misses together, for a strength of 1. Less blames more who alone see a real object.
inline constexpr ByFamily<float> kRefusalNats{2, 3, 4, 4};
// What has been tracked for this long needs so much more: a real object has had many chances to be missed.
inline constexpr float kLongTrackedS = 3.5F;
inline constexpr float kLongTrackedNats = 2;
inline constexpr float kSharedNats =
    2.5F;  // Taken off each miss, since one cause may blind all the witnesses.
inline constexpr float kFarPhantomM[]{44, 58};  // Over which a sighting comes to be misplaced for long.
inline constexpr float kPieceM[]{
    1, 2.6F};  // From a vehicle's side, within which a car may be a piece of it. A truck, within twice that.
inline constexpr float kAmbiguousPace = 0.3F;  // At which such runs count.
inline constexpr float kMoveNats = 6;  // Of its own miss, and of the others', for a far move's full strength.
inline constexpr float kMoveSharedNats = 1.5F;        // Taken off each of those misses.
inline constexpr float kSeconderNats = 2.5F;          // That a refusal needs more, for each that sees it too.
inline constexpr float kMovedSigmas[]{5.7F, 8.5F};    // Where strength begins, and is full.
inline constexpr float kSliverVariance = 1.3F;        // Times the usual, for an object that is mostly hidden.
inline constexpr float kResizedSigmas[]{4, 6};        //
inline constexpr float kWrongVelocityMps[]{3, 5.5F};  // And an eighth of the object's speed more.
inline constexpr float kTurnedSine[]{0.6F, 0.85F};    //

// A run of misses in plain view. Each slowing multiplies the limits that it needs to reach its strength.
inline constexpr float kPlainShare[]{0.88F, 0.96F};     // That shows past all margins: none, and full.
inline constexpr float kBarePlainShare[]{0.6F, 0.75F};  // The same with no margins.
inline constexpr float kFirm[]{0.7F, 0.9F};             // The same for its firmness.
inline constexpr float kPlainStrength = 1.3F;           // Just enough to convict at its limit.
inline constexpr float kUnlistedSlowing = 1.3F;         // For a truck that was never listed.
inline constexpr float kOtherMissSlowing[]{1.3F,
                                           6};  // For each other miss: after a vanishing, and with none.
inline constexpr float kFaintM[]{27, 42};       // Anything less than a truck grows faint over these,
inline constexpr float kFaintSlowing = 6;       // up to this.
inline constexpr float kFlickerTimes[]{
    1.1F, 2};  // A make that misses so many times its usual vehicles in the open,
inline constexpr float kSmallFlickerRates[]{0.012F, 0.025F};  // or so many people,
inline constexpr float kFlickerSlowing = 2.6F;                // loses them for longer too.
inline constexpr float kAmbiguousSlowing[]{1.15F, 1.3F};      // A run that those slow by this much,
inline constexpr float kUnlikelyStrength[]{0.45F, 0.2F};      // and to which the trees give so little,
inline constexpr float kUnlikelySlowing = 4;                  // is slowed by up to this much more.
inline constexpr float kOrdinarySlips = 0.03F;                // That holds for a make that slips this often.
inline constexpr float kRecedingM =
    0.3F;  // An object that has gone this much farther off may be out of reach.

// Pairs.
// The view that opens a pair for an object that was not listed, and for one that has just vanished. Less
// keeps more pairs that could never convict.
inline constexpr ByFamily<float> kOpeningNats[]{{5.5F, 5.5F, 5, 3.5F}, {3, 3, 2.5F, 0}};
inline constexpr std::size_t kMaxPairs =
    12;                                 // More follows more disagreements, and makes every round larger.
inline constexpr float kPairGateM = 2;  // Within which a pair finds its object again.
inline constexpr float kPromotion =
    0.3F;                              // The share of a conviction at which a pair enters the second tier.
inline constexpr float kDrift = 0.2F;  // A look of no more strength than this is no disagreement.
inline constexpr float kLongestPauseS = 1.25F;  // That a phantom's run goes on through.
inline constexpr float kEchoM = 2;  // So near a like object, a sighting that comes and goes is an echo of it.
inline constexpr float kMovedMissNats = 4;       // From which the miss of a moved object counts as the move.
inline constexpr float kMostMissedMoveS = 1.5F;  // That a move takes over from the miss of its object.
inline constexpr float kFlashS = 0.5F;  // What one flash of a phantom counts for, once it has come back
inline constexpr float kFlashGateShare = 0.3F;  // within this share of its gate.
inline constexpr float kLongestBlipS = 0.35F;   // The pause that an alteration or an echo goes on through.
inline constexpr float kFloodStepS =
    0.04F;  // Reports this close get the longer pause, so that true ones between false ones end nothing.
inline constexpr float kCreepMps = 0.5F;      // A slower object's velocity may be all error,
inline constexpr float kLongestCreepS = 5;    // so it is carried on through no more of an absence than this.
inline constexpr float kPairMemoryS = 4;      // Of reports that say nothing against it.
inline constexpr float kFlaggedMemoryS = 30;  //

// Lies told in pieces. Evidence is in convictions.
inline constexpr float kDriftPerS = 0.04F;      // Of agreement, off a pair's sum. Less keeps more pairs.
inline constexpr float kAgreementPerS = 0.16F;  // Onto its Beta. Less convicts of rarer lapses.
inline constexpr float kUnseenAgreement = 4;  // A missed object that has left is forgotten this much faster.
// Of any run's guilt, and of a phantom's, since ghosts seldom come back. More lets two long errors add up to
// a flag.
inline constexpr float kKeptShare[]{0.5F, 0.65F};
inline constexpr ByFamily<float> kVanishing{0, 0, 0.085F, 0.17F};  // For one report, from a clear view.
inline constexpr float kLapseGrowth = 16;        // A lapse of x limits adds this * x^1.5 times as much,
inline constexpr float kLongestLapse = 3;        // up to this.
inline constexpr float kSteadyNats[]{5.5F, 8};   // The odds of seeing from which it counts, and in full.
inline constexpr float kOpenNats[]{4.2F, 5.2F};  // The same where nothing could be in the way,
inline constexpr float kOpenShare = 0.65F;       // for this share.
inline constexpr float kSteadyMissRates[]{0.06F, 0.025F};  // The same for the make's misses in the open.
// A make that loses so many vehicles beside long ones flickers wherever another vehicle is close to the line
// of sight. Its vanishings count only as far as the object shows past all those.
inline constexpr float kCrampedRates[]{0.004F, 0.008F};
// A dark object flickers for everyone. Its vanishings fall to this share of their worth, as so many of the
// others miss it too, counting this many more that see it.
inline constexpr float kHardObjectShare = 0.4F;
inline constexpr float kHardObjectMissing[]{0.02F, 0.07F};
inline constexpr float kEasyObjectVotes = 8;
inline constexpr float kUnknownOnset = 0.4F;       // What a vanishing counts for until those are known.
inline constexpr float kUnlistedShare = 0.3F;      // And if it didn't begin with a vanishing.
inline constexpr float kOtherMissDiscount = 0.3F;  // For each other miss in the same reports.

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
inline constexpr float kGrossLooks = 4;       // A report that disagrees in this many looks,
inline constexpr float kGrossShare = 0.4F;    // and this share of them, is wholly wrong.

// A lost position.
inline constexpr int kLeastAstray = 4;  // A report misfits with this many objects astray, if fewer fit.
inline constexpr float kLeastAstrayShare = 0.5F;  // That each counts for, however many ghosts its make has.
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
inline constexpr float kSampleEveryS = 1;        // Less learns sooner, and casts more rays.
inline constexpr float kNewcomerSampleS = 0.2F;  // So that a new fleet is learnt quickly,
inline constexpr float kNewcomerReports = 30;    // until its broad Beta holds this many.
inline constexpr float kFlickerS = 0.6F;         // A shorter miss says nothing of what hides what.
inline constexpr int kMostUndecided = 2;         // Runs of misses whose end a vehicle's tallies wait for.
inline constexpr float kTrimmedShare = 0.06F;    // Of the groups at each end, which teach nothing.
inline constexpr float kTrimmedGroups = 2;       // And at least this many.

inline constexpr float kPriorGroups =
    0.1F;  // The say of the model's own rate, so that a low rate takes many groups.

inline constexpr float kDimFrom = 1.4F;      // Times the usual rates of far misses. Every limit then grows,
inline constexpr float kMostDimStretch = 3;  // to this many times itself.
// A jam blocks far views too. So a phantom's limit grows only as the make slips this often.
inline constexpr float kDimSlips[]{0.2F, 0.28F};
// A radar has a few times the least rate of long ghosts, and none that lasts a limit. So a phantom person's
// limit grows with that rate only from so many times it, and in full.
inline constexpr float kManyGhosts[]{4, 8};
inline constexpr float kLongestLearntLimitS = 20;  // A limit grows with the rate of long runs, up to this.

// A flawless vehicle is of a make that is seen never to slip, and has not slipped either.
inline constexpr float kFlawlessSlips = 0.008F;  // A tenth of the best rate of our generators' makes.
inline constexpr float kFlawlessAfterS = 10;     // Of its own agreement, summed over objects.
inline constexpr float kProvedAfterS =
    30;  // The same, from which a sharp sensor needs no word from its make.
inline constexpr float kSlipsOfOneLie = 2;      // Which don't spoil its record.
inline constexpr float kFlawlessLimitS = 2.3F;  // Leaves half a second of the promise for a fault.
inline constexpr float kSpotlessLimitS =
    2.4F;  // For a phantom or a miss, where only the vehicle's own record is known.
inline constexpr float kLeastPeopleListed = 2.5F;  // Of its sampled views, before it answers for any person.
inline constexpr float kFlawlessOnset = 2.6F;      // What a vanishing counts for, so that a third convicts.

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
    {0.0075F, 0.0075F, 1, 120},  // kLongGhosts
    {0.0012F, 0.0012F, 1, 120},  // kLongErrors
    {0.11F, 0.09F, 10, 400},     // kPlaceVariance
    {0.006F, 0.005F, 10, 400},   // kSizeVariance
    {0.01F, 0.01F, 1, 120},      // kLongLapses
    {0.001F, 0.001F, 20, 600},   // kSlips
    {0.11F, 0.09F, 10, 400},     // kDepthVariance
}};

}  // namespace harborline::trust
