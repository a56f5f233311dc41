#include "trust/scales.h"

#include "base/ramp.h"

namespace harborline::trust {
namespace {

// The say of a make's own odds of seeing a truck, beside that of the built-in trees over runs, which doubt
// every view that any make finds poor. More trusts one recording's streets further.
constexpr float kOwnTreesShare = 0.3F;
// From these odds of seeing, a plain view is none of those in which its make loses trucks.
constexpr float kSureNats = 7;
constexpr float kMostlyRecordNats = 0.95F * kRecordNats;  // A run has this if its object stays in reach.
constexpr float kMarginSlowing = 2;  // Of a run whose view is plain only with no margins.
// A third of the least that the built-in model allows any make.
constexpr float kExactVarianceM2 = 0.03F;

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

}  // namespace

bool is_spotless(const Rates& rates, const Tallies& own) {
  const Tally& slips = own[kSlips];
  return rates[kSlips] < kFlawlessSlips && slips.samples >= kFlawlessAfterS &&
         slips.sum <= kSlipsOfOneLie + kFlawlessSlips * slips.samples;
}

bool is_apt_to_slip(const Rates& learnt, const Tallies& own) {
  const bool has_slipped = own[kSlips].sum > kSlipsOfOneLie + 2 * kFlawlessSlips * own[kSlips].samples;
  return (has_slipped || learnt[kSlips] >= kOrdinarySlips) && !is_sharp(own);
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
  const bool stepped = pair.lie == Lie::kTurned && pair.sudden && record_holds;
  return stepped ? std::min(limit_s(Lie::kResized, pair.family), limit_s(pair.lie, pair.family))
                 : limit_s(pair.lie, pair.family);
}

float Scales::rarity(Lie lie, Family family) const {
  return std::min(kLimitsS[raw(lie)][raw(family)] / limit_s(lie, family), 1.0F);
}

float Scales::strength_of(const Pair& pair) const {
  if (pair.lie == Lie::kHidden) return std::max(fitted_strength(pair), plain_strength(pair));
  const float evidence = pair.cues[kEvidence];
  return pair.sudden ? std::min((1 + kJumpShare) * evidence, kStrongestError) : evidence;
}

float Scales::fitted_strength(const Pair& pair) const {
  if (pair.cues[kEvidence] < kLeastRunNats) return 0;
  // A long honest blind spell gives the trees many chances to err.
  const float late_nats = kLateNats * std::log(std::max(pair.limits() / kHorizon, 1.0F));
  const float gone_s = pair.length_s + (pair.sudden ? std::min(pair.cues[kUncountedS], kMostPoorViewS) : 0);
  const float early_nats =
      pair.family == Family::kLarge ? kEarlyNats * ramp(gone_s / pair.limit_s, kTimelyLimits, 1) : 0;
  float odds_nats =
      sight::odds_nats(run_forest(pair.family), pair.features(rates)) + (pair.sudden ? 0 : kUnlistedNats);
  if (pair.family == Family::kLarge && !model.truck_forest.empty())
    odds_nats = std::lerp(odds_nats, pair.cues[kEvidence], kOwnTreesShare);
  return std::exp((odds_nats - late_nats - early_nats - model.bar_nats[raw(pair.family)]) / kNatsPerStrength);
}

float Scales::plain_strength(const Pair& pair) const {
  if (pair.family == Family::kLarge && pair.length_s < model.plain_truck_limit_s &&
      pair.cues[kEvidence] < kSureNats)
    return 0;
  // Such an object is surely in reach, and need not have been listed before.
  const bool obvious =
      pair.family == Family::kLarge ||
      (flawless && (pair.family == Family::kCar || (lists_people && pair.cues[kDistanceM] <= kSmallFarM)));
  const bool shown = ((flawless || record_holds) && was_seen_as_far(pair, learnt)) ||
                     (record_holds && pair.sudden && pair.cues[kEvidence] >= kMostlyRecordNats);
  if (pair.cues[kEvidence] < (shown ? kLeastRunNats : kCoveredNats) || !(pair.sudden || obvious)) return 0;
  // Only a truck, or a vehicle that never slips, is judged as if an unknown make were a perfect one.
  const Rates& known = spotless || pair.family == Family::kLarge ? learnt : rates;
  const float plainness =
      std::max(plainness_of(pair, known), openness_of(pair) * std::min(pair.limits() / kMarginSlowing, 1.0F));
  const float strength = kPlainStrength * plainness * ramp(pair.cues[kFirmness], kFirm[0], kFirm[1]);
  if (strength == 0) return 0;
  float slowing = slowing_of(pair, obvious || shown, known, model);
  // Where something is already in doubt, the trees know whether sensors that slip lose such an object. They
  // never excuse a truck, since a liar picks its moment.
  const float doubt = ramp(slowing, kAmbiguousSlowing[0], kAmbiguousSlowing[1]);
  if (doubt > 0 && (slips || learnt[kSlips] >= kOrdinarySlips) && pair.family != Family::kLarge) {
    const float unlikely = ramp(fitted_strength(pair), kUnlikelyStrength[0], kUnlikelyStrength[1]);
    slowing *= std::lerp(1.0F, kUnlikelySlowing, doubt * unlikely);
  }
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
  const float length = std::min(kLapseGrowth * pair.limits() * std::sqrt(pair.limits()), kLongestLapse);
  const float steadiness =
      ramp(rates[kMissOpen], kSteadyMissRates[0], kSteadyMissRates[1]) * rarity(pair.lie, pair.family);
  return std::max(kept, kVanishing[raw(pair.family)] * view * room * ease * steadiness *
                            std::max(onset + length, sure ? kFlawlessOnset : 0));
}

}  // namespace harborline::trust
