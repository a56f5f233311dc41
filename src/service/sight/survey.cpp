#include "sight/survey.h"

#include <numeric>

#include "base/contains.h"
#include "base/ramp.h"
#include "sight/ballot.h"
#include "sight/close_view.h"
#include "sight/ground.h"
#include "sight/likeness.h"
#include "sight/occluders.h"
#include "sight/pose.h"
#include "sight/watches.h"

namespace harborline::sight {
namespace {

// From this far inside a list, its end explains no miss.
constexpr float kListEdgeM = 2;
// Nor does it if the vehicle has lately seen so many times as far.
constexpr float kShrunkTimes = 1.5F;
// An object may show on both sides of a blind sector that is no wider.
constexpr float kWidestSpannedDeg = 60;

// The vote against clutter that only one vehicle lists. It takes away its shadow, and refutes nothing.
constexpr float kClutterNats = 0.1F;

// How long a view stands: one of an object that is hidden, and one of an object that shows. A truck's stands
// half as long. Longer casts fewer rays, and is later to notice that a view has opened or closed.
constexpr float kHiddenStandsS = 0.45F;
constexpr float kShownStandsS = 0.25F;

// The kind of view whose live rate of misses says most about this one, and whether it is a pure example of
// it.
std::pair<Rate, bool> kind_of(const View& view, Family family) {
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

void add_rates(const Rates& rates, Rate like_this, Family family, View& view) {
  view[kMissedLikeThis] = rates[like_this];
  view[kMissedInOpen] = rates[is_small(family) ? kMissOpenSmall : kMissOpen];
  view[kMissedInPart] = rates[kMissInPart];
  view[kMissedOverLower] = rates[kMissOverLower];
  view[kMissedBehindLower] = rates[kMissBehindLower];
  view[kMissedBesideLong] = rates[kMissBesideLong];
  view[kMissedBehindPeople] = rates[kMissBehindPeople];
}

// Each rule holds as far as views that test it are missed more often than open ones.
Optics optics_of(const Rates& rates) {
  const auto holds = [&](Rate rate) {
    return ramp(rates[rate] - rates[kMissOpen] / 2, kRuleHolds[0], kRuleHolds[1]);
  };
  return {holds(kMissOverLower) * holds(kMissBehindLower), holds(kMissBehindLower),
          holds(kMissBesideLong) > 0.3F, holds(kMissBehindPeople) > 0.1F};
}

// That shows past everything that might hide it, and short of the end of the list.
float plain_share(const View& view) {
  if (view[kInsideListM] < 0) return 0;
  return std::min({view[kExpectedWider], view[kMiddleWider], view[kPeople], view[kUnconfirmed]});
}

// Whether nothing of any height comes within the narrower margin of the lines of sight.
bool is_clear(const View& view) {
  return view[kInsideListM] >= 0 && std::min({view[kFlatWide], view[kExpected], view[kWallsWider],
                                              view[kPeople], view[kUnconfirmed]}) >= kPlainShare[0];
}

Miss miss_of(const View& view, float plainly, float tallest_m, float nats) {
  const auto percent = [](float share) { return static_cast<std::uint8_t>(100 * share); };
  return {nats,
          tallest_m,
          {percent(view[kExpected]), percent(view[kExpectedWider]), percent(view[kExpectedCentre]),
           percent(view[kPeopleCentre]), percent(view[kMiddleWider]), percent(view[kRound]), percent(plainly),
           percent(view[kMiddle]), percent(view[kTallWider]), percent(view[kIfTaller])}};
}

bool has_dropped(const Look& look, std::span<const Watch> watches, float within_s) {
  const auto has_vanished = [&](const Watch& watch) { return watch.vanished && watch.length_s < within_s; };
  return look.before != Before::kUnlisted || has_missed(look, 2 * kPairGateM, watches, has_vanished);
}

// Whether the miss of a truck could begin a run, or lengthen one.
bool may_count(const Look& look, float nats, std::span<const Watch> watches) {
  const auto goes_on = [](const Watch& watch) { return watch.is_large && watch.length_s > 0; };
  return look.others.sure >= 2 && (look.before != Before::kUnlisted || nats >= kUnlistedTruckNats ||
                                   has_missed(look, kFarthestMoveM, watches, goes_on));
}

// Whether the miss is about to accuse the vehicle, or is one of so few that each decides a refusal.
bool is_decisive(const Look& look, const StandingView& view, std::span<const Watch> watches) {
  if (look.others.seen == 1)
    return (view.vote_nats > kSharedNats) & (look.tracked_s >= kFlickerS) & (look.others.missed > 0) &
           (look.covering < 3);
  const auto has_lasted = [](const Watch& watch) { return watch.length_s >= kFlickerS; };
  return view.miss.nats > 0 && has_missed(look, kPairGateM, watches, has_lasted);
}

// Whether the box comes near enough to the lines of sight for any rule to count it.
bool may_hide(const Box& box, const Figure& object, Vec2 sensor) {
  const Vec2 way = object.position - sensor;
  const Vec2 nearest = way * std::clamp(dot(box.centre, way) / norm_squared(way), 0.0F, 1.0F);
  const float radii_m = (box.size.length + size_or_typical(object.size, object.kind).length) / 2;
  return norm(box.centre - nearest) < radii_m + box.slack_m + kRangeMarginM;
}

// Many makes list only road users, and what stands and has no class may be none.
bool may_be_clutter(const Figure& object) {
  return object.kind == ObjectClass::kUnknown && norm_squared(object.velocity) < square(kCreepMps);
}

// However long a barrier or a rail is, no vehicle is so narrow. A box with no width has a metre.
bool is_street_furniture(const Figure& object) {
  constexpr float kWidestM = 0.9F;
  return may_be_clutter(object) && object.size.width > 0 && object.size.width < kWidestM;
}

std::optional<Family> known_family(const Look& look) {
  return is_street_furniture(look.reference) ? std::nullopt : family_of(look.reference);
}

// No make is bound to list clutter. But what has no size either may be a car that this vehicle has dropped,
// and what only one lists may be its excuse for a miss.
std::optional<Family> family_to_look_for(const Look& look) {
  if (const auto known = known_family(look)) return known;
  const bool lone = look.others.seen < 2;
  const bool sized = look.reference.size.length > 0;
  if (look.listing != Listing::kNone || !(lone || (!sized && is_witnessed(look.others)))) return std::nullopt;
  return lone && !sized ? Family::kCar : Family::kPedestrian;
}

bool is_its_own_word(const Look& look) { return lists_alone(look) && look.since_seconded_s > kSecondedS; }

// Nothing unless the sender has declared its ground, and answers for the object by that.
std::optional<Depth> depth_on_ground(const Examination& examination, const Figure& object) {
  const Ground& ground = examination.report.ground;
  const Vec2 offset = object.position - examination.position;
  if (!ground.is_given() || (is_small(object) && is_in_a_crowd(ground, offset))) return std::nullopt;
  const Depth depth =
      depth_in(ground, examination.report.heading() ? examination.ahead : direction_of(0), offset);
  return depth.along_m > kRangeMarginM && depth.across_deg > kFieldMarginDeg ? std::optional(depth)
                                                                             : std::nullopt;
}

// A sector passes over the gaps beside its sender, which only the ground shows. So there it counts for no
// more than an enrolled range.
bool is_told_by_ground_alone(const Examination& examination, float range_m) {
  return range_m < Ground::beside_m(examination.report.size.length) + kRangeMarginM &&
         range_m >= examination.sender.profile.min_range_m;
}

// A vote on what many see changes nothing, so such a view is worked out only where it may be evidence.
bool matters(const Look& missed, bool watched) {
  const bool lingers = (missed.age_s < kVotedOnForS) | missed.awaited | (missed.reporters > 0);
  const bool open = !is_settled(missed) | (missed.before != Before::kUnlisted) |
                    (family_of(missed.reference) == Family::kLarge) | watched;
  return ((missed.others.seen == 0) & lingers) | ((missed.others.seen > 0) & open);
}

}  // namespace

void Survey::cast_shadows(const Examination& examination, const Others& others, const Viewer& viewer) {
  listed_.clear();
  for (const Look& look : examination.looks.claimed()) {
    if (!lists(look)) continue;
    listed_.push_back({look.claim.position - examination.position,
                       size_or_typical(look.reference.size, look.reference.kind).length / 2,
                       look.others.seen > 0, norm_squared(look.reference.velocity) < square(kCreepMps),
                       family_of(look.reference) == Family::kLarge});
  }
  // A sector that was cut from declared ground lies about the declared heading, even if that is wrong.
  const bool is_declared = examination.report.ground.is_given() && examination.report.heading() &&
                           examination.sender.profile.min_fov_deg == 0;
  const std::optional<Vec2> ahead = is_declared ? examination.ahead : heading_of(examination);
  const float step_s = std::min(examination.elapsed_s, kLongestStepS);
  const float height_m = sensor_height_m(examination);
  sight_.reach =
      reach_of(examination.report, examination.sender.profile, ahead, listed_, step_s, sight_.precedent);
  blind_ = examination.sender.station == Station::kRoadside
               ? blind_circle_of(height_m, listed_, step_s, sight_.precedent)
               : BlindCircle{};
  mounting_ = Mounting(examination, step_s, sight_.precedent);
  decks_ = Decks(city_.levels(), examination, others);

  shadows_.stand(height_m);
  const Look* body = witnessed_body(examination);
  sight_.sensor_m = height_m;
  sight_.body_m = body != nullptr ? size_or_typical(body->reference.size, body->reference.kind).height
                                  : typical_size(ObjectClass::kCar).height;
  // A person beside a vehicle is hard to refute, and would be a free excuse for a truck.
  const bool people_hide = optics_.people_hide && viewer.learnt[kMissBehindPeople] > 0;
  const float van_m = van_height_m(viewer.learnt);
  holders_.clear();
  disproved_.clear();
  twins_.resize(examination.looks.size());
  std::iota(twins_.begin(), twins_.end(), 0);
  add_plain_boxes(examination, shadows_, chosen_);
  for (const std::uint32_t index : decks_.are_near() ? twins_ : chosen_) {
    const Look& look = examination.looks[index];
    auto [box, holds_sensor, if_real] = likeliest_box(examination, look);
    if (holds_sensor) holders_.push_back(index);
    std::optional<Box> largest;
    if ((decks_.are_near() && decks_.is_elsewhere(look.likeliest())) || is_impossible(look, body) ||
        is_new_clutter(look)) {
      box.matter = if_real = Matter::kNone;
    } else if (people_hide || !is_its_own_word(look)) {
      largest = largest_box(examination, look, van_m);
    } else if (box.matter == Matter::kPerson) {
      box.matter = Matter::kLonePerson;
    }
    const std::optional<Box> surest = surest_box(look, box);
    shadows_.set(index, surest.value_or(box));
    if (largest || surest) twins_[index] = shadows_.add(largest.value_or(box));
    if (if_real != Matter::kNone)
      disproved_.emplace_back(index, surest.value_or(box)).second.matter = if_real;
  }
  add_scenery(examination, shadows_);
  memory_->walls.add_to(shadows_, city_, examination, decks_.own());
  shadows_.project();
}

Survey::Showing Survey::view_at(const Examination& examination, std::size_t index, Vec2 shift,
                                std::array<std::size_t, 2> boxes, Family family, View& view) {
  Figure figure = examination.looks[index].reference;
  figure.position += shift;
  const Vec2 offset = figure.position - examination.position - shadows_.sensor();
  const float range_m = norm(offset);
  const float least_m = std::max(family == Family::kLarge ? blind_.large_m : blind_.other_m, 1.0F);
  if (range_m < least_m || mounting_.may_overlook(figure)) return Showing::kOutOfReach;
  // A box that holds the sensor, and doesn't blind it, is the vehicle itself or is underneath it.
  if (std::ranges::find(holders_, index) != holders_.end()) return Showing::kOutOfReach;
  float inside_deg = sight_.reach.inside_deg(offset);
  const float blind_deg = 360 - 2 * sight_.reach.half_fov_deg;
  float inside_m = sight_.reach.range_m - range_m;
  if (const auto depth = depth_on_ground(examination, figure)) {
    inside_deg = std::max(inside_m > kRangeMarginM ? inside_deg : 0, depth->across_deg);
    inside_m = depth->along_m;
  } else if ((examination.report.ground.is_given() &&
              (inside_m < kRangeMarginM || is_told_by_ground_alone(examination, range_m))) ||
             (inside_deg > kFieldMarginDeg ? !sight_.reach.is_shown(offset, listed_)
                                           : blind_deg > kWidestSpannedDeg) ||
             (blind_deg > kWidestSpannedDeg &&
              sight_.reach.inside_deg(figure.position - examination.position - mounting_.front()) < 0)) {
    return Showing::kOutOfReach;
  }
  Exposure& exposure = exposure_;
  if (!shadows_.expose(boxes.front(), optics_, exposure, boxes.back())) return Showing::kHidden;
  // An object can't hide in a blind sector that is narrower than it is.
  // Nor in one where the vehicle sees things on both sides of it.
  if (range_m < sight_.reach.claimed_m && blind_deg > 0 && blind_deg <= kWidestSpannedDeg &&
      !examination.report.ground.is_given()) {
    inside_deg = std::max(
        {inside_deg, (exposure.span_deg - blind_deg) / 2, blind_deg - sight_.reach.gap_deg(offset, listed_)});
  }
  if (inside_deg <= kFieldMarginDeg) return Showing::kOutOfReach;
  if (!decks_.shares_a_level(examination, examination.looks[index])) return Showing::kOutOfReach;
  std::ranges::copy(exposure.shares, view.begin());
  view[kExpected] = exposure.expected;
  view[kExpectedWider] = exposure.expected_wider;
  view[kExpectedCentre] = exposure.expected_centre;
  view[kPeopleCentre] = exposure.people_centre;
  view[kSpanDeg] = exposure.span_deg;
  view[kRangeM] = range_m;
  view[kInsideRangeM] = std::min(inside_m, 10.0F);
  // Where several are disputed, only its own sightings show how far it sees.
  const Ballot& others = examination.looks[index].others;
  const bool uncut = uncut_ && (others.seen < 2 || is_witnessed(others));
  view[kInsideListM] = std::clamp(sight_.reach.listed_m - range_m, uncut ? kListEdgeM : -10.0F, 10.0F);
  view[kInsideFieldDeg] = std::min(inside_deg, 45.0F);
  // A list may have been cut short only if it ends before the object.
  view[kListLength] =
      view[kInsideListM] < kListEdgeM ? std::min(static_cast<float>(listed_.size()), 40.0F) : 0;
  view[kFamily] = raw(family);
  view[kMeasured] = figure.size.length > 0 ? 1 : 0;
  return Showing::kShown;
}

float Survey::nats_of(const Examination& examination, std::size_t index, const Viewer& viewer) {
  const Family family = family_of(examination.looks[index].reference).value_or(Family::kPedestrian);
  View view;
  if (view_of(examination, index, family, view) != Showing::kShown) return 0;
  add_rates(viewer.rates, kind_of(view, family).first, family, view);
  const bool plain = plain_share(view) >= kPlainShare[1] || (viewer.exact && is_clear(view));
  return odds_of(examination.looks[index], view, sight_.record_holds && plain, viewer);
}

float Survey::odds_of(const Look& look, const View& view, bool by_record, const Viewer& viewer) const {
  const float nats = std::min(odds_nats(viewer.forest, view), kMostNats);
  return by_record && horizon_.sees_as_far(look) ? std::max(nats, kRecordNats) : nats;
}

CloseView Survey::close_view(const Examination& examination, const Look& truck, const View& view) const {
  return close_view_of(examination, truck, view,
                       examination.report.size.height > 0 ? sight_.sensor_m - kMastM : sight_.body_m,
                       [&](std::size_t look) { return shadows_.matter_of(look); });
}

// A miss that may be evidence is worked out for every report.
void Survey::let_stand(const Look& look, Family family, StandingView view) {
  const bool evidence = look.others.sure >= 2 && view.miss.nats >= kCoveredNats;
  view.object = look.object;
  view.left_s =
      evidence ? 0 : (view.hidden ? kHiddenStandsS : kShownStandsS) * (family == Family::kLarge ? 0.5F : 1);
  memory_->views.put(view);
}

void Survey::vote(std::size_t index, const StandingView& view) {
  miss_on(index) = view.miss;
  sight_.glances[index].direct_nats = view.vote_nats;
  vote_on(index) = {.nats = view.vote_nats,
                    .covered = view.vote_nats >= kCoveredNats,
                    .inconclusive = view.inconclusive,
                    .plain = view.miss.shown(Shown::kPlainly) >= kPlainShare[1]};
  sight_.in_view += view.vote_nats > 0 ? 1 : 0;
}

float Survey::judged_m(const Report& report) const {
  return std::min(std::max(sight_.reach.range_m, farthest_m(report.ground)) - kRangeMarginM, kJudgedRangeM);
}

bool Survey::lacks_little_beyond_its_list(const Examination& examination) const {
  const float most_m = judged_m(examination.report);
  int room = std::min(sight_.reach.room, static_cast<int>(listed_.size()) / 2);
  if (room <= 0 || !examination.looks.scenery.empty()) return false;
  Exposure exposure;
  for (std::size_t index = 0; index < examination.looks.size() && room >= 0; ++index) {
    const Look& look = examination.looks[index];
    const float range_m = norm(look.reference.position - examination.position);
    room -= look.listing == Listing::kNone && look.others.sure >= 2 && range_m > sight_.reach.listed_m &&
            range_m <= most_m && shadows_.expose(index, optics_, exposure, twins_[index]) &&
            std::min(exposure.expected, exposure.shares[kPeople]) >= kPlainShare[0];
  }
  return room >= 0;
}

void Survey::choose_looks(const Examination& examination, const Viewer& viewer) {
  const bool sampling = viewer.sampled;
  const float most_m = judged_m(examination.report);
  int beyond_the_list = 0;
  const LookList& looks = examination.looks;
  watched_.assign(looks.size(), 0);
  for (const Watch& watch : viewer.watches) {
    for (const Look& look : looks.near(watch.position, kFarthestMoveM)) watched_[looks.index_of(look)] = 1;
  }
  // With few branches, since no processor could predict them from look to look.
  chosen_.resize(looks.size());
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < looks.size(); ++index) {
    const Look& look = looks[index];
    const bool missed = (look.listing == Listing::kNone) | look.may_be_lost;
    if (!missed && !sampling) continue;
    const float range_m = norm(look.reference.position - examination.position);
    const bool in_range = (range_m <= most_m) & (look.listing != Listing::kOwnBody);
    const bool sure = look.others.sure >= 2;
    beyond_the_list += in_range & missed & sure & (range_m > sight_.reach.listed_m);
    chosen_[count] = index;
    count += in_range & ((sampling & sure & !look.remote) | (missed & matters(look, watched_[index] != 0)));
  }
  chosen_.resize(count);
  const int listed = static_cast<int>(listed_.size());
  const int most_beyond = std::min(sight_.reach.room, listed / 2);
  for (const auto& [position, prop] : looks.scenery) {
    if (beyond_the_list > most_beyond) break;
    const float range_m = norm(position - examination.position);
    beyond_the_list +=
        (range_m <= most_m) & (prop->look.others.sure >= 2) & (range_m > sight_.reach.listed_m);
  }
  // A sensor that lacks much of what lies beyond its list may never have seen so far.
  const bool uncut = sight_.reach.room > 0 && beyond_the_list <= most_beyond;
  const bool shrunk =
      sight_.reach.room >= listed && sight_.precedent.confirmed_m > kShrunkTimes * sight_.reach.listed_m;
  uncut_ = uncut || shrunk;
}

// The weaker the word that a box lies over its sensor, the blinder it must be for that to be believed. It
// then has no say, so the excuse gains a liar nothing.
void Survey::weigh_cover(const Examination& examination) {
  const Cover cover = cover_of(examination, holders_);
  const auto shared = static_cast<float>(std::ranges::count(listed_, true, &Listed::confirmed));
  const auto lacked = static_cast<float>(std::ranges::count_if(chosen_, [&](std::size_t index) {
    return miss_on(index).nats > 0 && is_witnessed(examination.looks[index].others);
  }));
  const Cover needed = shared < 2                                  ? Cover::kOwnWord
                       : lacked >= kGrossShare * (lacked + shared) ? Cover::kAnothersWord
                                                                   : Cover::kWitnessed;
  sight_.blinded = lacked > 0 && cover >= needed;
  sight_.entangled = cover >= (shared < kGrossLooks ? Cover::kOwnWord : needed);
}

bool Survey::may_be_elsewhere(const Examination& examination, const Others& others, std::size_t index,
                              Family family) {
  const Look& sender = examination.looks[index];
  const float sigma_m = others.owned_sigma_m(sender).value_or(0);
  if (sigma_m == 0) return false;
  // With the error of a sighting of it.
  const float within_m = kOwnedSigmas * std::hypot(sigma_m, Detection{}.sigma_m);
  // A person's phone may be on the spot of another's owner.
  const auto may_be_it = [&](const Look& look) {
    return lists(look) && norm(look.claim.position - sender.reference.position) < within_m &&
           is_small(look.claim) == is_small(family) && (is_small(family) || !others.owned_sigma_m(look));
  };
  if (std::ranges::any_of(examination.looks.claimed(), may_be_it)) return true;

  // A sunflower's seeds cover a disc evenly. Fewer overlook narrower shadows.
  std::array<Vec2, 32> shifts;
  const Box box = shadows_.box(index);
  const std::size_t first = shadows_.add({});
  for (float seed = 0; Vec2 & shift : shifts) {
    seed += 1;
    shift = direction_of(std::fmod(360 * seed * std::numbers::phi_v<float>, 360.0F)) *
            (within_m * std::sqrt(seed / shifts.size()));
    shadows_.set(shadows_.add({}), {box.centre + shift, box.axis, box.size});
  }
  std::size_t number = first;
  const bool is_hidden = std::ranges::any_of(shifts, [&](Vec2 shift) {
    View view;
    return view_at(examination, index, shift, {++number, index}, family, view) != Showing::kShown ||
           2 * view[kExpected] < 1;
  });
  shadows_.drop_from(first);
  return is_hidden;
}

void Survey::look_for(const Examination& examination, const Others& others, std::size_t index,
                      const Viewer& viewer) {
  const Look& look = examination.looks[index];
  const bool missed = (look.listing == Listing::kNone) | look.may_be_lost;
  const bool sampled = viewer.sampled && look.others.sure >= 2 && !look.remote;
  // A box on the sensor that excuses nothing may still be in the way, so this vehicle refutes nothing.
  if (missed && !holders_.empty() && !is_witnessed(look.others)) return;
  const std::optional<Family> family = family_to_look_for(look);
  if (!family) return;
  if (missed && is_small(*family) && memory_->clutter.is_before(look, examination.position) &&
      could_have_gone_behind(examination, look, viewer.watches)) {
    miss_on(index).behind_clutter = true;
    return;
  }
  const StandingView* standing =
      missed && look.before == Before::kUnlisted ? memory_->views.find(look.object) : nullptr;
  if (standing != nullptr && (standing->hidden || !sampled)) {
    if (standing->open) horizon_.note_lack(look, examination.looks);
    vote(index, *standing);
    return;
  }
  View view;
  const Showing showing = missed && may_be_elsewhere(examination, others, index, *family)
                              ? Showing::kHidden
                              : view_of(examination, index, *family, view);
  if (showing == Showing::kHidden) let_stand(look, *family, {.hidden = true});
  if (showing != Showing::kShown) return;
  const std::pair<Rate, bool> kind = kind_of(view, *family);
  add_rates(viewer.rates, kind.first, *family, view);
  if (sampled) take_sample(examination, look, *family, view, kind, viewer);
  if (missed) fresh_.push_back({index, *family, weigh_miss(examination, index, *family, view, viewer)});
}

inline void Survey::take_sample(const Examination& examination, const Look& look, Family family,
                                const View& view, std::pair<Rate, bool> kind, const Viewer& viewer) {
  const auto [rate, pure] = kind;
  const bool counts = look.listing == Listing::kNone &&
                      (rate < kMissOverLower || !has_dropped(look, viewer.watches, kFlickerS));
  // What two liars invent must not teach that honest sensors miss such things.
  const bool undecided = look.yet_to_speak > 0 && look.others.seen <= look.others.missed + look.yet_to_speak;
  if (pure && !look.may_stand && !undecided && !is_outnumbered(look.others))
    sight_.samples.push_back({&look, rate, counts});
  if (viewer.keeps_views)
    sight_.views.push_back(
        {&look, view,
         family == Family::kLarge ? std::optional(close_view(examination, look, view)) : std::nullopt});
}

// It has a vote if the miss is surprising enough.
[[gnu::always_inline]] inline StandingView Survey::weigh_miss(const Examination& examination,
                                                              std::size_t index, Family family, View& view,
                                                              const Viewer& viewer) {
  const Look& look = examination.looks[index];
  const bool lone = look.others.seen < 2;
  // Its record says nothing of a real object that it has never listed.
  const bool by_record = sight_.record_holds && (lone || has_dropped(look, viewer.watches, INFINITY));
  if (by_record && view[kInsideListM] < 0 && lacks_little_beyond_its_list(examination)) {
    view[kInsideListM] = kListEdgeM;
    view[kListLength] = 0;
  }
  // An exact sensor needs no wider margins, which allow for errors of place, and for either of two long boxes
  // hiding the other.
  const float plainly =
      by_record && viewer.exact && family != Family::kLarge && is_clear(view) ? 1 : plain_share(view);
  const float nats = odds_of(look, view, by_record && plainly >= kPlainShare[1], viewer);
  const bool open = std::min(view[kExpected], view[kUnconfirmed]) >= 0.9F;
  if (open) horizon_.note_lack(look, examination.looks);
  // What it answers for may rest on a closer look. Its vote against others never does.
  const bool closer = family == Family::kLarge && !viewer.truck_forest.empty() &&
                      nats + kMostCloserNats >= kLeastVoteNats && may_count(look, nats, viewer.watches);
  const float own_nats = closer
                             ? std::min({odds_nats(viewer.truck_forest, close_view(examination, look, view)),
                                         nats + kMostCloserNats, kMostNats})
                             : nats;
  if (std::max(nats, own_nats) < kLeastVoteNats) return {.open = open};
  const Miss miss = miss_of(view, plainly, exposure_.tallest_m, own_nats < kLeastVoteNats ? 0 : own_nats);
  const float unknown_nats = lone && nats >= kCoveredNats ? kClutterNats : 0;
  // A make's own trees learn from what two others see, so they are too sure of what only one can.
  const float vote_nats =
      lone && viewer.common_forest != nullptr ? std::min(nats, odds_nats(*viewer.common_forest, view)) : nats;
  return {.open = open,
          .inconclusive = may_be_clutter(look.reference),
          .vote_nats = known_family(look) && vote_nats >= kLeastVoteNats ? vote_nats : unknown_nats,
          .miss = miss};
}

bool Survey::lists_what_is_hidden(const Examination& examination) {
  const auto shows = [&](std::size_t index) {
    return shadows_.expose(index, optics_, exposure_, twins_[index]);
  };
  std::vector<std::size_t> hidden;
  for (const Look& look : examination.looks.claimed()) {
    if (const std::size_t index = examination.looks.index_of(look); is_confirmed(look) && !shows(index))
      hidden.push_back(index);
  }
  // A sensor may list what only peeps out, so it must be hidden from this share of the way too.
  constexpr float kShareOfTheWay = 0.75F;
  shadows_.move_sensor(shadows_.sensor() * kShareOfTheWay);
  std::erase_if(hidden, shows);
  shadows_.move_sensor({});
  return std::ranges::any_of(
      hidden, [&](std::size_t index) { return shows(index) && exposure_.shares[kTall] >= kPlainShare[0]; });
}

// From an end of a vehicle, other things are in the way. The odds allow for the chance of a sensor at an
// unusual one, which is enough until a miss is about to decide something.
void Survey::look_from(const Mounting::End& end, const Examination& examination, const Viewer& viewer) {
  lost_.clear();
  for (auto& [index, family, view] : end.place == Vec2{} ? std::span<FreshView>{} : fresh_) {
    if (end.is_usual ? std::max(view.miss.nats, view.vote_nats) == 0
                     : !is_decisive(examination.looks[index], view, viewer.watches))
      continue;
    shadows_.move_sensor(end.place);
    const float nats = nats_of(examination, index, viewer);
    // A driver may ignore what is refuted, so that takes a view with room to spare.
    view.inconclusive |= std::min(nats / kCoveredNats, 2 * exposure_.expected_wider) < 1;
    if (nats < kLeastVoteNats) {
      lost_.push_back(&view);
    } else if (end.is_usual && nats < kCoveredNats) {
      view.miss.nats = std::min(view.miss.nats, nats);
      view.vote_nats = std::min(view.vote_nats, nats);
    }
  }
  // What it lists may show that its sensor is not there.
  if (!end.is_usual && !lost_.empty() && lists_what_is_hidden(examination)) return;
  shadows_.move_sensor({});
  // Its vote is then no good view. It is evidence only beside another that is, wherever that sensor sits.
  for (auto& [index, family, view] : fresh_) {
    if (!contains(lost_, &view)) continue;
    const float most_nats =
        examination.looks[index].covering > 0 ? std::nextafter(kCoveredNats, 0.0F) : kSharedNats;
    view.miss.nats = 0;
    view.vote_nats = end.is_usual ? 0 : std::min(view.vote_nats, most_nats);
  }
}

void Survey::excuse_by_weather(const Examination& examination, const Viewer& viewer) {
  horizon_.close(examination, viewer, sight_);
  std::erase_if(sight_.samples, [&](const Sample& sample) {
    return sample.missed && horizon_.is_out_of_sight(*sample.look);
  });
  for (const std::size_t index : chosen_) {
    if (miss_on(index).nats > 0 && horizon_.excuses(examination.looks[index], examination.looks))
      miss_on(index) = {};
  }
}

const Sight& Survey::run(const Examination& examination, const Others& others, const Viewer& viewer,
                         const Visibility& visibility, Memory& memory) {
  memory_ = &memory;
  sight_.precedent = viewer.precedent;
  optics_ = optics_of(viewer.rates);
  cast_shadows(examination, others, viewer);
  sight_.in_view = static_cast<std::uint32_t>(listed_.size());
  sight_.glances.assign(examination.looks.size(), {});
  sight_.samples.clear();
  sight_.views.clear();
  horizon_.open(examination, others, visibility);
  sight_.hazy = horizon_.is_hazy();
  sight_.record_holds = viewer.spotless && horizon_.is_calm();
  // A flood of reports, or a stopped clock, makes no view stand for more of them.
  memory.views.age(std::max(examination.elapsed_s, kReportS));
  memory.clutter.prime(examination.looks.claimed());
  choose_looks(examination, viewer);
  fresh_.clear();
  for (const std::size_t index : chosen_) look_for(examination, others, index, viewer);
  for (const Mounting::End& end : mounting_.ends()) look_from(end, examination, viewer);
  for (const auto& [index, family, view] : fresh_) {
    vote(index, view);
    let_stand(examination.looks[index], family, view);
  }
  memory.clutter.note(examination.looks.claimed());
  weigh_cover(examination);
  if (sight_.blinded) {
    for (const std::size_t index : chosen_) sight_.glances[index] = {};
    sight_.samples.clear();
    return sight_;
  }
  excuse_by_weather(examination, viewer);
  // The rest is about its say against others alone, and is never held against it.
  doubt_votes_past_disproved_boxes(examination, viewer);
  vote_past_denied_boxes(examination, viewer);
  horizon_.weigh_votes(examination.looks, sight_.glances);
  return sight_;
}

void Survey::vote_past_denied_boxes(const Examination& examination, const Viewer& viewer) {
  if (!holders_.empty()) return;
  const LookList& looks = examination.looks;
  std::erase_if(chosen_, [&](std::size_t index) {
    const Look& look = looks[index];
    return look.listing != Listing::kNone || look.others.seen < 2 || !family_of(look.reference) ||
           has_dropped(look, viewer.watches, kFlickerS);
  });
  const auto is_contested_box = [&](std::size_t index) {
    return !is_small(looks[index].reference) && !is_settled(looks[index]);
  };
  if (std::ranges::none_of(chosen_, [&](std::size_t index) {
        return miss_on(index).nats >= kCoveredNats && is_contested_box(index);
      }))
    return;
  // It looks through an outnumbered box only once it denies that itself, so each such vote rests on a direct
  // view.
  const auto denies = [&](std::size_t index) {
    return vote_on(index).nats >= kCoveredNats && is_outnumbered(looks[index].others) &&
           shadows_.matter_of(index) != Matter::kNone;
  };
  for (auto box = std::ranges::find_if(chosen_, denies); box != chosen_.end();
       box = std::ranges::find_if(chosen_, denies)) {
    shadows_.remove_matter(*box);
    shadows_.remove_matter(twins_[*box]);
    for (const std::size_t index : chosen_) {
      Vote& vote = vote_on(index);
      const float nats = vote.nats < kCoveredNats ? nats_of(examination, index, viewer) : 0;
      if (nats < kCoveredNats) continue;
      vote.nats = std::min(nats, kMostNats);
      vote.covered = true;
      // To lack both may only show that it is blind on that side.
      horizon_.note_lack(looks[index], looks);
    }
  }
  // All go at once, since boxes of unknown size or heading may each hide the other.
  for (const std::size_t index : chosen_) {
    vote_on(index).contested = is_contested_box(index);
    if (!vote_on(index).contested) continue;
    shadows_.remove_matter(index);
    shadows_.remove_matter(twins_[index]);
  }
  for (const std::size_t index : chosen_) {
    Vote& vote = vote_on(index);
    if (vote.nats > 0) continue;
    const float nats = nats_of(examination, index, viewer);
    if (nats >= kLeastVoteNats) vote.nats = std::min(nats, kSharedNats);
  }
}

void Survey::doubt_votes_past_disproved_boxes(const Examination& examination, const Viewer& viewer) {
  const auto is_evidence = [&](std::size_t index) { return vote_on(index).nats > kSharedNats; };
  if (std::ranges::none_of(chosen_, is_evidence)) return;
  for (const auto& [index, box] : disproved_) shadows_.set(index, box);
  for (const std::size_t index : chosen_) {
    const auto is_in_the_way = [&](const auto& disproved) {
      return may_hide(disproved.second, examination.looks[index].reference, examination.position);
    };
    if (float& nats = vote_on(index).nats;
        is_evidence(index) && std::ranges::any_of(disproved_, is_in_the_way))
      nats = std::clamp(nats_of(examination, index, viewer), kSharedNats, nats);
  }
}

}  // namespace harborline::sight
