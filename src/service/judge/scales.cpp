#include "judge/scales.h"

#include "base/ramp.h"
#include "ratio/details.h"
#include "ratio/model.h"

namespace harborline::judge {
namespace {

// The say of a make's own odds of seeing a truck, beside that of the ratio, which doubts every view that any
// make finds poor. More trusts one recording's streets further.
constexpr float kOwnTreesShare = 0.4F;
// The trees know only what generated liars did, and a liar picks its moment. So they put off the plain rule's
// verdict on a phantom or a truck only for so many limits, and on all but a person only from 1.6 nats under
// the bar. Lower odds accuse more in bad weather.
struct Excuse {
  float limits = INFINITY;
  float odds = INFINITY;
};
constexpr std::array<Excuse, ratio::kHeadNames.size()> kExcuses{
    {{}, {2, 0.44F}, {}, {}, {}, {}, {4, 0.44F}, {2}}};
// The time that the promise leaves after a run's limit, in which most honest errors end. A thinned list is
// promised later, and a truck's limit has it all already.
struct Spare {
  float whole_s = 0;
  float thinned_s = 0.5F;
};
constexpr std::array<Spare, ratio::kHeadNames.size()> kSpares{{{}, {}, {}, {}, {}, {}, {0, 0}, {0.2F}}};
constexpr float kSureOdds = 2.7F;  // Two nats above its bar, which few honest runs reach.
// From these odds of seeing, a plain view is none of those in which its make loses trucks.
constexpr float kSureNats = 7;
constexpr float kMostlyRecordNats = 0.95F * kRecordNats;  // A run has this if its object stays in reach.
constexpr float kMarginSlowing = 2;  // Of a run whose view is plain only with no margins.
// A third of the least that the built-in model allows any make.
constexpr float kExactVarianceM2 = 0.03F;
// The share of its witnessed time that a make spends in ghosts and moves that have outlasted a moment.
constexpr float kLeastLongErrors = 0.001F;

// Of a run, and in each report while a verdict is due. No whole number of reports lasts a few of these, so
// the rounding of a stored length does not move them.
constexpr float kWeighedEveryS = 0.3571F;
constexpr float kLeastOdds = 0.004F;  // That are stored as more than none.

bool is_of_a_truck(const Pair& pair) { return pair.lie == Lie::kHidden && pair.family == Family::kLarge; }

bool has_own_trees(const Pair& pair, const MakeModel& model) {
  return is_of_a_truck(pair) && !model.truck_forest.empty();
}

// Whether its make loses trucks for as long in some plain views.
bool is_usual(const Pair& pair, const MakeModel& model) {
  return is_of_a_truck(pair) && pair.length_s < model.plain_truck_limit_s;
}

// By which a run waits, while its odds leave doubt. A slow sender's lie may have begun long before its
// report.
float spare_s(const Pair& pair) {
  if (pair.run.odds >= kSureOdds) return 0;
  const Spare& spare = kSpares[ratio::head_of(pair.lie, pair.family)];
  const float unseen_s = 2 * std::max(ratio::interval_s(pair.run) - kReportS, 0.0F);
  return std::max(spare.whole_s - unseen_s, ratio::is_thinned(pair.run) ? spare.thinned_s : 0);
}

// The length from which the ratio may convict. It waits for the last moment, unless a silence has hidden when
// that is.
float ripe_s(const Pair& pair, const MakeModel& model) {
  const float credit_s = ratio::credit_s(pair.lie, pair.family, pair.run);
  return std::max(model.limits_s[raw(pair.lie)][raw(pair.family)] -
                      (pair.interrupted ? std::max(credit_s, 0.0F) : credit_s - spare_s(pair)),
                  kReportS);
}

// From 0 to 1: how surely nothing was in the way. Margins count once the make is known to lose what is partly
// hidden, and for a truck only if the make ever slips.
float plainness_of(const Pair& pair, const Rates& learnt) {
  const Cues& cues = pair.cues;
  if (learnt[kMissInPart] == 0 ||
      (pair.family == Family::kLarge && learnt[kSlips] > 0 && learnt[kSlips] < kFlawlessSlips))
    return ramp(std::min({cues[kShown], cues[kShownAtCentre], 2 * cues[kShownPlainly]}), kBarePlainShare[0],
                kBarePlainShare[1]);
  // With no vanishing to show that the view worked, a long vehicle nearby is doubt enough.
  const float shown = std::min(cues[kShownPlainly], pair.sudden ? 1 : cues[kShownPastDiscs]);
  return ramp(shown, kPlainShare[0], kPlainShare[1]);
}

// The same for a truck that has vanished, where only the margin round a lower vehicle could be in the way.
float openness_of(const Pair& pair) {
  const Cues& cues = pair.cues;
  if (pair.family != Family::kLarge || !pair.sudden || 2 * cues[kTallestM] > cues[kHeightM] ||
      std::min(cues[kShown], cues[kShownIfTaller]) < kPlainShare[0] ||
      cues[kShownPlainly] < kPlainShare[1] * cues[kShownWider])
    return 0;
  return ramp(std::min({cues[kShownAtCentre], cues[kShownInMiddle], cues[kShownPastPeople]}), kPlainShare[0],
              kPlainShare[1]);
}

// The limits for which a run in plain view must last to reach its full strength.
float slowing_of(const Pair& pair, bool in_reach, const Rates& learnt, const MakeModel& model) {
  const bool free_miss = pair.sudden && pair.family == Family::kLarge;  // One is usual in dense traffic.
  const float others = std::max(pair.cues[kOtherMisses] - (free_miss ? 1.0F : 0.0F), 0.0F);
  const float by_others = pair.sudden ? 1 + kOtherMissSlowing[0] * others
                                      : kUnlistedSlowing * (1 + kOtherMissSlowing[1] * others);
  const float faint = in_reach ? 0 : ramp(pair.cues[kDistanceM], kFaintM[0], kFaintM[1]);
  const float flicker =
      is_small(pair.family)
          ? ramp(learnt[kMissOpenSmall], kSmallFlickerRates[0], kSmallFlickerRates[1])
          : ramp(learnt[kMissOpen] / model.usual[kMissOpen], kFlickerTimes[0], kFlickerTimes[1]);
  // Misses that are seen never to last do not explain the loss of a near truck, if the make is otherwise
  // sharp.
  const auto is_least = [&](Rate rate) {
    return learnt[rate] > 0 && learnt[rate] < kFlickerTimes[0] * model.least[rate];
  };
  const bool brief =
      free_miss && pair.cues[kDistanceM] < kFaintM[0] &&
      std::ranges::all_of(std::array{kLongLapses, kLongGhosts, kLongErrors, kPlaceVariance}, is_least);
  return by_others * std::lerp(1.0F, kFaintSlowing, faint) *
         std::lerp(1.0F, kFlickerSlowing, brief ? 0 : flicker);
}

// A sensor that has never slipped, and listed the object at this distance a moment ago, still reaches it.
bool was_seen_as_far(const Pair& pair, const Rates& learnt) {
  return pair.sudden && pair.cues[kDistanceM] <= pair.cues[kFirstDistanceM] + kRecedingM &&
         learnt[kMissFarSmall] < kSmallFlickerRates[1];
}

bool has_slipped(const Tallies& own) {
  return own[kSlips].sum > kSlipsOfOneLie + 2 * kFlawlessSlips * own[kSlips].samples;
}

}  // namespace

bool is_spotless(const Rates& rates, const Tallies& own) {
  const Tally& slips = own[kSlips];
  return rates[kSlips] < kFlawlessSlips && slips.samples >= kFlawlessAfterS &&
         slips.sum <= kSlipsOfOneLie + kFlawlessSlips * slips.samples;
}

bool is_apt_to_slip(const Rates& learnt, const Tallies& own) {
  return (has_slipped(own) || learnt[kSlips] >= kOrdinarySlips) && !is_sharp(own);
}

bool is_apt_to_err(const Rates& rates, bool make_is_heard, const Tallies& own) {
  // A fault or a poor radio makes any sensor slip, so a sharp one's make must have errors that last, or be
  // dim.
  if (is_sharp(own) && rates[kMissFarSmall] <= kRateTraits[kMissFarSmall].prior &&
      rates[kLongSmallGhosts] + rates[kLongVehicleGhosts] + rates[kLongMoves] < kLeastLongErrors)
    return false;
  // A slow or thinned sender opens few pairs, so only a sharp sensor's clean record sets it apart.
  if (rates[kSlips] >= kFlawlessSlips) return has_slipped(own) || !is_sharp(own);
  return !make_is_heard && own[kSlips].sum > kSlipsOfOneLie && !is_sharp(own);
}

bool is_flawless(const Rates& learnt, const Tallies& own) {
  return learnt[kSlips] > 0 && is_spotless(learnt, own);
}

bool is_sharp(const Tallies& own) {
  const Tally& depth = own[kDepthVariance];
  return depth.samples >= kRateTraits[kDepthVariance].enough && depth.sum <= kExactVarianceM2 * depth.samples;
}

bool is_exact(const Rates& rates, const Tallies& own) { return is_spotless(rates, own) && is_sharp(own); }

bool is_proved(const Tallies& own) {
  return is_sharp(own) && own[kSlips].samples >= kProvedAfterS && own[kSlips].sum <= kSlipsOfOneLie;
}

bool lists_people(const Tallies& own) {
  return own[kMissOpenSmall].samples - own[kMissOpenSmall].sum >= kLeastPeopleListed;
}

// Sensors that lose far cars and people alike, as in fog or with no tracker, err for longer in every way.
float Scales::dim_stretch() const {
  const auto times_usual = [&](Rate rate) { return rates[rate] / model.usual[rate]; };
  const float dimness =
      std::min(times_usual(kMissFar), std::max(times_usual(kMissFarSmall), times_usual(kMissOpenSmall))) /
      kDimFrom;
  return std::clamp(dimness * dimness * dimness, 1.0F, kMostDimStretch);
}

float Scales::limit_s(Lie lie, Family family) const {
  const Rate rate = long_runs_of(lie);
  float times_least = rates[rate] / model.least[rate];
  const bool person = lie == Lie::kPhantom && family == Family::kPedestrian;
  if (person) times_least = std::lerp(1.0F, times_least, ramp(times_least, kManyGhosts[0], kManyGhosts[1]));
  // Most lapses are of smaller objects, and say less about trucks.
  const bool truck = lie == Lie::kHidden && family == Family::kLarge;
  const float dim = lie == Lie::kPhantom ? ramp(rates[kSlips], kDimSlips[0], kDimSlips[1]) : 1;
  const float stretch = std::lerp(1.0F, dim_stretch(), dim) * (truck ? std::sqrt(times_least) : times_least);
  const float limit_s = model.limits_s[raw(lie)][raw(family)];
  // A limit that a model has lengthened stands, and so does that of a heading, which exact sensors guess too.
  const bool quick = flawless || (spotless && (lie == Lie::kPhantom || lie == Lie::kHidden));
  if (quick && stretch <= 1 && lie != Lie::kTurned && limit_s <= kLimitsS[raw(lie)][raw(family)])
    return std::min(limit_s, flawless ? kFlawlessLimitS : kSpotlessLimitS);
  const float lead_s = person ? kSlowSenderLeadS * ramp(step_s, kSlowStepS[0], kSlowStepS[1]) : 0;
  return std::max(std::min(limit_s * stretch, kLongestLearntLimitS), limit_s) - lead_s;
}

float Scales::limit_s(const Pair& pair) const {
  // A dim sensor misplaces what it sees for seconds.
  const bool is_altered = pair.lie != Lie::kHidden && pair.lie != Lie::kPhantom;
  if (errs && weighs(pair)) return ripe_s(pair, model) * (is_altered ? dim_stretch() : 1);
  // Exact sensors guess headings too, but one with a good record doesn't give up a right one for a guess.
  const bool stepped = pair.lie == Lie::kTurned && pair.sudden && record_holds;
  return stepped ? std::min(limit_s(Lie::kResized, pair.family), limit_s(pair.lie, pair.family))
                 : limit_s(pair.lie, pair.family);
}

float Scales::rarity(Lie lie, Family family) const {
  return std::min(kLimitsS[raw(lie)][raw(family)] / limit_s(lie, family), 1.0F);
}

bool Scales::weighs(const Pair& pair) const {
  return is_of_a_truck(pair) || (errs && pair.lie != Lie::kTurned);
}

ratio::Features Scales::features_of(const Pair& pair) const {
  const float least_s =
      kLimitsS[raw(pair.lie)][raw(pair.family)] - ratio::credit_s(pair.lie, pair.family, pair.run);
  // A length that is usual for its make says no more than the least.
  const float length_s = is_usual(pair, model) ? least_s : std::max(pair.length_s, least_s);
  return ratio::features_of({pair.lie, pair.family, pair.sudden, length_s, pair.kept, pair.cues, pair.run,
                             rates, learnt, own, thinned, step_s});
}

void Scales::weigh(Pair& pair, float span_s) const {
  const bool is_due = pair.run.odds == 0 || std::fmod(pair.length_s, kWeighedEveryS) <= span_s ||
                      (pair.limits() >= 1 && pair.limits() < kHorizon);
  if (pair.run.mass_s == 0 || !is_due || !weighs(pair)) return;
  const std::size_t head = ratio::head_of(pair.lie, pair.family);
  float nats = ratio::built_in_model().excess_nats(head, features_of(pair));
  if (pair.lie == Lie::kHidden) nats -= model.bar_nats[raw(pair.family)] - kBarNats[raw(pair.family)];
  if (has_own_trees(pair, model)) nats += kOwnTreesShare * (pair.cues[kEvidence] - kClearNats);
  pair.run.odds = std::max(std::exp(nats / kNatsPerStrength), kLeastOdds);
}

float Scales::strength_of(const Pair& pair) const {
  const float strength = learnt_strength(pair);
  const Excuse& most = kExcuses[ratio::head_of(pair.lie, pair.family)];
  const bool is_excused =
      pair.run.odds < most.odds && pair.length_s < most.limits * limit_s(pair.lie, pair.family);
  return errs && strength > 0 && is_excused ? strength : std::max(strength, plain_strength(pair));
}

float Scales::learnt_strength(const Pair& pair) const {
  if (!weighs(pair)) return 0;
  // The plain rule's limit may be shorter than the ratio's. From that on, its weight is its odds.
  const float limits = pair.length_s / ripe_s(pair, model);
  return std::min<float>(pair.run.odds, limits < 1 && pair.limits() >= 1 ? limits : INFINITY) * kHorizon /
         std::clamp(pair.limits(), 1.0F, kHorizon);
}

float Scales::plain_strength(const Pair& pair) const {
  if (pair.lie != Lie::kHidden) {
    const float evidence = pair.cues[kEvidence];
    return pair.sudden ? std::min((1 + kJumpShare) * evidence, kStrongestError) : evidence;
  }
  if (is_usual(pair, model) && pair.cues[kEvidence] < kSureNats) return 0;
  // Such an object is surely in reach, and need not have been listed before.
  const bool obvious =
      pair.family == Family::kLarge ||
      (flawless && (pair.family == Family::kCar || (lists_people && pair.cues[kDistanceM] <= kSmallFarM)));
  const bool shown = ((flawless || record_holds) && was_seen_as_far(pair, learnt)) ||
                     (record_holds && pair.sudden && pair.cues[kEvidence] >= kMostlyRecordNats);
  if (pair.cues[kEvidence] < (shown ? kLeastRunNats : kCoveredNats) || !(pair.sudden || obvious)) return 0;
  // Only a truck, or a vehicle that never slips, is judged as if an unknown make were a perfect one.
  const Rates& known = spotless || pair.family == Family::kLarge ? learnt : rates;
  // A make's own trees know what it sees over.
  const float sure = has_own_trees(pair, model) ? ramp(pair.cues[kEvidence], kSureNats, kSureNats + 1) : 0;
  const float plainness = std::max(
      {plainness_of(pair, known), openness_of(pair) * std::min(pair.limits() / kMarginSlowing, 1.0F), sure});
  const float strength = kPlainStrength * plainness * ramp(pair.cues[kFirmness], kFirm[0], kFirm[1]);
  if (strength == 0) return 0;
  float slowing = slowing_of(pair, obvious || shown, known, model);
  // Sensors that slip often lose what is already in doubt. That never excuses a truck, since a liar picks its
  // moment.
  if ((slips || learnt[kSlips] >= kOrdinarySlips) && pair.family != Family::kLarge)
    slowing *= std::lerp(1.0F, kSlipperySlowing, ramp(slowing, kAmbiguousSlowing[0], kAmbiguousSlowing[1]));
  return strength * std::min(std::max(pair.limits(), 1.0F) / slowing, 1.0F);
}

float Scales::piece_of(const Pair& pair) const {
  const float kept = kKeptShare[pair.lie == Lie::kPhantom ? 1 : 0] * std::min(pair.run_guilt(), 1.0F);
  if (pair.lie != Lie::kHidden || pair.length_s < kReportS / 2) return kept;
  const Cues& cues = pair.cues;
  const bool sure = flawless || (proved && cues[kOthersMissing] <= kHardObjectMissing[0]);
  const float open = (sure ? 1 : kOpenShare) * plainness_of(pair, learnt) *
                     ramp(cues[kEvidence], kOpenNats[0], kOpenNats[1]);
  const float view = std::max(ramp(cues[kEvidence], kSteadyNats[0], kSteadyNats[1]) * cues[kShown], open) *
                     ramp(cues[kFirmness], kFirm[0], kFirm[1]) * (pair.sudden ? 1 : kUnlistedShare) /
                     (1 + kOtherMissDiscount * cues[kOtherMisses]);
  const float roomy =
      ramp(std::min(cues[kShownWider], cues[kShownPastDiscs]), kPlainShare[0], kPlainShare[1]);
  const float room =
      std::lerp(1.0F, roomy, ramp(learnt[kMissBesideLong], kCrampedRates[0], kCrampedRates[1]));
  const float ease = std::lerp(1.0F, kHardObjectShare,
                               ramp(cues[kOthersMissing], kHardObjectMissing[0], kHardObjectMissing[1]));
  const float onset = learnt[kMissOpen] == 0 ? kUnknownOnset : 1;
  const float limits = pair.length_s / limit_s(pair.lie, pair.family);
  const float length = std::min(kLapseGrowth * limits * std::sqrt(limits), kLongestLapse);
  const float steadiness =
      ramp(rates[kMissOpen], kSteadyMissRates[0], kSteadyMissRates[1]) * rarity(pair.lie, pair.family);
  return std::max(kept, kVanishing[raw(pair.family)] * view * room * ease * steadiness *
                            std::max(onset + length, sure ? kFlawlessOnset : 0));
}

}  // namespace harborline::judge
