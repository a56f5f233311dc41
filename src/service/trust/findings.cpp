#include "trust/findings.h"

#include "base/ramp.h"

namespace harborline::trust {
namespace {

// A late look is at a sighting no older than this.
constexpr float kLatestLookS = 0.6F;

float rising(float value, const float (&range)[2]) {
  return kStrongestMiss * ramp(value, range[0], range[1]);
}

bool claims(const Look& look) {
  return look.listing == Listing::kListed || look.listing == Listing::kOwnBody;
}

bool is_small(const Figure& figure) { return is_small(family_of(figure).value_or(Family::kPedestrian)); }

// Whether a detector could give both classes to one object.
bool confusable(const Figure& one, const Figure& other) {
  return one.kind == ObjectClass::kUnknown || other.kind == ObjectClass::kUnknown ||
         is_small(one) == is_small(other);
}

// How far a claim lies from the reference. A box that shares an end with it, as when only that end is seen,
// or a vehicle's own position at its bumper, is in the right place.
Vec2 error_of(const Figure& claim, const Look& look) {
  const Figure& reference = look.reference;
  const Vec2 error = claim.position - reference.position;
  const float length_m = size_or_typical(reference.size, reference.kind).length;
  const bool sized = claim.size.length > 0 && reference.size.length > 0;
  const float slack_m = look.listing == Listing::kOwnBody ? length_m / 2
                        : sized                           ? std::abs(length_m - claim.size.length) / 2
                                                          : std::max(length_m - 5, 0.0F) / 3;
  const Vec2 axis = reference.axis != Vec2{} ? reference.axis : error * (1 / (norm(error) + 1e-6F));
  return error - axis * std::clamp(dot(error, axis), -slack_m, slack_m);
}

// Whether the two are boxes of one sort that share so much ground that they can't be two objects.
bool overlap(const Figure& claim, const Figure& reference) {
  const Vec2 apart = claim.position - reference.position;
  const float length_m = reference.size.length > 0
                             ? reference.size.length
                             : std::min(typical_size(reference.kind).length, kLongestCarM - 1);
  if (reference.axis == Vec2{}) return norm(apart) < kCrowdM;
  return std::abs(dot(apart, reference.axis)) < std::max(0.75F * length_m, kCrowdM) &&
         std::abs(cross(apart, reference.axis)) < kCrowdM;
}

// The strength with which the others say that nothing is there.
float refusal_of(const Look& look) {
  const Ballot& others = look.others;
  if (others.missed <= others.seen || look.since_witnessed_s < kCorroboratedS) return 0;
  if (!is_refuted(others)) return kLoneRefusal;
  const Figure& figure = claims(look) ? look.claim : look.reference;
  const float needed_nats =
      kRefusalNats[raw(family_of(figure).value_or(Family::kCar))] +
      kSeconderNats * (others.seen + (look.since_witnessed_s < kOnceWitnessedS ? 2.0F : 0.0F));
  return std::clamp((others.miss_nats - kSharedNats * others.missed) / needed_nats, kLoneRefusal,
                    kStrongestRefusal);
}

// Whether a lone sighting is of an object that its report lacks.
struct Kinship {
  float rank = 0;      // Zero if it is not.
  float sureness = 0;  // That it is not of another object, which only this vehicle sees.
  bool jumped = false;
};

Kinship kinship_of(const Look& lone, const Look& missed, bool jumped) {
  const Figure& claim = lone.claim;
  const Figure& reference = missed.reference;
  const float apart_m = norm(error_of(claim, missed));
  const bool alike = family_of(claim) == family_of(reference);
  const float nearness = 1 / (1 + apart_m);
  if (norm(claim.position - reference.position) < kCrowdM) return {2 + nearness, 1};
  if (!confusable(claim, reference) || apart_m > (alike && !is_small(claim) ? kFarthestMoveM : 2 * kCrowdM))
    return {};
  const bool in_step = !claim.has_velocity || !reference.has_velocity ||
                       norm(claim.velocity - reference.velocity) < kWrongVelocityMps[0];
  if (jumped && alike && in_step && !is_small(claim)) return {1 + nearness, 1, true};
  if (alike && overlap(claim, reference)) return {1 + nearness, 1};
  // Either vehicle's miss alone may be a matter of sight.
  const float refusal_nats = std::max(
      lone.others.miss_nats - kSharedNats * lone.others.missed - kSeconderNats * lone.others.seen, 0.0F);
  const float sureness = std::min({missed.miss_nats / kMoveNats, refusal_nats / kMoveNats, 1.0F});
  return sureness > 0.5F || apart_m <= 2 * kCrowdM ? Kinship{nearness, sureness} : Kinship{};
}

// Whether the object's sighting went astray in one step, in a run that is still going on.
bool has_jumped(const Look& look, std::span<const Pair> pairs, float elapsed_s) {
  return std::ranges::any_of(pairs, [&](const Pair& pair) {
    return pair.lie == Lie::kMoved && pair.onset > 0 && pair.length_s > 0 &&
           norm(pair.position + pair.velocity * elapsed_s - look.reference.position) < kPairGateM;
  });
}

// Far and long objects are placed worse. It is 1 for a car at 30 m.
float error_growth(float range_m, float length_m) { return (0.8F + range_m / 150) * (0.82F + length_m / 25); }

// From 0 to 1: how sure it is that this is no other like object for which `is_rival` holds.
float apartness(std::span<const Look> looks, const Look& look, const Figure& figure, auto is_rival,
                float crowd_m = kCrowdM) {
  float nearest_m2 = square(2 * crowd_m + 0.01F);
  for (const Look& other : looks) {
    const float apart_m2 = norm_squared(other.reference.position - figure.position);
    if (apart_m2 < nearest_m2 && &other != &look && is_rival(other) && confusable(other.reference, figure))
      nearest_m2 = apart_m2;
  }
  return ramp(std::sqrt(nearest_m2), crowd_m, 2 * crowd_m);
}

}  // namespace

const Findings& Finder::find(const Examination& examination, const MakeModel& model, const Rates& rates,
                             bool sampling, Dossier& dossier) {
  // A new leader doesn't know what the vehicle listed last. A miss with no pair is then taken to be a new
  // one.
  const bool forgotten = !examination.looks.empty() && examination.looks.front().before == Before::kUnknown;
  if (forgotten && dossier.precedent.listed > 0 && examination.elapsed_s < kLongestRecallS)
    dossier.forgotten_s = kForgottenS;
  forgotten_ = dossier.forgotten_s > 0;
  survey_.run(examination, model, rates, sampling, dossier);
  Tallies* tallies = sampling ? &dossier.tallies : nullptr;
  findings_.against.clear();
  findings_.agreeing = 0;
  if (survey_.blinded()) return findings_;
  missed_.clear();
  lone_.clear();
  const std::span<const Look> looks = examination.looks;
  for (std::size_t index = 0; index < looks.size(); ++index) {
    const Look& look = looks[index];
    if (is_witnessed(look.others)) {
      if (look.listing == Listing::kNone) missed_.push_back(index);
      if (claims(look)) find_alterations(examination, look, look.claim, rates, tallies, false);
      findings_.agreeing += look.listing == Listing::kExcused ? 1 : 0;
    } else if (claims(look)) {
      lone_.push_back(index);
    } else if (look.listing == Listing::kNone && look.others.seen > 0) {
      // It is no evidence yet, but how a run begins must not depend on who was looking.
      if (vanished(look)) find_miss(looks, index, model);
    } else if (look.listing == Listing::kNone && look.before == Before::kListed &&
               (look.age_s < kLatestLookS || look.awaited)) {
      find_phantom(examination, look);
    }
  }
  if (findings_.agreeing > 0)
    dossier.forgotten_s = std::max(dossier.forgotten_s - std::min(examination.elapsed_s, kReportS), 0.0F);
  find_moves(examination, rates, dossier.pairs);
  for (const std::uint16_t index : missed_) find_miss(looks, index, model);
  for (const std::uint16_t index : lone_) find_phantom(examination, looks[index]);
  return findings_;
}

// A sighting that nobody shares, near an object that the report lacks, is that object in the wrong place.
void Finder::find_moves(const Examination& examination, const Rates& rates, std::span<const Pair> pairs) {
  const std::span<const Look> looks = examination.looks;
  std::erase_if(lone_, [&](std::uint16_t index) {
    const Look& lone = looks[index];
    if (lone.others.seen >= 2) return false;
    auto best = missed_.end();
    Kinship best_kinship;
    for (auto missed = missed_.begin(); missed != missed_.end(); ++missed) {
      const Look& look = looks[*missed];
      if (norm_squared(look.reference.position - lone.claim.position) > square(2 * kFarthestMoveM)) continue;
      const bool jumped =
          (vanished(look) && lone.others.seen == 0 && (forgotten_ || lone.before != Before::kListed)) ||
          has_jumped(look, pairs, examination.elapsed_s);
      const Kinship kinship = kinship_of(lone, look, jumped);
      if (kinship.rank > best_kinship.rank) std::tie(best, best_kinship) = std::pair(missed, kinship);
    }
    if (best == missed_.end()) return false;
    const std::size_t first = findings_.against.size();
    find_alterations(examination, looks[*best], lone.claim, rates, nullptr, best_kinship.jumped);
    for (Finding& finding : std::span(findings_.against).subspan(first))
      finding.strength *= best_kinship.sureness;
    missed_.erase(best);
    return true;
  });
}

void Finder::find_miss(std::span<const Look> looks, std::size_t index, const MakeModel& model) {
  const Look& look = looks[index];
  const Miss& miss = survey_.miss(index);
  const Family family = family_of(look.reference).value_or(Family::kPedestrian);
  // A truck that is lost in a poor view is noted too, as losing it again is then no surprise.
  const bool large_lapse = family == Family::kLarge && look.before == Before::kListed;
  if (miss.nats == 0 && !large_lapse) return;
  // An object that others miss too is a hard one, whatever the views.
  const bool witnessed = is_witnessed(look.others);
  const float firmness =
      ramp(look.others.seen_weight / (look.others.seen_weight + look.others.missed_weight), 0.2F, 0.8F);
  const float steady = ramp(miss.flicker, kSteadyMissRates[0], kSteadyMissRates[1]);
  const float strength = miss.nats / model.clear_nats[raw(family)] / (1 + kOnsetShare) * firmness *
                         (miss.open ? 1 : std::lerp(kOverLowerShare, 1.0F, steady * steady)) *
                         apartness(looks, look, look.reference,
                                   [](const Look& other) { return other.listing != Listing::kNone; });
  if (strength < kWeakestMiss && !large_lapse) return;
  const float plainness = ramp(strength * (1 + kOnsetShare), 1, 1.2F) * steady;
  const float by_size = family == Family::kLarge ? 1 : family == Family::kCar ? kCarsReturn : 0;
  const float pace = !witnessed || strength < kWeakestMiss ? 0 : miss.shared ? kSharedPace : 1;
  findings_.against.push_back({Lie::kHidden, look.reference.kind, family, look.object,
                               look.reference.position, look.reference.velocity, strength, 0,
                               miss.open ? by_size * plainness : 0, vanished(look), pace,
                               family == Family::kLarge ? plainness : 0});
}

void Finder::find_phantom(const Examination& examination, const Look& look) {
  const float refusal = refusal_of(look);
  if (refusal == 0) return;
  const bool late = !claims(look);
  const Figure& claim = late ? look.reference : look.claim;
  const auto family = look.listing == Listing::kOwnBody ? Family::kCar : family_of(claim);
  if (!family) return;
  const auto is_real = [](const Look& other) {
    return other.others.seen >= 2 || other.listing == Listing::kOwnBody;
  };
  const float strength = refusal * apartness(examination.looks, look, claim, is_real);
  if (strength <= kDrift) return;
  const float ago_s = late ? look.age_s : 0;
  const float pace =
      look.listing == Listing::kOwnBody
          ? kSharedPace
          : std::lerp(1.0F, kFarPace,
                      ramp(norm(claim.position - examination.position), kFarPhantomM[0], kFarPhantomM[1]));
  findings_.against.push_back({Lie::kPhantom, claim.kind, *family, look.object,
                               claim.position - claim.velocity * ago_s, claim.velocity, strength, ago_s, 0,
                               false, pace, apartness(examination.looks, look, claim, is_real, kEchoM)});
}

void Finder::find_alterations(const Examination& examination, const Look& look, const Figure& claim,
                              const Rates& rates, Tallies* tallies, bool jumped) {
  const Figure& reference = look.reference;
  const float range_m = norm(reference.position - examination.position);
  const auto family = family_of(reference);
  if (!family || range_m > kLookRangeM) {
    findings_.agreeing += 1;
    return;
  }
  const std::size_t before = findings_.against.size();
  const auto find = [&](Lie lie, float strength) {
    if (strength > kDrift)
      strength *= apartness(examination.looks, look, reference,
                            [](const Look& other) { return other.others.seen > 0; });
    if (strength > kDrift)
      findings_.against.push_back({lie, reference.kind, *family, look.object, reference.position,
                                   reference.velocity, strength, 0, 0,
                                   jumped && lie == Lie::kMoved && strength >= kWeakestOpening});
  };
  const auto tally = [&](Rate rate, float variance) {
    constexpr float kMostVariances = 16;
    if (tallies != nullptr)
      (*tallies)[rate].add(std::min(variance, kMostVariances * rates[rate]), 1, kRateTraits[rate].memory);
  };

  const float length_m = size_or_typical(reference.size, reference.kind).length;
  const float growth = error_growth(range_m, length_m);
  const float error_m2 = norm_squared(error_of(claim, look));
  const float variance_m2 = rates[kPlaceVariance] * growth * growth + look.sigma_m * look.sigma_m / 2;
  if (error_m2 > kMovedSigmas[0] * kMovedSigmas[0] * variance_m2)
    find(Lie::kMoved, rising(std::sqrt(error_m2 / variance_m2), kMovedSigmas));
  if (look.listing != Listing::kOwnBody) tally(kPlaceVariance, error_m2 / (2 * growth * growth));

  if (!is_small(*family) && claim.size.length > 0) {
    const bool measured = look.others.sized >= 2 && reference.size.length > 0;
    const float stretch = (claim.size.length - length_m) / std::sqrt(claim.size.length * length_m);
    const float girth =
        claim.size.width > 0 && reference.size.width > 0 ? claim.size.width / reference.size.width - 1 : 0;
    // A short box at one end of a long vehicle is an honest guess.
    const float off_centre_m = std::abs(dot(claim.position - reference.position, reference.axis));
    const bool from_one_end =
        stretch < 0 && *family == Family::kLarge && off_centre_m > (length_m - claim.size.length) / 4;
    const float error = std::max(from_one_end ? 0 : std::abs(stretch), girth / 2);
    if (measured) {
      find(Lie::kResized, rising(error / std::sqrt(rates[kSizeVariance]), kResizedSigmas));
      tally(kSizeVariance, error * error);
    }
  }
  if (!confusable(claim, reference)) find(Lie::kReclassified, kStrongestMiss);
  if (claim.has_velocity && reference.has_velocity) {
    const float wrong_mps = norm(claim.velocity - reference.velocity);
    if (wrong_mps > kWrongVelocityMps[0])
      find(Lie::kVelocity, rising(wrong_mps - norm(reference.velocity) / 4, kWrongVelocityMps));
  }
  if (!is_small(*family) && look.listing == Listing::kListed && look.others.sized >= 2)
    find(Lie::kTurned, rising(std::abs(cross(claim.axis, reference.axis)), kTurnedSine));
  findings_.agreeing += findings_.against.size() == before ? 1 : 0;
}

}  // namespace harborline::trust
