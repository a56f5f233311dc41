#include "judge/findings.h"

#include "base/contains.h"
#include "base/ramp.h"
#include "judge/placing.h"
#include "judge/scales.h"
#include "judge/sides.h"
#include "sight/likeness.h"
#include "sight/occluders.h"
#include "sight/pose.h"

namespace harborline::judge {
namespace {

// A late look is at a sighting no older than this.
constexpr float kLatestLookS = 0.6F;
// A sighting is charged only once, so one miss does not answer it until the others have had their turn.
constexpr float kAllVotedS = 0.9F * kReportS;

// What two witnesses saw this lately is an object of its own, and no other one out of place.
constexpr float kKnownForS = 20;
// How far from the real one a sender may put its own body, while the rest of its list fits.
constexpr float kFarthestOwnMoveM = 20;
// Over these distances between their centres, two vehicles come to have room in one lane.
constexpr float kRoomForTwoM[]{4.5F, 5.5F};
// A jump no longer than this may have been a ghost that came just as the object was lost.
constexpr float kPassingGhostS = 0.75F;
// A sighting goes to an object that the vehicle has been missing only if it suits that much better.
constexpr float kMissedRankShare = 0.6F;
constexpr float kFreshSigmaM = 0.3F;  // Of a place that two witnesses have just given.
// By which an honest range to a vehicle may be out, and the range and bearing of anything smaller.
constexpr float kWrongRangeShare[]{0.11F, 0.18F};
constexpr float kWrongBearingRad = 0.08F;
constexpr float kSameSideCosine = 0.87F;  // Of the widest angle that one unknown thing is taken to hide.

// For each kind of Shown.
constexpr std::array<Cue, raw(Shown::kLast) + 1> kShownCues{
    kShown,          kShownWider,   kShownAtCentre, kShownPastPeople, kShownInMiddle,
    kShownPastDiscs, kShownPlainly, kShownOver,     kShownPastTall,   kShownIfTaller};

float rising(float value, const float (&range)[2]) {
  return kStrongestError * ramp(value, range[0], range[1]);
}

// Whether it is a vehicle's box that may touch the judged vehicle's own.
bool is_on_the_sensor(const Look& look, Vec2 sensor) {
  const Figure& figure = claims(look) ? look.claim : look.reference;
  const float half_m = size_or_typical(figure.size, figure.kind).length / 2;
  return !is_small(figure) &&
         norm(figure.position - sensor) < std::min(half_m, kLongestCarM) + kLongestCarM / 2;
}

// Witnesses that each see one end of a long vehicle may leave two tracks of it.
bool is_own_double(const Examination& examination, const Look& missed) {
  const Look* body = own_body(examination);
  return body != nullptr && body->others.sized >= 2 && body->reference.size.length >= kLongestCarM &&
         !is_small(missed.reference) && ground_of(*body).distance_to(missed.reference.position) == 0;
}

// Whether the report claims not to see a place, and its sender is enrolled to see more than it claims. That
// explains a miss there, so the miss is no sign that something unknown is in the way.
bool is_disowned(const Examination& examination, Vec2 place) {
  const Report& report = examination.report;
  const SensorProfile& profile = examination.sender.profile;
  const Vec2 offset = place - examination.position;
  return (report.range_m < profile.min_range_m && norm(offset) > report.range_m) ||
         (report.fov_deg < profile.min_fov_deg &&
          dot(offset, examination.ahead) < norm(offset) * direction_of(report.fov_deg / 2).y);
}

// Three that list one object may be colluding. Only a majority, with all its misses together, can say so.
float refusal_of_several(const Look& look) {
  const Ballot& others = look.others;
  if (!claims(look) || look.upheld || others.missed <= others.seen + 1 || !is_outnumbered(others)) return 0;
  // Honest sensors lose what is far off, so against many it takes as many good views.
  if (others.seen + 1 >= kManyWitnesses && family_of(look.claim) != Family::kLarge &&
      look.covering <= others.seen + 1)
    return 0;
  const float needed_nats =
      kRefusalNats[raw(family_of(look.claim).value_or(Family::kCar))] + kSeconderNats * others.seen;
  const float strength = (others.miss_nats - kSharedNats * others.missed) / needed_nats;
  return strength < 1 ? 0 : std::min(strength, kStrongestRefusal);
}

// The strength with which the others say that nothing is there.
float refusal_of(const Look& look) {
  const Ballot& others = look.others;
  if (others.seen >= 2) return refusal_of_several(look);
  if (others.missed <= others.seen || look.since_witnessed_s < kCorroboratedS) return 0;
  // Votes that only count heads are no evidence.
  if (others.surest_nats == 0 && others.miss_nats <= kSharedNats * others.missed) return 0;
  // With the vehicle itself, as many may see it as miss it.
  if (!is_refuted(others) || (others.seen > 0 && others.deniers() == others.seen + 1)) return kLoneRefusal;
  const Figure& figure = claims(look) ? look.claim : look.reference;
  const Family family = family_of(figure).value_or(Family::kCar);
  const bool once_witnessed =
      look.since_witnessed_s < (is_small(family) ? kSmallOnceWitnessedS : kOnceWitnessedS);
  const int seconders = others.seen > 0 ? others.seen + (look.since_witnessed_s < kStillSeenS ? 1 : 0)
                                        : (look.since_seconded_s < kSecondedS ? 1 : 0);
  const float needed_nats =
      kRefusalNats[raw(family)] +
      std::max(kSeconderNats * (static_cast<float>(seconders) + (once_witnessed ? 2.5F : 0.0F)),
               look.examined_s > kLongTrackedS ? kLongTrackedNats : 0);
  // Two witnesses suffice. More add nothing, since what hides an object from two may hide it from all.
  const float refusal = std::max((two_surest_nats(others) - 2 * kSharedNats) / needed_nats, kLoneRefusal);
  // Two that collude must fare no better than three would.
  const bool outvoted = others.seen > 0 && !once_witnessed && look.covering > others.seen + 1;
  return outvoted ? std::max(refusal, refusal_of_several(look)) : refusal;
}

float strongest_refusal(const Look& look, Family family, bool isolated) {
  if (look.examined_s > kLongTrackedS) return kStrongestOldRefusal;
  return family == Family::kPedestrian && isolated ? kStrongestNewRefusal : kStrongestRefusal;
}

// Many makes list only road users. A container or a skip stands, and has no class in a list that has classes.
bool may_be_no_road_user(const Figure& claim, const Report& report) {
  constexpr float kStandingMps = 1.5F;  // With the error of one sighting.
  return claim.kind == ObjectClass::kUnknown && norm_squared(claim.velocity) < square(kStandingMps) &&
         std::ranges::any_of(report.objects,
                             [](const Detection& object) { return object.kind != ObjectClass::kUnknown; });
}

bool vanished(const Look& look) { return look.before == Before::kListed || look.before == Before::kPerhaps; }

bool is_known(const Look& lone) { return lone.others.seen > 0 || lone.since_witnessed_s < kKnownForS; }

// Whether a lone sighting is of an object that its report lacks.
struct Kinship {
  float rank = 0;      // Zero if it is not.
  float sureness = 0;  // That it is not of another object, which only this vehicle sees.
  bool jumped = false;
};

// Two boxes of one vehicle lie the same way. With no heading at all, the sighting may be in the next lane.
bool is_on_the_ground_of(const Look& missed, const Figure& claim) {
  Footprint ground = ground_of(missed);
  if (ground.axis == Vec2{}) ground.axis = claim.axis;
  return ground.axis != Vec2{} && ground.distance_to(claim.position) < kCrowdM;
}

Kinship kinship_of(const Look& lone, const Look& missed, float miss_nats, Vec2 sensor, bool jumped) {
  const Figure& claim = lone.claim;
  const Figure& reference = missed.reference;
  const float apart_m = norm(error_of(claim, missed));
  const bool alike = family_of(claim) == family_of(reference);
  const float nearness = 1 / (1 + apart_m);
  if (norm(claim.position - reference.position) < kCrowdM) return {2 + nearness, 1};
  // Nothing is judged by how it differs from clutter, so that stands only for a person or rider beside it.
  // A longer box may be all that a radar makes of a vehicle.
  if (!family_of(reference) && is_measured(missed) && reference.size.length < kCrowdM && family_of(claim) &&
      (!is_small(claim) || apart_m > 2 * kCrowdM))
    return {};
  // A range or bearing that is a little wrong puts a far object a long way off.
  const Vec2 sight = reference.position - sensor;
  const float range_m = norm(sight);
  const bool small = is_small(reference);
  const float aside_m = std::max(kCrowdM, small ? kWrongBearingRad * range_m : 0);
  if ((small || range_m > kFarPhantomM[0]) && confusable(claim, reference) && in_step(claim, reference) &&
      apart_m < kWrongRangeShare[small ? 1 : 0] * range_m &&
      std::abs(cross(claim.position - sensor, sight)) < aside_m * range_m)
    return {nearness, 0.5F};
  if (!confusable(claim, reference) || apart_m > (alike && !is_small(claim) ? kFarthestMoveM : 2 * kCrowdM))
    return {};
  if (is_known(lone) && apart_m > 2 * kCrowdM) return {};
  if (jumped && alike && in_step(claim, reference) && !is_small(claim)) {
    // What passes in front of a row hides one vehicle as it uncovers the next. So where there is room for
    // both, the object must be in view or the sighting denied.
    const float shown =
        ramp(std::max(miss_nats, lone.others.surest_nats - kSharedNats), kLeastVoteNats, kCoveredNats);
    return {1 + nearness, std::max(shown, ramp(apart_m, kRoomForTwoM[1], kRoomForTwoM[0])), true};
  }
  const bool touches =
      family_of(claim) == Family::kLarge && !is_known(lone) && is_on_the_ground_of(missed, claim);
  if (alike && (touches || overlap(claim, reference))) return {1 + nearness, 1};
  // Either vehicle's miss alone may be a matter of sight.
  const float refusal_nats = std::max(
      lone.others.miss_nats - kMoveSharedNats * lone.others.missed - kSeconderNats * lone.others.seen, 0.0F);
  const float sureness = std::min({miss_nats / kMoveNats, refusal_nats / kMoveNats, 1.0F});
  return sureness > 0.5F || apart_m <= 2 * kCrowdM ? Kinship{nearness, sureness} : Kinship{};
}

// The run, if one is going on, in which the object's sighting went astray in one step.
const Pair* jump_of(const Look& look, std::span<const Pair> pairs, float elapsed_s) {
  const auto found = std::ranges::find_if(pairs, [&](const Pair& pair) {
    return pair.lie == Lie::kMoved && pair.sudden && pair.has_run() &&
           norm(pair.position + pair.velocity_through(elapsed_s) * elapsed_s - look.reference.position) <
               kPairGateM;
  });
  return found == pairs.end() ? nullptr : &*found;
}

bool lists_its_like_near(const Look& missed, const LookList& looks) {
  return std::ranges::any_of(looks.claimed(), [&](const Look& look) {
    return look.listing == Listing::kListed && confusable(look.claim, missed.reference) &&
           in_step(look.claim, missed.reference) &&
           norm_squared(look.claim.position - missed.reference.position) < square(kFarthestMoveM);
  });
}

// Whether the claim is a step away from the last report's. An error that drifts out of a gate is no jump.
bool has_stepped(const Figure& claim, const Look& look) {
  return norm_squared(claim.position - look.reference.position - look.last_error) > square(kJumpM);
}

bool has_just_jumped(const Look& lone, const Look& missed) {
  return missed.before == Before::kListed && lone.before != Before::kListed &&
         has_stepped(lone.claim, missed);
}

// A thinned list's last true sighting stands beside the first false one, so its miss shows only afterwards.
// A judge that lacks that list waits as long again.
bool has_jumped_since_it_was_due(const Examination& examination, const Look& lone, const Look& missed) {
  return missed.before == Before::kListed && is_refuted(lone.others) && has_stepped(lone.claim, missed) &&
         lone.tracked_s < examination.relisted_s[raw(Family::kCar)] * (examination.recalled ? 2 : 1);
}

// What it had been listing long before the jump is another object, and so is its own body then.
bool goes_on_with_a_jump(const Look& lone, const Look& missed, std::span<const Pair> pairs, float elapsed_s) {
  const Pair* jump = jump_of(missed, pairs, elapsed_s);
  return jump != nullptr && lone.tracked_s < 2 * jump->length_s + kPairMemoryS;
}

bool is_being_missed(const Look& look, std::span<const Pair> pairs) {
  return std::ranges::any_of(pairs, [&](const Pair& pair) {
    return pair.lie == Lie::kHidden && pair.has_run() &&
           norm_squared(pair.position - look.reference.position) < square(kCrowdM);
  });
}

// What hides a person hides a truck only if it stands before both.
bool may_share_a_cause(const Finding& miss, const Finding& other, Vec2 sensor) {
  const Vec2 way = miss.position - sensor;
  const Vec2 other_way = other.position - sensor;
  return miss.family != Family::kLarge || !is_small(other.family) ||
         dot(way, other_way) > kSameSideCosine * norm(way) * norm(other_way);
}

Finding finding_on(const Look& look, Lie lie, const Cues& cues) {
  const Figure& object = look.reference;
  return {.lie = lie,
          .object = object.kind,
          .family = family_of(object).value_or(Family::kPedestrian),
          .track = look.object,
          .position = object.position,
          .velocity = object.velocity,
          .cues = cues,
          .look = &look};
}

// Since slow witnesses last listed an object, it may have left its course. That does not explain a sighting
// which was there before, and which they denied.
float reference_sigma_m(const Look& look, const Look& listed) {
  const bool was_denied = &listed != &look && listed.before == Before::kListed && is_refuted(listed.others);
  return was_denied && look.age_s > kVotedOnForS ? std::min(look.sigma_m, kFreshSigmaM) : look.sigma_m;
}

// A sender's own sigma counts for its own place, as far as it is enrolled, unless its list shows where it is.
float own_sigmas(const Examination& examination, const Look& listed, Vec2 error) {
  if (listed.listing != Listing::kOwnBody || examination.fit.close >= kLeastAstray) return INFINITY;
  return norm(error) / std::min(examination.report.sigma_m,
                                std::max(examination.sender.profile.max_sigma_m, kMostOwnedSigmaM));
}

float sigmas_of(Vec2 error, Vec2 offset, float growth, const Look& look, float miss_nats, const Look& listed,
                bool jumped, const Rates& rates) {
  // A box that is fitted to a sliver of a car lies well off it. The view is known only if the two didn't
  // match.
  const float sliver = look.listing == Listing::kNone ? ramp(miss_nats, kCoveredNats, kLeastVoteNats) : 0;
  const float own_m2 =
      variance_of(error, offset, growth, family_of(look.reference).value_or(Family::kCar), rates);
  // The reference's lasting error can't make a sighting jump away from it, so half of its variance is left.
  const float variance_m2 = own_m2 * std::lerp(1.0F, kSliverVariance, sliver) +
                            square(reference_sigma_m(look, listed)) / (jumped ? 4.0F : 2.0F);
  return std::sqrt(norm_squared(error) / variance_m2);
}

// From 0 to 1: how sure it is that this is no other like object for which `is_rival` holds.
float apartness(const LookList& looks, const Look& look, const Figure& figure, auto is_rival) {
  float nearest_m2 = square(2 * kCrowdM + 0.01F);
  for (const Look& other : looks.near(figure.position, 2 * kCrowdM)) {
    const float apart_m2 = norm_squared(other.reference.position - figure.position);
    if (apart_m2 < nearest_m2 && &other != &look && is_rival(other) && confusable(other.reference, figure))
      nearest_m2 = apart_m2;
  }
  return ramp(std::sqrt(nearest_m2), kCrowdM, 2 * kCrowdM);
}

}  // namespace

const Findings& Finder::find(const Examination& examination, const Survey& survey, const Scales& scales,
                             const Dossier& dossier, std::span<const ObjectId> unanswered) {
  survey_ = &survey;
  const Rates& rates = scales.rates;
  findings_.tallies = dossier.tallies;
  for (const Sample& sample : survey.sight().samples)
    findings_.tallies[sample.rate].add(sample.missed ? 1 : 0, 1, kRateTraits[sample.rate].memory);
  Tallies* tallies = scales.sampled ? &findings_.tallies : nullptr;
  findings_.against.clear();
  findings_.agreeing = 0;
  findings_.unanswered.clear();
  missed_.clear();
  lone_.clear();
  spotless_ = scales.spotless;
  exact_ = is_exact(rates, dossier.tallies);
  slips_ = is_apt_to_slip(scales.learnt, dossier.tallies);
  const LookList& looks = examination.looks;
  for (std::size_t index = 0; index < looks.size(); ++index) {
    const Look& look = looks[index];
    if (look.may_stand && look.listing == Listing::kNone) continue;
    if (survey.sight().entangled && is_on_the_sensor(look, examination.position)) continue;
    if (is_witnessed(look.others)) {
      if (look.listing == Listing::kNone) missed_.push_back(index);
      if (claims(look))
        find_alterations(
            examination, look, look, rates, tallies,
            look.before == Before::kListed && look.last_error != Vec2{} && has_stepped(look.claim, look));
      if (look.listing == Listing::kExcused && look.may_be_lost) {
        find_miss(examination, index, dossier.pairs);
      } else {
        findings_.agreeing += look.listing == Listing::kExcused ? 1 : 0;
      }
    } else if (claims(look) || lists_alone(look)) {
      lone_.push_back(index);
    } else if (look.listing == Listing::kNone && look.others.seen > 0) {
      // It is no evidence yet, but how a run begins must not depend on who was looking.
      if (vanished(look)) find_miss(examination, index, dossier.pairs);
    } else if ((look.listing == Listing::kNone || lists_alone(look)) &&
               (look.before == Before::kListed ? look.age_s < kLatestLookS || look.awaited
                                               : look.reporters == 0 && contains(unanswered, look.object))) {
      look_back(examination, look, rates);
    }
  }
  find_moves(examination, rates, dossier.pairs);
  for (const std::uint16_t index : missed_) {
    find_miss(examination, index, dossier.pairs);
    // A moved sighting that comes to lie on a neighbour leaves only the miss to show.
    const Look& look = looks[index];
    const Pair* jump = direct_nats(examination, look) >= kMovedMissNats
                           ? jump_of(look, dossier.pairs, examination.moved_s)
                           : nullptr;
    if (jump != nullptr && jump->length_s >= kReportS / 2 &&
        (jump->length_s > kPassingGhostS || lists_its_like_near(look, looks)))
      findings_.against.push_back(finding_on(look, Lie::kMoved, {1}));
  }
  for (const std::uint16_t index : missed_) find_shared_move(examination, looks[index], dossier.pairs);
  count_other_misses(examination, is_sharp(findings_.tallies));
  for (const std::uint16_t index : lone_) {
    const Look& look = looks[index];
    if (claims(look) || (look.before == Before::kListed && (look.age_s < kLatestLookS || look.awaited)))
      find_phantom(examination, look, rates);
    find_overlap(examination, looks[index], rates);
  }
  return findings_;
}

// A sighting that has been dropped is judged by the votes that come after it.
void Finder::look_back(const Examination& examination, const Look& look, const Rates& rates) {
  if (look.others.missed < (look.age_s < kAllVotedS ? 2 : 1)) {
    findings_.unanswered.push_back(look.object);
  } else {
    find_phantom(examination, look, rates);
  }
}

// A sighting that nobody shares, near an object that the report lacks, is that object in the wrong place.
void Finder::find_moves(const Examination& examination, const Rates& rates, std::span<const Pair> pairs) {
  const LookList& looks = examination.looks;
  std::erase_if(lone_, [&](std::uint16_t index) {
    const Look& lone = looks[index];
    if (lone.others.seen >= 2) return false;
    auto best = missed_.end();
    Kinship best_kinship;
    for (auto missed = missed_.begin(); missed != missed_.end(); ++missed) {
      const Look& look = looks[*missed];
      if (norm_squared(look.reference.position - lone.claim.position) > square(kFarthestOwnMoveM) ||
          suits_another(looks, lone.claim, look))
        continue;
      const bool went_on = goes_on_with_a_jump(lone, look, pairs, examination.moved_s);
      // The rest of its list shows that it is not lost, so it knows where it is.
      const bool left_its_body = lone.listing == Listing::kOwnBody && (look.was_own_body || went_on) &&
                                 examination.fit.close >= 2 * kLeastAstray;
      const bool jumped =
          lone.others.seen == 0 &&
          (has_just_jumped(lone, look) || has_jumped_since_it_was_due(examination, lone, look) || went_on);
      Kinship kinship = left_its_body ? Kinship{3, 1, true}
                                      : kinship_of(lone, look, direct_nats(examination, look),
                                                   examination.position, jumped);
      // One sighting between two objects must not stand for each by turns.
      if (is_being_missed(look, pairs)) kinship.rank *= kMissedRankShare;
      if (kinship.rank > best_kinship.rank) std::tie(best, best_kinship) = std::pair(missed, kinship);
    }
    if (best == missed_.end()) return false;
    const std::size_t first = findings_.against.size();
    const float strongest =
        find_alterations(examination, looks[*best], lone, rates, nullptr, best_kinship.jumped);
    // What may be on another level doesn't stand for the object. Each is then judged by itself.
    if (strongest >= 1 && findings_.against.size() == first) return false;
    for (Finding& finding : std::span(findings_.against).subspan(first))
      finding.cues[kEvidence] *= best_kinship.sureness;
    // A sighting that is plainly wrong for the object, and may be of another, leaves the miss standing.
    if (strongest < 1 || strongest * best_kinship.sureness >= 1) missed_.erase(best);
    return true;
  });
}

// A few may move a vehicle together, and their box then hides the real one from them. It could be another
// that has just come in front, so the run counts only while two deny it in a good view, and nobody lists
// both.
void Finder::find_shared_move(const Examination& examination, const Look& look, std::span<const Pair> pairs) {
  if (is_small(look.reference) ||
      (look.before != Before::kListed && jump_of(look, pairs, examination.moved_s) == nullptr))
    return;
  for (const Look& lone : examination.looks.claimed()) {
    if (lone.others.seen == 0 || lone.listing != Listing::kListed ||
        (lone.others.missed == 0 && lone.before == Before::kListed && lone.tracked_s > kSlowestStepS))
      continue;
    if (family_of(lone.claim) != family_of(look.reference) || !in_step(lone.claim, look.reference) ||
        norm(lone.claim.position - look.reference.position) > kFarthestMoveM ||
        !(has_just_jumped(lone, look) || goes_on_with_a_jump(lone, look, pairs, examination.moved_s)) ||
        norm(error_of(lone.claim, look)) < 2 * kCrowdM || share_a_witness(examination.looks, lone, look) ||
        survey_->decks().may_be_stacked(lone, look))
      continue;
    const auto is_found = [&](const Finding& one) {
      return one.lie == Lie::kMoved && one.track == look.object;
    };
    if (std::ranges::any_of(findings_.against, is_found)) return;
    const bool denied = lone.others.deniers() >= 2 && two_surest_nats(lone.others) >= 2 * kCoveredNats;
    Finding& finding = findings_.against.emplace_back(finding_on(look, Lie::kMoved, {kStrongestError}));
    finding.margin = denied ? margin_against(examination, Lie::kMoved, look, lone) : 0;
    finding.pace = finding.margin > 0 ? 1 : 0;
    finding.sudden = true;
    finding.dispute = {lone.claim, look.reference};
    finding.listed = &lone;
    return;
  }
}

void Finder::find_miss(const Examination& examination, std::size_t index, std::span<const Pair> pairs) {
  const Look& look = examination.looks[index];
  const Miss& miss = survey_->sight().glances[index].miss;
  const Figure& object = look.reference;
  const Family family = family_of(object).value_or(Family::kPedestrian);
  // A truck that is lost in a poor view is noted too, and so is a person behind its own clutter. The run is
  // then known to have begun with a vanishing, if it outlasts that excuse.
  const bool noted = (family == Family::kLarge || miss.behind_clutter) && look.before == Before::kListed;
  if ((miss.nats == 0 && !noted) || is_own_double(examination, look)) return;
  const auto is_near = [&](const Pair& pair) {
    return pair.lie == Lie::kHidden && norm_squared(pair.position - object.position) < square(kFarthestMoveM);
  };
  if (!noted && miss.nats < std::min(opening_nats(family, vanished(look)), kOtherMissNats) &&
      std::ranges::none_of(pairs, is_near))
    return;
  const float nats = miss.nats * apartness(examination.looks, look, object, [](const Look& other) {
                       return other.listing != Listing::kNone && (other.others.seen > 0 || !claims(other));
                     });
  if (nats < kLeastVoteNats && !noted) return;
  const float allied_weight = has_able_allies(look.others) ? look.others.missed_weight : 0;
  Cues cues{nats, ramp(look.others.seen_weight / (look.others.seen_weight + allied_weight), 0.2F, 0.8F),
            norm(object.velocity - velocity_of(examination).value_or(object.velocity)),
            norm(object.position - examination.position)};
  for (std::size_t rule = 0; rule < kShownCues.size(); ++rule)
    cues[kShownCues[rule]] = miss.shown(static_cast<Shown>(rule));
  cues[kTallestM] = miss.tallest_m;
  cues[kOverhangM] =
      std::clamp(miss.tallest_m - survey_->sight().sensor_m + kOverhangRangeM, 0.0F, 2 * kOverhangRangeM);
  cues[kOwnHeightM] = survey_->sight().body_m;
  cues[kHeightM] = size_or_typical(object.size, object.kind).height;
  cues[kPlaceSigmaM] = look.sigma_m;
  cues[kOthersMissing] = static_cast<float>(std::max(look.others.missed - 1, 0)) /
                         (kEasyObjectVotes + static_cast<float>(look.others.seen + look.others.missed));
  Finding& finding = findings_.against.emplace_back(finding_on(look, Lie::kHidden, cues));
  finding.sudden = vanished(look);
  finding.unproved = look.may_be_lost;
  const int lead = margin_against_miss(examination.looks, look);
  // Each stall opens every object's hearing again, but one that is upheld has outlasted its deniers' say.
  finding.margin = lead - (look.upheld ? look.unheard_missed : look.yet_to_speak);
  finding.pace = is_witnessed(look.others) && lead > 0 && nats >= kLeastVoteNats ? 1 : 0;
  if (family != Family::kLarge && survey_->sight().hazy) finding.pace *= kAmbiguousPace;
}

// A sensor that is not sharp may also have a bad spell, which is one cause for misses on every side.
void Finder::count_other_misses(const Examination& examination, bool sharp) {
  const auto is_clear = [&](const Finding& finding) {
    return finding.lie == Lie::kHidden && finding.pace > 0 && !finding.unproved &&
           finding.cues[kEvidence] >= kOtherMissNats && !is_disowned(examination, finding.position);
  };
  for (Finding& finding : findings_.against) {
    if (finding.lie != Lie::kHidden) continue;
    float others = 0;
    for (const Finding& other : findings_.against) {
      if (&other != &finding && is_clear(other) &&
          (!sharp || may_share_a_cause(finding, other, examination.position)) && ++others >= kMostOtherMisses)
        break;
    }
    finding.cues[kOtherMisses] = others;
  }
}

// Two vehicles can't stand on the same ground, so a long box through a real one is a second account of that
// one. The witnesses may have too poor a view of the rest of the box to deny it.
void Finder::find_overlap(const Examination& examination, const Look& lone, const Rates& rates) {
  const Footprint claimed{lone.claim.position, lone.claim.axis, lone.claim.size};
  if (claimed.size.length < kLongestCarM || is_known(lone) || lone.listing != Listing::kListed) return;
  for (const Look& look : examination.looks.claimed()) {
    if (look.listing != Listing::kListed || !is_witnessed(look.others) || is_small(look.reference)) continue;
    const Footprint real = ground_of(look);
    const bool overlaps = real.distance_to(claimed.centre) == 0 ||
                          (claimed.axis != Vec2{} && claimed.distance_to(real.centre) == 0);
    if (!overlaps || !claimed.outreaches(real)) continue;
    find_alterations(examination, look, lone, rates, nullptr, false);
    return;
  }
}

void Finder::find_phantom(const Examination& examination, const Look& look, const Rates& rates) {
  const float refusal = refusal_of(look);
  if (refusal == 0) return;
  const bool late = !claims(look);
  const Figure& claim = late ? look.reference : look.claim;
  const auto family = look.listing == Listing::kOwnBody ? Family::kCar : family_of(claim);
  if (!family) return;
  const Surroundings near =
      surroundings_of(examination.looks, look, claim, blur_of(claim.position - examination.position, rates));
  const float isolation = ramp(near.like_m, kEchoM, 2 * kEchoM);
  const float undoubted = std::min(refusal, strongest_refusal(look, *family, isolation >= 1));
  const float strength =
      undoubted *
      (spotless_ && is_small(*family) && near.like_m > kCrowdM ? 1 : ramp(near.like_m, kCrowdM, 2 * kCrowdM));
  if (strength <= kDrift) return;
  const float ago_s = late ? look.age_s : 0;
  const float far =
      exact_ ? 0 : farness_of(claim.position - examination.position, look.may_be_misplaced, rates);
  // Beside a vehicle, a vehicle's box may be a piece of that one.
  const float reach = *family == Family::kLarge ? 2 : 1;
  const bool apart = is_small(*family) || (exact_ && near.vehicle_m > kCrowdM);
  const float piece = apart ? 0 : ramp(near.vehicle_m / reach, kPieceM[1], kPieceM[0]);
  // A sender with a list may yet be placed by that. One with none says that it has been there all the while.
  const bool is_bare = examination.report.objects.empty();
  const float doubt = look.listing == Listing::kOwnBody ? !is_bare : std::max(far, piece);
  // Honest sensors' pieces of vehicles come and go too.
  if (late && look.before != Before::kListed && look.age_s > kVotedOnForS && !is_small(*family) && !spotless_)
    return;
  const bool person = *family == Family::kPedestrian;
  const bool unproved = (person || may_be_no_road_user(claim, examination.report)) &&
                        survey_->horizon().may_alone_detect(examination.sender, claim.position, person);
  // With no velocity of its own, it moves as its sender's sightings have.
  const Vec2 velocity =
      claim.has_velocity || !look.reference.has_velocity ? claim.velocity : look.reference.velocity;
  findings_.against.push_back(
      {.lie = Lie::kPhantom,
       .object = claim.kind,
       .family = *family,
       .track = look.object,
       .position = claim.position - velocity * ago_s,
       .velocity = velocity,
       .cues = {strength},
       .ago_s = ago_s,
       .pace = std::lerp(1.0F, kAmbiguousPace, doubt),
       .doubted = undoubted - strength,
       .isolation = isolation,
       .unanswered_s = !late && (is_bare || look.before == Before::kListed) && look.others.seen == 0
                           ? std::min(look.tracked_s, std::max(kMostUnansweredS, is_bare * kSlowestStepS))
                           : 0,
       .listed_before = look.before == Before::kListed,
       .unproved = unproved,
       .look = &look});
}

float Finder::find_alterations(const Examination& examination, const Look& look, const Look& listed,
                               const Rates& rates, Tallies* tallies, bool jumped) {
  const Figure& claim = listed.claim;
  const Figure& reference = look.reference;
  const float range_m = norm(reference.position - examination.position);
  const auto family = family_of(reference);
  if (!family || range_m > kLookRangeM) {
    findings_.agreeing += 1;
    return 0;
  }
  const std::size_t before = findings_.against.size();
  float strongest = 0;
  const auto find = [&](Lie lie, float strength) {
    if (suits_another(examination.looks, claim, look)) return;
    if (strength > kDrift)
      strength *= apartness(examination.looks, look, reference,
                            [](const Look& other) { return other.others.seen > 0; });
    if (strength <= kDrift) return;
    strongest = std::max(strongest, strength);
    if (survey_->decks().may_be_stacked(listed, look)) return;
    const int margin = margin_against(examination, lie, look, listed);
    Finding& finding = findings_.against.emplace_back(finding_on(look, lie, {strength}));
    finding.margin = margin;
    finding.stands = !claims(listed);
    finding.sudden =
        lie == Lie::kTurned ? listed.has_turned : jumped && lie == Lie::kMoved && strength >= kWeakestJump;
    finding.dispute = {claim, reference};
    finding.listed = &listed;
    // Witnesses see only the larger of two vehicles that touch.
    if (lie == Lie::kResized && listed.listing == Listing::kOwnBody && family_of(claim) < family)
      finding.pace = kAmbiguousPace;
    // Far off, a sensor that slips takes a row of cars for one vehicle, or a part for the whole.
    if (lie == Lie::kMoved || (lie == Lie::kResized && slips_))
      finding.pace *=
          std::lerp(1.0F, kAmbiguousPace,
                    farness_of(reference.position - examination.position, lie != Lie::kMoved, rates));
    if (margin <= 0) finding.pace = 0;  // Short of a majority, it neither convicts nor clears.
  };
  const auto tally = [&](Rate rate, float variance) {
    constexpr float kMostVariances = 16;
    if (tallies != nullptr)
      (*tallies)[rate].add(std::min(variance, kMostVariances * rates[rate]), 1, kRateTraits[rate].memory);
  };

  const float growth = error_growth(range_m, longest_m(look));
  const Vec2 misplacement = error_of(claim, look);
  const Vec2 offset = reference.position - examination.position;
  const float error_m2 = norm_squared(misplacement);
  if (const float sigmas = error_m2 > 1 ? sigmas_of(misplacement, offset, growth, look,
                                                    direct_nats(examination, look), listed, jumped, rates)
                                        : 0;
      sigmas > kMovedSigmas[0])
    find(Lie::kMoved, rising(std::min(sigmas, own_sigmas(examination, listed, misplacement)), kMovedSigmas));
  if (tallies != nullptr && look.listing != Listing::kOwnBody) {
    tally(kPlaceVariance, error_m2 / (2 * growth * growth));
    tally(kDepthVariance, square(dot(misplacement, offset) / (std::max(range_m, 1.0F) * growth)));
  }

  if (!is_small(*family) && claim.size.length > 0) {
    const bool measured = is_measured(look);
    const float error = measured ? size_error(claim, reference) : shortfall(claim, *family);
    if (error * error > square(kResizedSigmas[0]) * rates[kSizeVariance])
      find(Lie::kResized, rising(error / std::sqrt(rates[kSizeVariance]), kResizedSigmas));
    if (measured) tally(kSizeVariance, error * error);
  }
  // A report doesn't name its sender's class.
  if (listed.listing != Listing::kOwnBody && !confusable(claim, reference))
    find(Lie::kReclassified, kStrongestError);
  if (claim.has_velocity && reference.has_velocity) {
    const Vec2 wrong = claim.velocity - reference.velocity;
    if (norm_squared(wrong) > square(kWrongVelocityMps[0]))
      find(Lie::kVelocity, rising(norm(wrong) - norm(reference.velocity) / 8, kWrongVelocityMps));
  }
  const float sine = std::abs(cross(claim.axis, reference.axis));
  if (sine > kTurnedSine[0] && !is_small(*family) && look.listing == Listing::kListed &&
      look.others.sized >= 2)
    find(Lie::kTurned, rising(sine, kTurnedSine));
  findings_.agreeing += findings_.against.size() == before ? 1 : 0;
  return strongest;
}

}  // namespace harborline::judge
