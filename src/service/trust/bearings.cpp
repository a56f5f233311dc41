#include "trust/bearings.h"

#include "base/contains.h"
#include "trust/blinding.h"
#include "trust/pose.h"

namespace harborline::trust {
namespace {

constexpr float kFitsM = 1;        // A sighting this near an object lies on it.
constexpr float kOwnedSigmas = 3;  // The farthest that a position is out, by its own sigma.
constexpr float kPoorSigmaM = 1;   // A greater one owns to a poor position, whatever the profile allows.
constexpr float kFarthestSharedErrorM = 30;
constexpr float kFarthestFittingErrorM =
    10;  // Of a report that seems to fit. More tries more shifts for each.
constexpr float kMendedShare =
    0.7F;  // Of its sightings. More overlooks a shared error where few are witnessed.
// What a mended sighting counts for if witnesses bear it out as it is. More takes short lists for lost.
constexpr float kBorneOutShare = 0.5F;
constexpr int kLeastShifted = 3;      // Fewer are mended by chance.
constexpr int kMostShiftsTried = 24;  // More finds a shift among more objects, and costs more.

void count_lost(float lost_s, Dossier& dossier) {
  float& total_s = dossier.bearings.lost_s;
  // Bounded, so that a record can recover in bounded time.
  total_s = std::min(total_s + lost_s, 2 * kFreeLostS);
  if (total_s <= kFreeLostS) return;
  dossier.broad.add(lost_s / kReportS, 1);
  dossier.trust = std::min(dossier.trust, dossier.broad.mean());
}

bool lies_on(const Look& claimed, Vec2 shift, const Look& real) {
  return norm_squared(claimed.claim.position + shift - real.reference.position) < square(kFitsM);
}

// How many of the report's sightings lie on objects that witnesses see, once this is added to them.
int fitting(std::span<const Look> looks, Vec2 shift) {
  return static_cast<int>(std::ranges::count_if(looks, [&](const Look& claimed) {
    return claims(claimed) && std::ranges::any_of(looks, [&](const Look& real) {
             return real.others.seen >= 2 && lies_on(claimed, shift, real);
           });
  }));
}

// A vehicle that owns to a poor position is believed if one shift within it makes more of its report fit.
// That takes two sightings, where any other vehicle needs four to be lost.
bool owns_to_a_misfit(const Examination& examination) {
  const float sigma_m = examination.report.sigma_m;
  if (sigma_m <= std::min(examination.sender.profile.max_sigma_m, kPoorSigmaM)) return false;
  const std::span<const Look> looks = examination.looks;
  // The tracker's own count will not do, since a profile that allows such a sigma widens its gates.
  const int needed = std::max(fitting(looks, {}) + 1, 2);
  if (needed > kLeastAstray) return false;
  int tries = kMostShiftsTried;
  for (const Look& claimed : looks) {
    for (const Look& real : claims(claimed) ? looks : std::span<const Look>{}) {
      const Vec2 shift = real.reference.position - claimed.claim.position;
      if (real.others.seen < 2 || norm(shift) < 2 * kFitsM || norm(shift) > kOwnedSigmas * sigma_m) continue;
      if (fitting(looks, shift) >= needed) return true;
      if (--tries == 0) return false;
    }
  }
  return false;
}

// A sighting that two others share, and more of them deny.
bool is_outvoted(const Look& look) {
  return claims(look) && look.others.seen >= 2 && look.others.missed > look.others.seen;
}

// Whether the report lacks the object, and witnesses bear it out but not the sighting.
bool is_lacked_for(const Look& real, const Look& claimed) {
  return !claims(real) && real.others.seen >= 2 && (claimed.others.seen < 2 || is_outvoted(claimed));
}

bool is_shared_error(Vec2 shift) { return norm(shift) >= 2 * kFitsM && norm(shift) <= kFarthestSharedErrorM; }

// How many objects that the report lacks get a sighting each, by the shift that takes `sighting` to
// `seen_as`.
int mended_by(std::span<const Look> looks, const Look& sighting, const Look& seen_as) {
  const Vec2 shift = seen_as.reference.position - sighting.claim.position;
  if (!is_lacked_for(seen_as, sighting) || !is_shared_error(shift) || norm(shift) > kFarthestFittingErrorM)
    return 0;
  std::vector<const Look*> mended;
  for (const Look& claimed : looks) {
    const auto real = std::ranges::find_if(looks, [&](const Look& look) {
      return claims(claimed) && is_lacked_for(look, claimed) && lies_on(claimed, shift, look) &&
             !contains(mended, &look);
    });
    if (real != looks.end()) mended.push_back(&*real);
  }
  return static_cast<int>(mended.size());
}

// Where few have a view in which to deny the sighting, it is enough that more see the object.
bool may_be_of(const Look& real, const Look& claimed) {
  return is_lacked_for(real, claimed) ||
         (!claims(real) && real.others.seen > std::max<int>(claimed.others.seen, 1));
}

// The object on which the shift, with a turn about the vehicle, puts the sighting. A gate is wide, so the
// sighting may be matched to that object already.
const Look* mended_to(const Examination& examination, const Look& claimed, Vec2 shift, float turn_rad) {
  const Vec2 lever = claimed.claim.position - examination.position;
  const Vec2 mend = shift + Vec2{lever.y, -lever.x} * turn_rad;
  const auto found = std::ranges::find_if(examination.looks, [&](const Look& real) {
    return lies_on(claimed, mend, real) &&
           (&real == &claimed ? real.others.seen >= 2 : may_be_of(real, claimed));
  });
  return found == examination.looks.end() ? nullptr : &*found;
}

// One car's length along a queue mends some sightings by chance.
bool mends_most(const Examination& examination, Vec2 shift, float turn_rad) {
  float spare = (1 - kMendedShare) * static_cast<float>(std::ranges::count_if(examination.looks, claims));
  float astray = 0;
  for (const Look& look : examination.looks) {
    if (!claims(look)) continue;
    if (const Look* real = mended_to(examination, look, shift, turn_rad)) {
      astray += is_lacked_for(*real, look) ? 1 : kBorneOutShare;
    } else if (--spare < 0) {
      return false;
    }
  }
  return astray >= kLeastAstray;
}

// Vehicles that share an error of position second each other's sightings, so none of those is astray. But the
// shift to where more witnesses see the vehicle itself puts its sightings on what they see.
bool shares_a_misfit(const Examination& examination) {
  const std::span<const Look> looks = examination.looks;
  const Look* body = own_body(examination);
  if (body == nullptr) return false;
  const bool fits = examination.fit.close - std::ranges::count_if(looks, is_outvoted) >= kLeastAstray;
  const auto mends = [&](const Look& seen_as) {
    const Vec2 shift = seen_as.reference.position - body->claim.position;
    if (!may_be_of(seen_as, *body) || !is_shared_error(shift) ||
        (fits && body->others.missed < 2 && norm(shift) > kFarthestFittingErrorM))
      return false;
    // Alignment takes up a part of a slow drift by turning the report.
    return mends_most(examination, shift, 0) || mends_most(examination, shift, -examination.turn_rad);
  };
  // Witnesses take a heap of vehicles for one.
  return std::ranges::any_of(looks, mends) && !is_said_to_be_covered(examination);
}

// A lost vehicle is no witness, so each newcomer would stand alone against a few that came first. It is they
// that are out, if more groups give most of what it lists than vehicles give anything that it lacks.
bool is_of_the_majority(const Examination& examination) {
  const std::span<const Look> looks = examination.looks;
  int most = 0;
  for (const Look& look : looks) {
    if (!claims(look) && look.others.seen >= 2) most = std::max<int>(most, look.reporters);
  }
  const auto is_backed = [&](const Look& look) {
    // What the other side sees too is no account of its own.
    const Ballot& others = look.others;
    const bool contested =
        others.seen < 2 || (others.seen <= most && others.seen < look.reporters && others.missed > 0);
    return claims(look) && contested && look.reporters + 1 > most &&
           examination.other_groups_listing(look) + 1 > most;
  };
  return most > 0 && examination.other_groups_listing &&
         2 * std::ranges::count_if(looks, is_backed) > std::ranges::count_if(looks, claims);
}

}  // namespace

bool may_be_shifted(std::span<const Look> looks, const Look& sighting) {
  return std::ranges::any_of(
      looks, [&](const Look& seen_as) { return mended_by(looks, sighting, seen_as) >= kLeastShifted; });
}

bool is_leap(float travelled_m, float elapsed_s) { return travelled_m > kLeapM + kFastestMps * elapsed_s; }

float speed_of(const Report& report, float travelled_m, float elapsed_s) {
  const float stepped_mps = is_leap(travelled_m, elapsed_s) ? 0 : travelled_m / std::max(elapsed_s, kReportS);
  return std::min(std::max(std::abs(report.speed().value_or(0)), stepped_mps), kFastestMps);
}

void note_travel(float travelled_m, float elapsed_s, Dossier& dossier) {
  if (is_leap(travelled_m, elapsed_s)) count_lost(kLossS, dossier);
}

void update_bearings(const Examination& examination, const Scales& scales, Dossier& dossier) {
  const float step_s = scales.step_s;
  Bearings& bearings = dossier.bearings;
  const float travelled_m = norm(examination.position - bearings.position.value_or(examination.position));
  const float elapsed_s = std::max(examination.elapsed_s, std::abs(examination.moved_s));
  note_travel(travelled_m, elapsed_s, dossier);
  bearings.speed_mps = std::ceil(speed_of(examination.report, travelled_m, elapsed_s));
  bearings.position = examination.position;
  const Fit& fit = examination.fit;
  // In doubt, it may be the witnesses that are out. The report loses its weight, and the record stands.
  const float counted = examination.in_doubt ? 0 : 1;
  // A make with many ghosts has sightings astray in reports that fit.
  const float astray = static_cast<float>(fit.astray) *
                       std::max(scales.rarity(Lie::kPhantom, Family::kCar), kLeastAstrayShare);
  const bool misfits =
      !examination.among_decks && ((astray >= kLeastAstray && astray > static_cast<float>(fit.close)) ||
                                   owns_to_a_misfit(examination) || shares_a_misfit(examination));
  const bool prevails = (misfits || bearings.lost()) && is_of_the_majority(examination);
  if (misfits && !prevails) {
    count_lost(counted * (bearings.lost() ? step_s : kLossS), dossier);
    bearings.recovery_s = kRecoveryS;
    return;
  }
  // A report may have too little astray to lose a position by, and too little that fits to find one.
  const bool fits = prevails || astray <= static_cast<float>(fit.close);
  if (fits) bearings.recovery_s = std::max(bearings.recovery_s - scales.heard_s, 0.0F);
  if (bearings.lost()) {
    count_lost(counted * step_s, dossier);
  } else if (fits && fit.close >= kLeastAstray) {
    bearings.lost_s = std::max(bearings.lost_s - counted * kLostDrain * scales.heard_s, 0.0F);
  }
}

}  // namespace harborline::trust
