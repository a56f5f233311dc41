#include "trust/survey.h"

#include "base/ramp.h"
#include "base/vectorised.h"

namespace harborline::trust {
namespace {

using sight::Matter;

// No box casts a larger shadow than a real object of its family could.
constexpr ByFamily<Size> kLargest{{{2, 2, 2.2F}, {3, 1.3F, 2.2F}, {7, 2.4F, 3}, {22, 3, 4.5F}}};
// How far an unmeasured object may reach beyond its class's usual box.
constexpr ByFamily<float> kUnmeasuredSlackM{0, 0, 0.2F, 2};
constexpr float kLeastHeightShare = 0.65F;
constexpr float kOwnHalfLengthM = 2;
constexpr float kOverlapM = 0.3F;
// A vehicle that shares this many sightings with others is not blinded by a box that overlaps it.
constexpr int kSightingsOfTheSighted = 12;
constexpr int kSightingsOfTheBlind = 4;  // The same for a box that only it sees.

// How long a view stands: one of an object that is hidden, and one of an object that shows. A truck's stands
// half as long. Longer casts fewer rays, and is later to notice that a view has opened or closed.
constexpr float kHiddenStandsS = 0.45F;
constexpr float kShownStandsS = 0.25F;

// A thinned list's earlier sightings still stand.
bool lists(const Look& look) {
  return look.listing == Listing::kListed ||
         (look.listing == Listing::kExcused && look.claim.position != Vec2{});
}

// A refuted box casts no shadow, and one vehicle's word makes none for a vehicle that doesn't see it.
Matter matter_of(const Look& look, Family family) {
  if (look.listing == Listing::kOwnBody || is_refuted(look.others)) return Matter::kNone;
  if (lists(look) || look.others.seen >= 2 || look.since_witnessed_s < kShadowLingersS)
    return is_small(family) ? Matter::kPerson : Matter::kVehicle;
  return look.others.missed > 0 || is_small(family) ? Matter::kNone : Matter::kDoubtful;
}

sight::Box box_of(const Look& look, const Examination& examination) {
  const Figure& figure = lists(look) && look.others.seen == 0 ? look.claim : look.reference;
  const bool nameless = figure.kind == ObjectClass::kUnknown && figure.size.length == 0;
  const Family family = nameless ? Family::kCar : family_of(figure).value_or(Family::kPedestrian);
  const Size typical = typical_size(nameless ? ObjectClass::kCar : figure.kind);
  // A box far too low for its class is another object's.
  const bool measured = figure.size.length > 0 &&
                        (figure.size.height == 0 || figure.size.height > kLeastHeightShare * typical.height);
  Size size = measured ? size_or_typical(figure.size, figure.kind) : typical;
  const float slack_m = measured ? 0 : kUnmeasuredSlackM[raw(family)];
  const Size& largest = kLargest[raw(family)];
  size = {std::min(size.length + 2 * slack_m, largest.length), std::min(size.width, largest.width),
          std::clamp(size.height, 0.5F, largest.height)};
  const bool oriented = figure.axis != Vec2{};
  // With no known heading it lies along the vehicle's own road.
  const Vec2 axis = oriented ? figure.axis : examination.ahead != Vec2{} ? examination.ahead : Vec2{1, 0};
  const Vec2 centre = figure.position - examination.position;
  // In the vehicle's own lane, too long a box must not swallow the sensor.
  const float along_m = std::abs(dot(centre, axis));
  if (std::abs(cross(centre, axis)) < size.width / 2 + kOverlapM && along_m > kOwnHalfLengthM + 1)
    size.length = std::min(size.length, 2 * (along_m - kOwnHalfLengthM));
  return {centre, axis, size, slack_m / 2 + (oriented ? 0 : (size.length - size.width) / 4),
          matter_of(look, family)};
}

bool holds_sensor(const sight::Box& box) {
  return std::abs(dot(box.centre, box.axis)) < box.size.length / 2 &&
         std::abs(cross(box.centre, box.axis)) < box.size.width / 2 + kOverlapM;
}

// The kind of view whose live rate of misses says most about this one, and whether it is a pure example of
// it.
std::pair<Rate, bool> kind_of(const sight::View& view, Family family) {
  using namespace sight;
  const bool small = is_small(family);
  const bool edge =
      std::min(view[kInsideRangeM], view[kInsideListM] + (view[kListLength] < 24 ? 100.0F : 0)) < 2 ||
      view[kInsideFieldDeg] < 8;
  if (view[kFlat] >= 0.9F) {
    if (view[kRound] < 0.6F) return {kMissBesideLong, !edge && !small && view[kTallRound] < 0.6F};
    if (view[kPeopleCentre] < 0.4F)
      return {kMissBehindPeople,
              !edge && family != Family::kLarge && view[kPeople] < 0.5F && view[kRangeM] < kFarM};
    const bool far = view[kRangeM] > (small ? kSmallFarM : kFarM);
    const Rate rate = small ? (far ? kMissFarSmall : kMissOpenSmall) : (far ? kMissFar : kMissOpen);
    return {rate, !edge && view[kFlatWide] >= 0.9F && view[kRound] >= 0.9F && view[kPeople] >= 0.9F};
  }
  if (view[kTall] > view[kFlat] + 0.15F) {
    const bool pure = !edge && !small && view[kFlat] < 0.5F && view[kTall] >= 0.9F &&
                      view[kTallRound] >= 0.8F && view[kTop] >= 0.8F;
    return {view[kLowerThird] >= 0.6F && view[kAboveSensor] >= 0.6F ? kMissOverLower : kMissBehindLower,
            pure};
  }
  return {kMissInPart, !edge && !small && view[kFlat] >= 0.45F && view[kFlat] <= 0.75F};
}

bool may_be_flicker(const Look& look, std::span<const Pair> pairs) {
  return look.before != Before::kUnlisted || std::ranges::any_of(pairs, [&](const Pair& pair) {
           return pair.lie == Lie::kHidden && pair.onset > 0 && pair.length_s < kFlickerS &&
                  norm_squared(pair.position - look.reference.position) < square(2 * kPairGateM);
         });
}

// A vote on what many see changes nothing, so such a view is worked out only where it may be evidence.
bool matters(const Look& look, Family family, std::span<const Pair> pairs) {
  if (look.others.seen == 0) return look.age_s < kVotedOnForS || look.awaited;
  if (look.others.seen < kManyWitnesses || look.before != Before::kUnlisted || family == Family::kLarge)
    return true;
  return std::ranges::any_of(pairs, [&](const Pair& pair) {
    return norm_squared(pair.position - look.reference.position) < square(kFarthestMoveM);
  });
}

}  // namespace

// Trees know only the views that they were shown, so the share that should show has a say of its own.
float evidence_nats(const sight::View& view, float forest_nats) {
  using namespace sight;
  const auto family = static_cast<Family>(view[kFamily]);
  const float shown = std::min(view[kExpected], view[kExpectedCentre]);
  const float doubt =
      kLowerDoubtNats * std::sqrt(std::sqrt(view[kMissedBehindLower])) * (1 - view[kFlatWide]);
  const float by_share = kShownNats[0] - kShownNats[1] * (1 - shown) - doubt;
  const float nats = is_small(family) ? forest_nats : std::lerp(forest_nats, by_share, kShownSay);
  const float faint = family == Family::kLarge ? 0
                                               : std::max(ramp(view[kRangeM], kFaintM[0], kFaintM[1]),
                                                          ramp(view[kExpectedWider], 1, 0.8F));
  return std::max(nats * std::lerp(1.0F, kFaintShare, faint), 0.01F);
}

HARBORLINE_VECTORISED void Survey::cast_shadows(const Examination& examination, Dossier& dossier) {
  listed_.clear();
  int shared = 0;
  for (const Look& look : examination.looks) {
    if (!lists(look)) continue;
    listed_.push_back({look.claim.position - examination.position,
                       size_or_typical(look.reference.size, look.reference.kind).length / 2,
                       look.others.seen > 0});
    shared += look.others.seen > 0 ? 1 : 0;
  }
  const auto ahead = examination.ahead == Vec2{} ? std::nullopt : std::optional(examination.ahead);
  reach_ = sight::reach_of(examination.report, examination.sender.profile, ahead, listed_,
                           std::min(examination.elapsed_s, kLongestStepS), dossier.precedent);
  levels_.reset();
  if (city_.has_levels_near(examination.position, kLookRangeM))
    levels_ = city_.levels_at(examination.position, ahead);

  const Size own = size_or_typical(examination.report.size, ObjectClass::kCar);
  shadows_.stand(own.height + kMastM);
  blinded_ = false;
  for (const Look& look : examination.looks) {
    sight::Box box = box_of(look, examination);
    if (holds_sensor(box)) {
      const bool witnessed = box.matter == Matter::kVehicle && look.others.seen > 0;
      const bool foreign = look.listing != Listing::kOwnBody || box.size.length > 2 * own.length;
      blinded_ |= foreign && shared < (witnessed ? kSightingsOfTheSighted : kSightingsOfTheBlind);
      box.matter = Matter::kNone;
    }
    if (levels_ && !levels_->meets(levels_of(look.reference))) box.matter = Matter::kNone;
    shadows_.add(box);
  }
  walls_.clear();
  city_.walls_near(examination.position, kJudgedRangeM, walls_, levels_.value_or(kGround));
  for (const Wall& wall : walls_)
    shadows_.add_wall(wall.from - examination.position, wall.to - examination.position, wall.height_m);
  shadows_.project();
}

Levels Survey::levels_of(const Figure& figure) const {
  const bool follows_road =
      figure.axis != Vec2{} && !is_small(family_of(figure).value_or(Family::kPedestrian));
  return city_.levels_at(figure.position, follows_road ? std::optional(figure.axis) : std::nullopt);
}

bool Survey::view_of(const Examination& examination, std::size_t index, Family family, sight::View& view) {
  using namespace sight;
  const Figure& figure = examination.looks[index].reference;
  const Vec2 offset = figure.position - examination.position;
  const float range_m = norm(offset);
  if (range_m > std::min(reach_.range_m - kRangeMarginM, kJudgedRangeM) || range_m < 1) return false;
  const float inside_deg = reach_.inside_deg(offset);
  Exposure exposure;
  if (inside_deg <= kFieldMarginDeg) return false;
  if (!shadows_.expose(index, optics_, exposure)) {
    let_stand(examination.looks[index], family, {.hidden = true});
    return false;
  }
  if (levels_ && !levels_->is_surely(levels_of(figure))) return false;
  std::ranges::copy(exposure.shares, view.begin());
  view[kExpected] = exposure.expected;
  view[kExpectedWider] = exposure.expected_wider;
  view[kExpectedCentre] = exposure.expected_centre;
  view[kPeopleCentre] = exposure.people_centre;
  view[kSpanDeg] = exposure.span_deg;
  view[kRangeM] = range_m;
  view[kInsideRangeM] = std::min(reach_.range_m - range_m, 10.0F);
  view[kInsideListM] = std::clamp(reach_.listed_m - range_m, -10.0F, 10.0F);
  view[kInsideFieldDeg] = std::min(inside_deg, 45.0F);
  // A list may have been cut short only if it ends before the object.
  view[kListLength] = view[kInsideListM] < 2 ? std::min(static_cast<float>(listed_.size()), 40.0F) : 0;
  view[kFamily] = raw(family);
  view[kMeasured] = figure.size.length > 0 ? 1 : 0;
  return true;
}

const StandingView* Survey::standing_view(const Look& look) {
  return look.before == Before::kUnlisted && look.listing == Listing::kNone ? standing_.find(look.object)
                                                                            : nullptr;
}

// A miss that may be evidence is worked out for every report.
void Survey::let_stand(const Look& look, Family family, StandingView view) {
  const bool evidence = look.others.sure >= 2 && view.miss.nats >= kCoveredNats;
  view.object = look.object;
  view.left_s =
      evidence ? 0 : (view.hidden ? kHiddenStandsS : kShownStandsS) * (family == Family::kLarge ? 0.5F : 1);
  standing_.put(view);
}

void Survey::vote(Look& look, std::size_t index, const StandingView& view) {
  misses_[index] = view.miss;
  look.miss_nats = view.vote_nats;
  look.covered = view.vote_nats >= kCoveredNats;
  in_view_ += view.vote_nats > 0 ? 1 : 0;
}

bool Survey::is_in_the_open(const Examination& examination, std::size_t index) {
  const StandingView* standing = standing_view(examination.looks[index]);
  if (standing != nullptr && standing->hidden) return false;
  const auto family = family_of(examination.looks[index].reference);
  sight::View view;
  return family && view_of(examination, index, *family, view) && view[sight::kExpected] >= 0.9F &&
         view[sight::kInsideListM] > 0 && (!is_small(*family) || view[sight::kRangeM] < kSmallFarM);
}

bool Survey::shares_a_shadow(const Examination& examination, std::size_t index) {
  const Vec2 way = examination.looks[index].reference.position - examination.position;
  for (Unlisted& other : unlisted_) {
    const float ahead = dot(way, other.offset);
    if (ahead * std::abs(ahead) <
            square(kSharedShadowCosine) * norm_squared(way) * norm_squared(other.offset) ||
        other.look == index)
      continue;
    if (!other.in_the_open) other.in_the_open = is_in_the_open(examination, other.look);
    if (*other.in_the_open) return true;
  }
  return false;
}

// These two lists are made without branches, since no processor could predict them from look to look.
void Survey::choose_looks(const Examination& examination, bool sampling) {
  const std::span<const Look> looks = examination.looks;
  unlisted_.resize(looks.size());
  chosen_.resize(looks.size());
  std::size_t unlisted = 0;
  std::size_t chosen = 0;
  const float most_m2 = square(std::min(reach_.range_m - kRangeMarginM, kJudgedRangeM) + 0.01F);
  for (std::uint32_t index = 0; index < looks.size(); ++index) {
    const Look& look = looks[index];
    const Vec2 offset = look.reference.position - examination.position;
    const bool in_range = norm_squared(offset) <= most_m2;
    const bool missed = look.listing == Listing::kNone;
    const bool sure = look.others.sure >= 2;
    unlisted_[unlisted] = {offset, index};
    unlisted += in_range & missed & sure;
    chosen_[chosen] = index;
    chosen += in_range & (missed | (sampling & sure));
  }
  unlisted_.resize(unlisted);
  chosen_.resize(chosen);
}

void Survey::run(const Examination& examination, const MakeModel& model, const Rates& rates, bool sampling,
                 Dossier& dossier) {
  cast_shadows(examination, dossier);
  // Each rule holds as far as views that test it are missed more often than open ones.
  const auto holds = [&](Rate rate) {
    return ramp(rates[rate] - rates[kMissOpen] / 2, kRuleHolds[0], kRuleHolds[1]);
  };
  optics_ = {holds(kMissOverLower) * holds(kMissBehindLower), holds(kMissBehindLower),
             holds(kMissBesideLong) > 0.3F, holds(kMissBehindPeople) > 0.1F};
  in_view_ = static_cast<std::uint32_t>(listed_.size());
  misses_.assign(examination.looks.size(), {});
  if (blinded_) return;
  // A flood of reports, or a stopped clock, makes no view stand for more of them.
  unkept_.views.clear();
  standing_.open(examination.standing != nullptr ? *examination.standing : unkept_,
                 std::max(examination.elapsed_s, kReportS));
  choose_looks(examination, sampling);
  for (const std::size_t index : chosen_) {
    Look& look = examination.looks[index];
    const bool missed = look.listing == Listing::kNone;
    const bool sampled = sampling && look.others.sure >= 2 && look.listing != Listing::kOwnBody;
    if (!missed && !sampled) continue;
    // No make is bound to list clutter. But what has no size either may be a car, if this vehicle has dropped
    // it.
    const auto known = family_of(look.reference);
    if (!known && (look.reference.size.length > 0 || !is_witnessed(look.others) || !missed)) continue;
    const Family family = known.value_or(Family::kPedestrian);
    if (!sampled && dossier.forgotten_s == 0 && !matters(look, family, dossier.pairs)) continue;
    const StandingView* standing = standing_view(look);
    if (standing != nullptr && (standing->hidden || !sampled)) {
      vote(look, index, *standing);
      continue;
    }
    sight::View view;
    if (!view_of(examination, index, family, view)) continue;
    const auto [rate, pure] = kind_of(view, family);
    view[sight::kMissedLikeThis] = rates[rate];
    view[sight::kMissedInOpen] = rates[is_small(family) ? kMissOpenSmall : kMissOpen];
    view[sight::kMissedInPart] = rates[kMissInPart];
    view[sight::kMissedOverLower] = rates[kMissOverLower];
    view[sight::kMissedBehindLower] = rates[kMissBehindLower];
    view[sight::kMissedBesideLong] = rates[kMissBesideLong];
    view[sight::kMissedBehindPeople] = rates[kMissBehindPeople];
    const bool counts = missed && (rate < kMissOverLower || !may_be_flicker(look, dossier.pairs));
    if (sampled && pure) dossier.tallies[rate].add(counts ? 1 : 0, 1, kRateTraits[rate].memory);
    if (sampled && observer_ != nullptr) observer_->sample(examination, look, view);
    if (!missed) continue;
    const float nats = std::min(sight::odds_of_seeing_nats(model.forest, view), kMostNats);
    if (nats < kLeastVoteNats) {
      let_stand(look, family, {});
      continue;
    }
    const bool shared = nats >= kCoveredNats && shares_a_shadow(examination, index);
    const bool whole = view[sight::kExpectedWider] >= 0.95F && view[sight::kInsideListM] >= 0;
    const bool open = view[sight::kFlatWide] >= 0.95F;
    const float flicker =
        rate < kMissOverLower ? rates[rate] : rates[kMissOpen] + (open ? 0 : 4 * rates[rate]);
    const StandingView seen{.vote_nats = !known   ? 0
                                         : shared ? nats / 2
                                                  : nats,
                            .miss = {evidence_nats(view, nats), shared, whole ? flicker : 1, open}};
    let_stand(look, family, seen);
    vote(look, index, seen);
  }
}

}  // namespace harborline::trust
