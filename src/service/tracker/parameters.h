// Every number that tunes the tracker. docs/architecture.md outlines its steps.
#pragma once

#include "base/compass.h"
#include "base/time.h"
#include "model/family.h"

namespace harborline::tracker {

struct FamilyParameters {
  // A sighting's gate, before the uncertainties widen it. Wider makes fewer duplicates, and more mix-ups.
  float gate_m;
  // Tracks this close are one object, unless a report lists both. More merges people whom few tell apart.
  float merge_m;
  // The spread of speeds of a new object that came with no velocity, and of accelerations after that.
  float speed_mps;
  float acceleration_mps2;
};

inline constexpr std::array<FamilyParameters, kFamilyCount> kByFamily{{
    {1.1F, 0.6F, 1, 0.8F},   // Pedestrian
    {1.2F, 0.8F, 5, 1.5F},   // Two-wheeler
    {1.8F, 1.7F, 10, 2.0F},  // Car
    {2.2F, 2.3F, 10, 2.0F},  // Truck or bus
}};

// A sender that gives no class, and is shorter than this, is taken to move as a person does.
inline constexpr float kLongestPersonM = 1.2F;

// ---- Measurements

// No detector places an object better than this, whatever sigma it claims. It grows with range.
inline constexpr float kSigmaFloorM = 0.25F;
inline constexpr float kSigmaFloorPerM = 0.004F;
inline constexpr float kVelocitySigmaMps = 0.5F;
// The share of a sighting's variance that differs between two reports. More smooths derived velocities.
inline constexpr float kJitterShare = 0.3F;
// A velocity is not believed if its object should have moved this far within about the second, and moved
// under half.
inline constexpr float kBeliedAfterM = 1.2F;
inline constexpr float kBeliedMemoryS = 1;
// The two ways must differ by so many of the sighting's variances too: in two reports running, or in one.
// Fewer lets noise belie a walker.
inline constexpr float kBeliedVariances[]{9, 18};

// A sighting with a score under its profile's least is evidence once it has been listed so for this long.
// More delays a catch, and less blames those who drop what others only carry on.
inline constexpr float kLongestUnsureS = 0.55F;

// ---- Association. Costs are in square metres, and add to the squared distance.

// gate^2 = gate_m^2 + kGateVariances * (the track's variance + the sighting's).
inline constexpr float kGateVariances = 4;
// The most that coasting adds to a track's variance in its gate, and the same for a restored track, which
// may have turned a corner. More finds an object again after longer, and gives more ids to the wrong one.
inline constexpr float kMostCoastingM2 = 2;
inline constexpr float kMostRestoredM2 = 150;
// The gate between classes that no detector confuses, unless their lengths are within the share.
inline constexpr float kUnlikeGateM = 1.1F;
inline constexpr float kSameBoxShare = 0.3F;
// A box over so many times as long as another may well be of another object, if it is of another family too.
inline constexpr float kOtherObjectLengths = 1.7F;
// Under a bridge or on it, vehicles whose axes differ by more than this are two. Less splits one that turns.
inline constexpr float kCrossingSine = 0.6F;
// A claim that near a witnessed track is of it, if neither has a rival this near. More prices more claims.
inline constexpr float kRivalM = 1.7F;
// A box fits in a longer one if it sticks out by less than this. It is a part if shorter than the share.
inline constexpr float kExtentGateM = 1.2F;
inline constexpr float kPartShare = 0.75F;
// Two vehicles that claim spots this close claim the same one.
inline constexpr float kSameSpotM = 1.2F;
inline constexpr float kExtentCost = 2;
inline constexpr float kOtherFamilyCost = 0.6F;
inline constexpr float kUnlikeCost = 5;
inline constexpr float kCostPerSquaredMps = 0.2F;
// Above the cost of no support, so that objects that cross on two levels keep their own tracks.
inline constexpr float kMostVelocityCost = 5;
// By the count of other witnesses of a small object, and of a vehicle. Preferring the well-supported track
// lets duplicates die, and in a crowd robs a person whom few see.
inline constexpr std::array<std::array<float, 4>, 2> kThinSupportCost{
    {{2, 0.4F, 0.1F, 0}, {4, 0.8F, 0.2F, 0}}};
// A sensor's error lasts, so in a crowd a sighting keeps to the track of its sender's last one there. More
// keeps ids, and keeps mix-ups too.
inline constexpr float kContinuityCost = 0.5F;
// A sighting excuses the miss of a small object this near. More shelters a phantom in a crowd.
inline constexpr float kExcuseM = 1;
// Two vehicles' tracks may be of one object if the centre of either is this near the other's box. More
// excuses the miss of a vehicle by a sighting of its neighbour.
inline constexpr float kOverlapWithinM = 0.3F;
// A pedestrian's box between these lengths is a group's. A longer one excuses no miss beyond the second.
inline constexpr float kShortestGroupM = 1.4F;
inline constexpr float kLongestGroupM = 8;

// A vehicle that is listed with an id and no velocity is followed out of its gate at up to this speed. More
// follows faster ones, and joins more that are different.
inline constexpr float kFastestFollowedMps = 60;
// A pedestrian is followed so up to this speed, and only by a sender so slow that the step is not all noise.
inline constexpr float kFastestFollowedWalkMps = 2;
inline constexpr float kShortestFollowedWalkS = 0.4F;
// With no id, three sightings must lie this near a steady course, or one that bends by the acceleration. More
// follows noisier lists sooner, and joins more ghosts.
inline constexpr float kLinedUpM = 1.2F;
inline constexpr float kLinedUpMps2 = 1.5F;
// Over longer steps, no other first sighting may lie within the second of their line.
inline constexpr float kLongestLinedUpS = 0.65F;
inline constexpr float kLaneM = 2.5F;

// ---- Update. A sighting's weight is its precision over 1 + (residual / scale)^2.

// scale^2 = kScaleVariances * (its variance + the others'). Less bounds a liar's pull more tightly, and
// wastes more of the honest sightings.
inline constexpr float kScaleVariances = 4;
inline constexpr float kSizeScale = 0.3F;     // As a share of each dimension.
inline constexpr float kHeadingScale = 0.4F;  // As twice the sine of the angle: about 12 degrees.
// A vote agrees on a size, a heading or a velocity if it keeps this share of its weight for it. Less lets a
// liar go farther from the only other giver, and more leaves more honest pairs in doubt.
inline constexpr float kLeastAgreement = 0.25F;
// Headings this many 256ths of a turn apart are the same, for an axis that two witnesses have borne out.
inline constexpr int kSameHeadingSteps = 10;
// A box is wider than it is long if its width is over this many times its class's, and over kShortestGroupM.
// Less turns the boxes of cars that are seen only from behind.
inline constexpr float kSidewaysWidths = 1.4F;
// The weight of a box whose length is only its class's, so that it shapes an object when no whole box does.
inline constexpr float kLengthlessShare = 0.02F;
// A box suits a class within this factor of its typical one.
inline constexpr float kSizeSpread = 2.1F;
// Beside two witnesses or more, no sighting has more than this share of their precision.
inline constexpr float kMostPrecisionShare = 0.4F;
// Above this speed an object faces the way that it moves. One sensor's velocity may be off by the second.
inline constexpr float kHeadingFromSpeedMps = 2;
inline constexpr float kLoneSpeedErrorMps = 3;

// ---- Alignment

// A vehicle that needs more than these has lost its position. Wider bounds keep more vehicles in use.
inline constexpr float kMostShiftM = 2.2F;
inline constexpr float kMostTurnRad = 2.5F * kRadiansPerDegree;
inline constexpr float kMostLeadS = 0.3F;
inline constexpr float kMostLagS = 0.55F;  // It covers the oldest report that a region accepts.
// The judge may find a shift that mends a lost position, which is then followed this far. Satellites' echoes
// seldom put a vehicle farther out.
inline constexpr float kMostMendedM = 15;
// A turn and a lead are weighed by how far they move an object at this range and speed.
inline constexpr float kLeverM = 35;
inline constexpr float kLeverMps = 8;
// In matches. More holds the estimate steady when matches are few, and follows a jump more slowly.
inline constexpr float kInertia = 6;
// The share of the vehicles' mean correction that each fit takes back. A bias moves the scene by itself over
// this. Less averages the errors of vehicles farther afield.
inline constexpr float kAnchorShare = 0.3F;
// No correction counts for more than this in that mean.
inline constexpr float kAnchorReachM = 0.75F;
// A report's places have half their weight if it needs the first, or came the second off its last alignment.
inline constexpr float kStrainedM = 1.4F;
inline constexpr float kUnsettledM = 0.35F;
// How far off a match may be and still steer the fit: when following a vehicle, and when finding it.
inline constexpr float kFollowToleranceM = 1.2F;
inline constexpr std::array<float, 3> kSearchTolerancesM{4, 2.5F, 1.5F};
inline constexpr float kSearchSlackM = 2;
// A report this old is also tried as a fresh one from a slow clock, and one with this lead as having none.
inline constexpr float kMaybeSlowClockS = 0.2F;
inline constexpr float kSuspectLeadS = 0.1F;
// One with this shift is tried as it was sent. Less matches more reports twice.
inline constexpr float kSuspectShiftM = 1.2F;

// A sighting shows what its sender keeps from the judge if no vote has been on its track for this long.
inline constexpr Duration kUnvotedFor = 250ms;

// ---- Lifetimes

// A vote stands for its sender's interval and this much more, which rides out a lost report at 10 Hz.
inline constexpr Duration kVoteGrace = 160ms;
// A report that is this late was held up, and so were those that follow it within this time.
inline constexpr Duration kBunchWithin = 50ms;
// The weight of an overdue sighting's velocity is divided by this. More lets a fresher guess outweigh it.
inline constexpr int kOverdueFading = 16;
inline constexpr Duration kShortestInterval = 100ms;
inline constexpr Duration kLongestInterval = 1100ms;
// A track outlives its last sighting by this much. More keeps ids through gaps, and costs time on ghosts.
inline constexpr Duration kTrackLifetime = 1300ms;
// The same for one that witnesses deny while its sender is silent, since only the sender's next report can be
// judged by their votes. More catches slower liars, and keeps more ghosts' tracks. Scenes don't show them.
inline constexpr Duration kDeniedLifetime = 5s;
// An object has gone once nobody has listed it for this long, and two witnesses miss it in clear view. Less
// lets a lapse that all share pass for that.
inline constexpr Duration kVacatedAfter = 250ms;
// The same if one vehicle still lists it. Less catches that one sooner, and blames more who keep a view of
// it.
inline constexpr Duration kOutlastedAfter = 3s;
// A track's lifetime during an outage, and for the second time after it.
inline constexpr Duration kOutageLifetime = 2550ms;
inline constexpr Duration kTimeToReturn = 500ms;
// Restored tracks may have been carried on for this much too long or too short a time.
inline constexpr float kMostMisdatedS = 5;
// The same, by sure clocks. In a lane each vehicle is on the path of the rest, so more trades their beliefs.
inline constexpr float kSurelyDatedS = 0.25F;
// A vehicle keeps its spot this long after its votes lapse.
inline constexpr Duration kSpotGrace = 240ms;
// Tracks that one report listed both of don't merge for so many rounds. More lets a ghost split an object.
inline constexpr std::uint8_t kRoundsApart = 10;

// One vehicle's heading for what three others see goes after so many rounds in which no witness gives one.
inline constexpr std::uint8_t kRoundsUnheaded = 13;

// A track takes a neighbour's newer id once nobody has used its own for so many rounds.
inline constexpr std::uint8_t kRoundsIdKept = 4;

// ---- Bounds

inline constexpr std::size_t kMaxTracks = 8192;
// About how many tracks a sender may take up, that nobody else lists, in one track's lifetime. The rest are
// shown, and end as soon as it stops listing them.
inline constexpr float kShareOfTracks = 512;
// A claim with more tracks near it than this is priced only against the witnessed ones, and those within the
// second of the nearest.
inline constexpr int kMostChoices = 8;
inline constexpr float kCrowdedM2 = 0.5F;
// A box seeks tracks along this much of its length at most, and only so many of one report's do.
inline constexpr float kLongestVehicleM = 26;
inline constexpr int kMostLongBoxes = 24;
// Of a report longer than the first, each square of this side keeps so many sightings of each family.
inline constexpr std::size_t kLongReport = 64;
inline constexpr float kHeapCellM = 0.8F;
inline constexpr int kMostInACell = 2;
// A sighting with so many of its report and family within a merge's distance is a repeat, and starts no
// track.
inline constexpr int kMostOnOneSpot = 3;
// A vehicle's second listing may be of one this near that the report lacks. More keeps more copies' tracks,
// and less frees a liar that moves a car onto another.
inline constexpr float kMovedWithinM = 6.5F;

// ---- Scenes

// A scene has an object this near each reported one: at first, and after the track has moved on. Less shows
// more objects twice.
inline constexpr float kShownWithinM = 2.9F;
inline constexpr float kStaysWithinM = 3.5F;  // The promised 3.6 m, less the rounding of views and scenes.
// An object's sigma allows for an error that all its witnesses share. The most is what a client can be told.
inline constexpr float kSharedSigmaM = 0.1F;
inline constexpr float kMostSigmaM = 5;
// Nor is it less than its senders state, for the sighting and their own positions together. Those errors are
// rounded up to these. A profile's bounds apply only to weights and gates.
inline constexpr std::array<float, 16> kStatedSigmasM{
    0.1F, 0.2F, 0.3F, 0.45F, 0.6F, 0.75F, 0.9F, 1.15F, 1.4F, 1.7F, 2.1F, 2.5F, 3.1F, 3.6F, 4.2F, kMostSigmaM};
// Two ends of rounds have a whole round between them, and so a scene on the feed.
inline constexpr std::uint8_t kRoundsToShow = 2;
// How long an object stays after its last sighting, if it was believed and if it wasn't. More bridges
// occlusions, and keeps what has gone.
inline constexpr Duration kBelievedLinger = 600ms;
inline constexpr Duration kUnbelievedLinger = 300ms;
// To be believed for that, it needs more than these rounds of one witness, which most ghosts never have.
inline constexpr float kRoundsToLinger = 2;
// The existence Beta's prior, and its memory, in rounds of one witness. More memory rides out a lapse, and is
// slower to change its mind.
inline constexpr float kExistencePrior = 0.25F;
inline constexpr float kExistenceMemory = 10;
// However long one witness repeats itself, that is worth so many rounds. With these, its word alone gives an
// existence of about its trust.
inline constexpr float kRoundsOfOneWitness = 2.5F;
// After so many rounds with no witness, a belief keeps this share each round. Fewer may not span a takeover.
inline constexpr std::uint8_t kRoundsUnwitnessed = 30;
inline constexpr float kUnwitnessedKept = 0.8F;
inline constexpr float kVerifiedAbove = 0.65F;
inline constexpr float kRefutedBelow = 0.4F;
// What is faster than this on one vehicle's word is not verified, since that word carries the others' votes.
inline constexpr float kUnprovedMps = 0.4F;
// Nor is what has a velocity less sure than this, until two bear it out. A vehicle that each witness has seen
// once, with no velocity, may be far away by their next reports. A pedestrian's is never so unsure.
inline constexpr float kUnknownVelocityMps = 1;
// How surprising it must be that all who miss a real object do so. More refutes fewer real people.
inline constexpr float kRefutingNats = 4.5F;
// By this many rounds from its birth, each vehicle in view has had a report in which to deny a track. What
// some vehicle misses is verified only once three sightings have stood for as many.
inline constexpr std::uint8_t kRoundsToBeHeard = 2;
// A sender's own tracker may take so many rounds longer than the first lister's to confirm a new object, and
// its misses refute nothing meanwhile. More leaves a phantom unverified for longer.
inline constexpr std::uint8_t kRoundsToConfirm = 8;
// It waits longer for vehicles this near that are slow or beyond a boundary, if they could level the votes.
inline constexpr float kDeniedWithinM = 56;
// A report waits up to this long for a batch to a neighbour.
inline constexpr Duration kViewWait = 40ms;
// A track that nobody has listed for this long gets no look, unless two witnesses had it lately.
inline constexpr Duration kGoneAfter = 350ms;
// What three saw stays verified for the first while one misses it, and is not refuted for the second.
inline constexpr Duration kThirdMayLapse = 300ms;
inline constexpr Duration kCorroboration = 4s;

}  // namespace harborline::tracker
