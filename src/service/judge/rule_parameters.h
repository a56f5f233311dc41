// The parameters of the rules that give a finding and a run their strength, and a run its limit.
#pragma once

#include "judge/parameters.h"

namespace harborline::judge {

// The built-in model, for pedestrians, two-wheelers, cars, and trucks and buses. Its trees are in
// view_forest.json. The budget of false flags goes first to the lies that do most harm.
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

// A sender this slow would miss the promise's 3 s by a report, so a phantom person's limit is this much less.
inline constexpr float kSlowStepS[]{0.3F, 0.45F};
inline constexpr float kSlowSenderLeadS = 0.2F;

// The strength of a run. At 1, it convicts when it has lasted its horizon.
inline constexpr float kHorizon = 1.27F;      // In limits. More lets weaker looks convict, later.
inline constexpr float kClearNats = 6;        // At which a miss is a clear disagreement, to the screen.
inline constexpr float kOtherMissNats = 4;    // From which it counts among a vehicle's other misses,
inline constexpr float kMostOtherMisses = 3;  // of which more than this excuse nothing more.
inline constexpr float kLateS = 0.6F;         // The memory of a run's late evidence.
inline constexpr float kMostUncountedS = 10;  // After which a vanishing says nothing of the view.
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
    0.25F;  // One witness can't refute, but its miss starts the run's clock.
// As kOnceWitnessedS, for a person or rider, whom witnesses lose for longer.
inline constexpr float kSmallOnceWitnessedS = 20;
inline constexpr float kStillSeenS =
    60;  // What two saw this lately, and another still sees, counts as seen by one more.
// Of the two surest misses together, for a strength of 1. Less blames more who alone see a real object.
inline constexpr ByFamily<float> kRefusalNats{2, 3, 4, 4};
// What has been tracked for this long needs so much more: a real object has had many chances to be missed.
inline constexpr float kLongTrackedS = 3.5F;
inline constexpr float kLongTrackedNats = 2;
inline constexpr float kFarPhantomM[]{44, 58};  // Over which a sighting comes to be misplaced for long.
inline constexpr float kAmbiguousPace = 0.3F;   // At which such runs count.
inline constexpr float kMoveNats = 6;  // Of its own miss, and of the others', for a far move's full strength.
inline constexpr float kMoveSharedNats = 1.5F;        // Taken off each of those misses.
inline constexpr float kMovedSigmas[]{5.7F, 8.5F};    // Where strength begins, and is full.
inline constexpr float kSliverVariance = 1.3F;        // Times the usual, for an object that is mostly hidden.
inline constexpr float kResizedSigmas[]{4, 6};        //
inline constexpr float kWrongVelocityMps[]{3, 5.5F};  // And an eighth of the object's speed more.

// A run of misses in plain view. Each slowing multiplies the limits that it needs to reach its strength.
inline constexpr float kBarePlainShare[]{0.6F, 0.75F};  // As kPlainShare, with no margins.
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
inline constexpr float kSlipperySlowing = 4;                  // is slowed by up to this much more.
inline constexpr float kOrdinarySlips = 0.03F;                // That holds for a make that slips this often.
inline constexpr float kRecedingM =
    0.3F;  // An object that has gone this much farther off may be out of reach.

// What a run leaves to its pair.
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

// Limits that grow with the live rates.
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

}  // namespace harborline::judge
