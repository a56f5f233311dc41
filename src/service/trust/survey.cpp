#include "trust/survey.h"

#include <numeric>

#include "base/ramp.h"
#include "sight/ground.h"
#include "trust/close_view.h"
#include "trust/likeness.h"
#include "trust/occluders.h"
#include "trust/pose.h"
#include "trust/scales.h"
#include "trust/standing_walls.h"

namespace harborline::trust {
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

void add_rates(const Rates& rates, Rate like_this, Family family, sight::View& view) {
  view[sight::kMissedLikeThis] = rates[like_this];
  view[sight::kMissedInOpen] = rates[is_small(family) ? kMissOpenSmall : kMissOpen];
  view[sight::kMissedInPart] = rates[kMissInPart];
  view[sight::kMissedOverLower] = rates[kMissOverLower];
  view[sight::kMissedBehindLower] = rates[kMissBehindLower];
  view[sight::kMissedBesideLong] = rates[kMissBesideLong];
  view[sight::kMissedBehindPeople] = rates[kMissBehindPeople];
}

// That shows past everything that might hide it, and short of the end of the list.
float plain_share(const sight::View& view) {
  using namespace sight;
  if (view[kInsideListM] < 0) return 0;
  return std::min({view[kExpectedWider], view[kMiddleWider], view[kPeople], view[kUnconfirmed]});
}

// Whether nothing of any height comes within the narrower margin of the lines of sight.
bool is_clear(const sight::View& view) {
  using namespace sight;
  return view[kInsideListM] >= 0 && std::min({view[kFlatWide], view[kExpected], view[kWallsWider],
                                              view[kPeople], view[kUnconfirmed]}) >= kPlainShare[0];
}

Miss miss_of(const sight::View& view, float plainly, float tallest_m, float nats) {
  using namespace sight;
  const auto percent = [](float share) { return static_cast<std::uint8_t>(100 * share); };
  return {nats,
          {percent(view[kExpected]), percent(view[kExpectedWider]), percent(view[kExpectedCentre]),
           percent(view[kPeopleCentre]), percent(view[kMiddleWider]), percent(view[kRound]), percent(plainly),
           percent(view[kMiddle]), percent(view[kTallWider]), percent(view[kIfTaller])},
          tallest_m};
}

bool has_dropped(const Look& look, std::span<const Pair> pairs, float within_s) {
  return look.before != Before::kUnlisted || std::ranges::any_of(pairs, [&](const Pair& pair) {
           return pair.lie == Lie::kHidden && pair.sudden && pair.length_s < within_s &&
                  norm_squared(pair.position - look.reference.position) < square(2 * kPairGateM);
         });
}

// Whether the miss of a truck could begin a run, or lengthen one.
bool may_count(const Look& look, float nats, std::span<const Pair> pairs) {
  return look.others.sure >= 2 &&
         (look.before != Before::kUnlisted || nats >= opening_nats(Family::kLarge, false) ||
          std::ranges::any_of(pairs, [&](const Pair& pair) {
            return pair.lie == Lie::kHidden && pair.family == Family::kLarge && pair.length_s > 0 &&
                   norm_squared(pair.position - look.reference.position) < square(kFarthestMoveM);
          }));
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

bool is_its_own_word(const Look& look) {
  return lists(look) && look.others.seen == 0 && look.since_seconded_s > kSecondedS;
}

// Nothing unless the sender has declared its ground, and answers for the object by that.
std::optional<sight::Depth> depth_on_ground(const Examination& examination, const Figure& object) {
  const Ground& ground = examination.report.ground;
  const Vec2 offset = object.position - examination.position;
  if (!ground.is_given() || (is_small(object) && sight::is_in_a_crowd(ground, offset))) return std::nullopt;
  const sight::Depth depth =
      sight::depth_in(ground, examination.report.heading() ? examination.ahead : direction_of(0), offset);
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
bool matters(const Look& missed, bool near_a_pair) {
  const bool lingers = (missed.age_s < kVotedOnForS) | missed.awaited | (missed.reporters > 0);
  const bool open = !is_settled(missed) | (missed.before != Before::kUnlisted) |
                    (family_of(missed.reference) == Family::kLarge) | near_a_pair;
  return ((missed.others.seen == 0) & lingers) | ((missed.others.seen > 0) & open);
}

}  // namespace

void Survey::cast_shadows(const Examination& examination, Dossier& dossier) {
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
  reach_ = sight::reach_of(examination.report, examination.sender.profile, ahead, listed_, step_s,
                           dossier.precedent);
  blind_ = examination.sender.station == Station::kRoadside
               ? sight::blind_circle_of(height_m, listed_, step_s, dossier.precedent)
               : sight::BlindCircle{};
  mounting_ = Mounting(examination, step_s, dossier.precedent);
  decks_ = Decks(city_.levels(), examination);

  shadows_.stand(height_m);
  const Look* body = own_body(examination);
  sensor_m_ = height_m;
  body_m_ = body != nullptr && body->others.seen >= 2
                ? size_or_typical(body->reference.size, body->reference.kind).height
                : typical_size(ObjectClass::kCar).height;
  // A person beside a vehicle is hard to refute, and would be a free excuse for a truck.
  const bool people_hide = optics_.people_hide && dossier.make_rates[kMissBehindPeople] > 0;
  const float van_m = van_height_m(dossier.make_rates);
  holders_.clear();
  disproved_.clear();
  twins_.resize(examination.looks.size());
  std::iota(twins_.begin(), twins_.end(), 0);
  add_plain_boxes(examination, shadows_, chosen_);
  for (const std::uint32_t index : decks_.are_near() ? twins_ : chosen_) {
    const Look& look = examination.looks[index];
    auto [box, holds_sensor, if_real] = likeliest_box(examination, look);
    if (holds_sensor) holders_.push_back(index);
    std::optional<sight::Box> largest;
    if ((decks_.are_near() && decks_.is_elsewhere(look.likeliest())) || is_impossible(look, body) ||
        is_new_clutter(look)) {
      box.matter = if_real = sight::Matter::kNone;
    } else if (people_hide || !is_its_own_word(look)) {
      largest = largest_box(examination, look, van_m);
    } else if (box.matter == sight::Matter::kPerson) {
      box.matter = sight::Matter::kLonePerson;
    }
    const std::optional<sight::Box> surest = surest_box(look, box);
    shadows_.set(index, surest.value_or(box));
    if (largest || surest) twins_[index] = shadows_.add(largest.value_or(box));
    if (if_real != sight::Matter::kNone)
      disproved_.emplace_back(index, surest.value_or(box)).second.matter = if_real;
  }
  add_scenery(examination, shadows_);
  StandingWalls unkept;
  StandingWalls& walls = examination.walls != nullptr ? *examination.walls : unkept;
  walls.add_to(shadows_, city_, examination, decks_.own());
  shadows_.project();
}

Survey::Sight Survey::view_of(const Examination& examination, std::size_t index, Family family,
                              sight::View& view) {
  using namespace sight;
  const Figure& figure = examination.looks[index].reference;
  const Vec2 offset = figure.position - examination.position;
  const float range_m = norm(offset);
  const float least_m = std::max(family == Family::kLarge ? blind_.large_m : blind_.other_m, 1.0F);
  if (range_m < least_m || mounting_.may_overlook(figure)) return Sight::kOutOfReach;
  // A box that holds the sensor, and doesn't blind it, is the vehicle itself or is underneath it.
  if (std::ranges::find(holders_, index) != holders_.end()) return Sight::kOutOfReach;
  float inside_deg = reach_.inside_deg(offset);
  const float blind_deg = 360 - 2 * reach_.half_fov_deg;
  float inside_m = reach_.range_m - range_m;
  if (const auto depth = depth_on_ground(examination, figure)) {
    inside_deg = std::max(inside_m > kRangeMarginM ? inside_deg : 0, depth->across_deg);
    inside_m = depth->along_m;
  } else if ((examination.report.ground.is_given() &&
              (inside_m < kRangeMarginM || is_told_by_ground_alone(examination, range_m))) ||
             (inside_deg > kFieldMarginDeg ? !reach_.is_shown(offset, listed_)
                                           : blind_deg > kWidestSpannedDeg) ||
             (blind_deg > kWidestSpannedDeg && reach_.inside_deg(offset - mounting_.front()) < 0)) {
    return Sight::kOutOfReach;
  }
  Exposure& exposure = exposure_;
  if (!shadows_.expose(index, optics_, exposure, twins_[index])) return Sight::kHidden;
  // An object can't hide in a blind sector that is narrower than it is.
  // Nor in one where the vehicle sees things on both sides of it.
  if (range_m < reach_.claimed_m && blind_deg > 0 && blind_deg <= kWidestSpannedDeg &&
      !examination.report.ground.is_given()) {
    inside_deg = std::max(
        {inside_deg, (exposure.span_deg - blind_deg) / 2, blind_deg - reach_.gap_deg(offset, listed_)});
  }
  if (inside_deg <= kFieldMarginDeg) return Sight::kOutOfReach;
  if (!decks_.shares_a_level(examination, examination.looks[index])) return Sight::kOutOfReach;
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
  view[kInsideListM] = std::clamp(reach_.listed_m - range_m, uncut ? kListEdgeM : -10.0F, 10.0F);
  view[kInsideFieldDeg] = std::min(inside_deg, 45.0F);
  // A list may have been cut short only if it ends before the object.
  view[kListLength] =
      view[kInsideListM] < kListEdgeM ? std::min(static_cast<float>(listed_.size()), 40.0F) : 0;
  view[kFamily] = raw(family);
  view[kMeasured] = figure.size.length > 0 ? 1 : 0;
  return Sight::kShown;
}

float Survey::nats_of(const Examination& examination, std::size_t index, const MakeModel& model,
                      const Rates& rates) {
  const Family family = family_of(examination.looks[index].reference).value_or(Family::kPedestrian);
  sight::View view;
  if (view_of(examination, index, family, view) != Sight::kShown) return 0;
  add_rates(rates, kind_of(view, family).first, family, view);
  const bool plain = plain_share(view) >= kPlainShare[1] || (exact_ && is_clear(view));
  return odds_of(examination.looks[index], view, record_holds_ && plain, model);
}

float Survey::odds_of(const Look& look, const sight::View& view, bool by_record,
                      const MakeModel& model) const {
  const float nats = std::min(sight::odds_nats(model.forest, view), kMostNats);
  return by_record && visibility_.sees_as_far(look) ? std::max(nats, kRecordNats) : nats;
}

bool Survey::is_clear_from_both_ends(std::size_t index, const sight::View& view) {
  if (!is_clear(view)) return false;
  move_sensor(mounting_.front());
  sight::Exposure front;
  const bool clear = shadows_.expose(index, optics_, front, twins_[index]) &&
                     std::min(front.shares[sight::kFlat], front.shares[sight::kPeople]) >= kPlainShare[1];
  move_sensor(mounting_.front() * -1);
  return clear;
}

void Survey::move_sensor(Vec2 by) {
  shadows_.move_sensor(by);
  shadows_.project();
}

sight::CloseView Survey::close_view(const Examination& examination, const Look& truck,
                                    const sight::View& view) const {
  return close_view_of(examination, truck, view,
                       examination.report.size.height > 0 ? sensor_m_ - kMastM : body_m_,
                       [&](std::size_t look) { return shadows_.matter_of(look); });
}

// A miss that may be evidence is worked out for every report.
void Survey::let_stand(const Look& look, Family family, StandingView view) {
  const bool evidence = look.others.sure >= 2 && view.miss.nats >= kCoveredNats;
  view.object = look.object;
  view.left_s =
      evidence ? 0 : (view.hidden ? kHiddenStandsS : kShownStandsS) * (family == Family::kLarge ? 0.5F : 1);
  standing_->put(view);
}

void Survey::vote(Look& look, std::size_t index, const StandingView& view) {
  misses_[index] = view.miss;
  look.miss_nats = view.vote_nats;
  look.covered = view.vote_nats >= kCoveredNats;
  look.inconclusive = may_be_clutter(look.reference);
  look.plain = view.miss.shown(kShownPlainly) >= kPlainShare[1];
  in_view_ += view.vote_nats > 0 ? 1 : 0;
}

float Survey::judged_m(const Report& report) const {
  return std::min(std::max(reach_.range_m, sight::farthest_m(report.ground)) - kRangeMarginM, kJudgedRangeM);
}

bool Survey::lacks_little_beyond_its_list(const Examination& examination) const {
  const float most_m = judged_m(examination.report);
  int room = std::min(reach_.room, static_cast<int>(listed_.size()) / 2);
  if (room <= 0 || !examination.looks.scenery.empty()) return false;
  sight::Exposure exposure;
  for (std::size_t index = 0; index < examination.looks.size() && room >= 0; ++index) {
    const Look& look = examination.looks[index];
    const float range_m = norm(look.reference.position - examination.position);
    room -= look.listing == Listing::kNone && look.others.sure >= 2 && range_m > reach_.listed_m &&
            range_m <= most_m && shadows_.expose(index, optics_, exposure, twins_[index]) &&
            std::min(exposure.expected, exposure.shares[sight::kPeople]) >= kPlainShare[0];
  }
  return room >= 0;
}

void Survey::choose_looks(const Examination& examination, bool sampling, const Dossier& dossier) {
  const float most_m = judged_m(examination.report);
  int beyond_the_list = 0;
  const LookList& looks = examination.looks;
  near_a_pair_.assign(looks.size(), 0);
  for (const Pair& pair : dossier.pairs) {
    for (const Look& look : looks.near(pair.position, kFarthestMoveM)) near_a_pair_[&look - looks.data()] = 1;
  }
  // With few branches, since no processor could predict them from look to look.
  chosen_.resize(looks.size());
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < looks.size(); ++index) {
    const Look& look = looks[index];
    const bool missed = look.listing == Listing::kNone;
    if (!missed && !sampling) continue;
    const float range_m = norm(look.reference.position - examination.position);
    const bool in_range = (range_m <= most_m) & (look.listing != Listing::kOwnBody);
    const bool sure = look.others.sure >= 2;
    beyond_the_list += in_range & missed & sure & (range_m > reach_.listed_m);
    chosen_[count] = index;
    count +=
        in_range & ((sampling & sure & !look.remote) | (missed & matters(look, near_a_pair_[index] != 0)));
  }
  chosen_.resize(count);
  const int listed = static_cast<int>(listed_.size());
  const int most_beyond = std::min(reach_.room, listed / 2);
  for (const auto& [position, prop] : looks.scenery) {
    if (beyond_the_list > most_beyond) break;
    const float range_m = norm(position - examination.position);
    beyond_the_list += (range_m <= most_m) & (prop->look.others.sure >= 2) & (range_m > reach_.listed_m);
  }
  // A sensor that lacks much of what lies beyond its list may never have seen so far.
  const bool uncut = reach_.room > 0 && beyond_the_list <= most_beyond;
  const bool shrunk = reach_.room >= listed && dossier.precedent.confirmed_m > kShrunkTimes * reach_.listed_m;
  uncut_ = uncut || shrunk;
}

// The weaker the word that a box lies over its sensor, the blinder it must be for that to be believed. It
// then has no say, so the excuse gains a liar nothing.
void Survey::weigh_cover(const Examination& examination) {
  const Cover cover = cover_of(examination, holders_);
  const auto shared = static_cast<float>(std::ranges::count(listed_, true, &sight::Listed::confirmed));
  const auto lacked = static_cast<float>(std::ranges::count_if(chosen_, [&](std::size_t index) {
    return misses_[index].nats > 0 && is_witnessed(examination.looks[index].others);
  }));
  const Cover needed = shared < 2                                  ? Cover::kOwnWord
                       : lacked >= kGrossShare * (lacked + shared) ? Cover::kAnothersWord
                                                                   : Cover::kWitnessed;
  blinded_ = lacked > 0 && cover >= needed;
  entangled_ = cover >= (shared < kGrossLooks ? Cover::kOwnWord : needed);
}

void Survey::look_for(const Examination& examination, std::size_t index, const MakeModel& model,
                      const Rates& rates, bool sampling, std::span<const Pair> pairs) {
  Look& look = examination.looks[index];
  const bool missed = look.listing == Listing::kNone;
  const bool sampled = sampling && look.others.sure >= 2 && !look.remote;
  // A box on the sensor that excuses nothing may still be in the way, so this vehicle refutes nothing.
  if (missed && !holders_.empty() && !is_witnessed(look.others)) return;
  // No make is bound to list clutter. But what has no size either may be a car that this vehicle has
  // dropped, and what only one lists may be its excuse for a miss.
  const auto known = is_street_furniture(look.reference) ? std::nullopt : family_of(look.reference);
  const bool lone = look.others.seen < 2;
  const bool sized = look.reference.size.length > 0;
  if (!known && !(missed && (lone || (!sized && is_witnessed(look.others))))) return;
  const Family family = known.value_or(lone && !sized ? Family::kCar : Family::kPedestrian);
  const ClutterMemory* clutter = examination.clutter;
  if (missed && is_small(family) && clutter != nullptr && clutter->is_before(look, examination.position)) {
    misses_[index].behind_clutter = could_have_gone_behind(examination, look, pairs);
    if (misses_[index].behind_clutter) return;
  }
  const StandingView* standing =
      missed && look.before == Before::kUnlisted ? standing_->find(look.object) : nullptr;
  if (standing != nullptr && (standing->hidden || !sampled)) {
    if (standing->open) visibility_.note_lack(examination, look);
    vote(look, index, *standing);
    return;
  }
  sight::View view;
  const Sight sight = view_of(examination, index, family, view);
  if (sight == Sight::kHidden) let_stand(look, family, {.hidden = true});
  if (sight != Sight::kShown) return;
  const auto [rate, pure] = kind_of(view, family);
  add_rates(rates, rate, family, view);
  const bool counts = missed && (rate < kMissOverLower || !has_dropped(look, pairs, kFlickerS));
  // What two liars invent must not teach that honest sensors miss such things.
  const bool undecided = look.yet_to_speak > 0 && look.others.seen <= look.others.missed + look.yet_to_speak;
  if (sampled && pure && !look.may_stand && !undecided && !is_outnumbered(look.others))
    samples_.push_back({&look, rate, counts});
  if (sampled && observer_ != nullptr) {
    const auto close =
        family == Family::kLarge ? std::optional(close_view(examination, look, view)) : std::nullopt;
    observer_->sample(examination, look, view, close ? &*close : nullptr);
  }
  if (!missed) return;
  // Its record says nothing of a real object that it has never listed.
  const bool by_record = record_holds_ && (lone || has_dropped(look, pairs, INFINITY));
  if (by_record && view[sight::kInsideListM] < 0 && lacks_little_beyond_its_list(examination)) {
    view[sight::kInsideListM] = kListEdgeM;
    view[sight::kListLength] = 0;
  }
  // The wider margins allow for errors of place, a sensor at the front, and either of two long boxes hiding
  // the other.
  float plainly = plain_share(view);
  if (by_record && exact_ && family != Family::kLarge && plainly < 1 && is_clear_from_both_ends(index, view))
    plainly = 1;
  const float nats = odds_of(look, view, by_record && plainly >= kPlainShare[1], model);
  const bool open = std::min(view[sight::kExpected], view[sight::kUnconfirmed]) >= 0.9F;
  if (open) visibility_.note_lack(examination, look);
  // What it answers for may rest on a closer look. Its vote against others never does.
  const bool closer = family == Family::kLarge && !model.truck_forest.empty() &&
                      nats + kMostCloserNats >= kLeastVoteNats && may_count(look, nats, pairs);
  const float own_nats =
      closer ? std::min({sight::odds_nats(model.truck_forest, close_view(examination, look, view)),
                         nats + kMostCloserNats, kMostNats})
             : nats;
  if (std::max(nats, own_nats) < kLeastVoteNats) {
    let_stand(look, family, {.open = open});
    return;
  }
  const Miss miss = miss_of(view, plainly, exposure_.tallest_m, own_nats < kLeastVoteNats ? 0 : own_nats);
  const float unknown_nats = lone && nats >= kCoveredNats ? kClutterNats : 0;
  // A make's own trees learn from what two others see, so they are too sure of what only one can.
  const float vote_nats = lone && &model != &built_in_model()
                              ? std::min(nats, sight::odds_nats(built_in_model().forest, view))
                              : nats;
  const StandingView seen{.open = open,
                          .vote_nats = known && vote_nats >= kLeastVoteNats ? vote_nats : unknown_nats,
                          .miss = miss};
  let_stand(look, family, seen);
  vote(look, index, seen);
}

// From an end of a long vehicle, other things are in the way. The shadows' margins allow for a car's, unless
// it has declared several sensors.
void Survey::look_from(Vec2 end, const Examination& examination, const MakeModel& model, const Rates& rates) {
  const auto counts = [&](std::size_t index) {
    return misses_[index].nats > 0 || examination.looks[index].miss_nats > 0;
  };
  const bool is_allowed_for = norm(end) < kLongestCarM / 2 && !examination.report.ground.is_given();
  if (is_allowed_for || end == Vec2{} || std::ranges::none_of(chosen_, counts)) return;
  move_sensor(end);
  for (const std::size_t index : chosen_) {
    if (!counts(index)) continue;
    const float nats = nats_of(examination, index, model, rates);
    if (nats >= kCoveredNats) continue;
    for (float* held : {&misses_[index].nats, &examination.looks[index].miss_nats})
      *held = nats < kLeastVoteNats ? 0 : std::min(*held, nats);
  }
  move_sensor(end * -1);
}

void Survey::run(const Examination& examination, const MakeModel& model, const Rates& rates, bool sampling,
                 Dossier& dossier) {
  // Each rule holds as far as views that test it are missed more often than open ones.
  const auto holds = [&](Rate rate) {
    return ramp(rates[rate] - rates[kMissOpen] / 2, kRuleHolds[0], kRuleHolds[1]);
  };
  optics_ = {holds(kMissOverLower) * holds(kMissBehindLower), holds(kMissBehindLower),
             holds(kMissBesideLong) > 0.3F, holds(kMissBehindPeople) > 0.1F};
  cast_shadows(examination, dossier);
  in_view_ = static_cast<std::uint32_t>(listed_.size());
  misses_.assign(examination.looks.size(), {});
  samples_.clear();
  visibility_.open(examination);
  record_holds_ = is_spotless(rates, dossier.tallies) && visibility_.is_calm();
  exact_ = is_exact(rates, dossier.tallies);
  // A flood of reports, or a stopped clock, makes no view stand for more of them.
  standing_ = examination.standing != nullptr ? examination.standing : &(unkept_ = {});
  standing_->age(std::max(examination.elapsed_s, kReportS));
  if (examination.clutter != nullptr) examination.clutter->prime(examination.looks.claimed());
  choose_looks(examination, sampling, dossier);
  for (const std::size_t index : chosen_) look_for(examination, index, model, rates, sampling, dossier.pairs);
  look_from(mounting_.front(), examination, model, rates);
  if (examination.report.ground.is_given()) look_from(mounting_.front() * -1, examination, model, rates);
  if (examination.clutter != nullptr) examination.clutter->note(examination.looks.claimed());
  weigh_cover(examination);
  if (blinded_) {
    for (const std::size_t index : std::exchange(chosen_, {})) vote(examination.looks[index], index, {});
    return;
  }
  visibility_.close(examination, dossier);
  for (const auto& [look, rate, counts] : samples_) {
    if (!counts || !visibility_.is_out_of_sight(*look))
      dossier.tallies[rate].add(counts ? 1 : 0, 1, kRateTraits[rate].memory);
  }
  for (const std::size_t index : chosen_) {
    if (misses_[index].nats > 0 && visibility_.excuses(examination.looks[index], examination.looks))
      misses_[index] = {};
  }
}

void Survey::vote_past_denied_boxes(const Examination& examination, const MakeModel& model,
                                    const Rates& rates, std::span<const Pair> pairs) {
  if (!holders_.empty()) return;
  const std::span<Look> looks = examination.looks;
  std::erase_if(chosen_, [&](std::size_t index) {
    const Look& look = looks[index];
    return look.listing != Listing::kNone || look.others.seen < 2 || !family_of(look.reference) ||
           has_dropped(look, pairs, kFlickerS);
  });
  const auto is_contested_box = [&](std::size_t index) {
    return !is_small(looks[index].reference) && !is_settled(looks[index]);
  };
  if (std::ranges::none_of(chosen_, [&](std::size_t index) {
        return misses_[index].nats >= kCoveredNats && is_contested_box(index);
      }))
    return;
  // It looks through an outnumbered box only once it denies that itself, so each such vote rests on a direct
  // view.
  const auto denies = [&](std::size_t index) {
    return looks[index].miss_nats >= kCoveredNats && is_outnumbered(looks[index].others) &&
           shadows_.matter_of(index) != sight::Matter::kNone;
  };
  for (auto box = std::ranges::find_if(chosen_, denies); box != chosen_.end();
       box = std::ranges::find_if(chosen_, denies)) {
    shadows_.remove_matter(*box);
    shadows_.remove_matter(twins_[*box]);
    for (const std::size_t index : chosen_) {
      Look& look = looks[index];
      const float nats = look.miss_nats < kCoveredNats ? nats_of(examination, index, model, rates) : 0;
      if (nats < kCoveredNats) continue;
      look.miss_nats = std::min(nats, kMostNats);
      look.covered = true;
      // To lack both may only show that it is blind on that side.
      visibility_.note_lack(examination, look);
    }
  }
  // All go at once, since boxes of unknown size or heading may each hide the other.
  for (const std::size_t index : chosen_) {
    looks[index].contested = is_contested_box(index);
    if (!looks[index].contested) continue;
    shadows_.remove_matter(index);
    shadows_.remove_matter(twins_[index]);
  }
  for (const std::size_t index : chosen_) {
    Look& look = looks[index];
    if (look.miss_nats > 0) continue;
    const float nats = nats_of(examination, index, model, rates);
    if (nats >= kLeastVoteNats) look.miss_nats = std::min(nats, kSharedNats);
  }
}

void Survey::doubt_votes_past_disproved_boxes(const Examination& examination, const MakeModel& model,
                                              const Rates& rates) {
  const auto is_evidence = [](const Look& look) { return look.miss_nats > kSharedNats; };
  if (disproved_.empty() || std::ranges::none_of(examination.looks, is_evidence)) return;
  for (const auto& [index, box] : disproved_) shadows_.set(index, box);
  shadows_.project();
  for (std::size_t index = 0; index < examination.looks.size(); ++index) {
    Look& look = examination.looks[index];
    if (is_evidence(look))
      look.miss_nats = std::clamp(nats_of(examination, index, model, rates), kSharedNats, look.miss_nats);
  }
}

}  // namespace harborline::trust
