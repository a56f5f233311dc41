#include "sight/horizon.h"

#include "base/contains.h"
#include "base/masks.h"
#include "base/vectorised.h"
#include "sight/ballot.h"
#include "sight/likeness.h"

namespace harborline::sight {
namespace {

// A lapse is remembered for so many times as long as it went on, up to a limit, and is told to others from
// the third figure. Longer bridges emptier streets at night. Vehicles block each other's views for a moment
// all the time, so a lapse on one side is believed more slowly.
struct Recall {
  float times, most_s, told_s;
};
constexpr Recall kMemory{10, 60, 2.5F};
constexpr Recall kPatchMemory{3, 10, 2.5F};

// Others show a horizon where so many groups are blind, and at most so many times as many see. Fewer excuses
// more hiders in company, and more leaves sparser traffic to its own lapses.
constexpr int kLeastBlind = 3;
constexpr int kSightedPerBlind = 3;
constexpr float kNeighbourM = 120;
constexpr float kForeignM = 75;  // The same for one in another region, whose farther fellows are not heard.

// Longer is later to doubt a good record, and sooner to trust it again.
constexpr float kTroubledAfterS = 0.45F;
constexpr std::uint64_t kTroubledRounds = 100;

// Sight is trusted to this share of the range at which it fails, if things are seen so far, and else to that.
constexpr float kShownShare = 0.8F;
constexpr float kUnshownShare = 0.5F;
// Few known objects lie on any one side, so sight may end there far short of the nearest that are lacked.
constexpr float kBankShare = 0.4F;
// Fog has no sharp edge. So beyond others' horizon, a sighting shows sight to only this share of its range.
constexpr float kLuckyShare = 0.7F;
constexpr float kLuckyInHazeShare = 0.6F;
constexpr float kOutOfABankM = 45;
// Of the range at which people were last seen. Slower refutes phantoms in emptier streets, and is later to
// notice the dark.
constexpr float kPeopleFadeMps = 2;

// What hides a known object may reach this far round, or that far if it hides two vehicles from each other.
constexpr float kScreenDeg = 30;
constexpr float kWallDeg = 50;
// A long wall cuts off other sides too, but only so many times as far off. Less lets one sender at a false
// place take away its witnesses' say all round.
constexpr float kOtherSidesTimes = 3;
// A sighting shows a side this near to its own line, and two show all between them if they are no wider
// apart.
constexpr float kLineDeg = 15;
constexpr float kBracketDeg = 100;
constexpr float kNoRoomM = 6.5F;  // So near, a wall is believed only on evidence of it.
// No wall stands between two sightings that are this close.
constexpr float kNarrowestWallDeg = 40;
// This rounds to nothing, so no ballot counts it. It only tells a connected vehicle that it is not seen.
constexpr float kNoteNats = 0.01F;
// A witness that sees something beyond a lone claim, on the same line, denies it by so much more. One whose
// view is not plain denies it by as much less.
constexpr float kSameLineDeg = 3.5F;
constexpr float kSeenPastNats = 0.7F;
// A person is hemmed in with such a length of vehicles this near. A line of sight that passes one by so
// little grazes it.
constexpr float kHemmingM = 6;
constexpr float kBesideM = 3;
constexpr float kGrazesM = 0.8F;
constexpr float kGlancingSine = 0.4F;

// The angles from a bearing to the nearest of those that are at least so far off: clockwise, and
// anticlockwise.
HARBORLINE_VECTORISED std::array<float, 2> gaps_among(std::span<const int> bearings, const float* ranges_m,
                                                      Bearing from, float least_m) {
  constexpr int kHalfTurn = 1 << 15;
  int right = kHalfTurn;
  int left = kHalfTurn;
  for (std::size_t index = 0; index < bearings.size(); ++index) {
    const int turn = ((bearings[index] - from + kHalfTurn) & UINT16_MAX) - kHalfTurn;
    const Mask far = mask_if(ranges_m[index] >= least_m);
    right = std::min(right, choose(far & mask_if(turn <= 0), -turn, kHalfTurn));
    left = std::min(left, choose(far & mask_if(turn > 0), turn, kHalfTurn));
  }
  return {static_cast<float>(right) / kBearingsPerDegree, static_cast<float>(left) / kBearingsPerDegree};
}

// Whether it is a person or rider who is hemmed in, and seen at a glancing angle against the side of a nearer
// vehicle. Many sensors take the two for one.
bool is_lost_against_a_side(const Look& look, const LookList& looks, Vec2 sensor,
                            float most_sine = INFINITY) {
  if (!is_small(look.reference)) return false;
  const Vec2 place = look.reference.position;
  const float range_m = norm(place - sensor);
  float sides_m = 0;
  bool grazes = false;
  for (const Look& other : looks.reaching(place, kBesideM)) {
    if ((other.others.seen < 2 && !lists(other)) || other.others.seen == 0 || is_small(other.reference))
      continue;
    const Footprint side = ground_of(other);
    if (side.distance_to(place) > kBesideM) continue;
    sides_m += side.size.length;
    if (other.listing == Listing::kOwnBody || side.distance_to(sensor) > range_m + kRangeMarginM) continue;
    if (std::abs(cross(place - sensor, side.axis)) > most_sine * range_m) continue;
    for (const float beyond_m : {1.0F, 2.5F, 5.0F})
      grazes |= side.distance_to(place + (place - sensor) * (beyond_m / range_m)) < kGrazesM;
  }
  return grazes && sides_m >= kHemmingM;
}

// Only a lister that claims to see her at a glancing angle too shows that the witness could have.
void yield_to_better_views(const Examination& examination, const Others& others, std::span<Glance> glances) {
  for (std::size_t index = 0; index < glances.size(); ++index) {
    const Look& look = examination.looks[index];
    const auto is_lost = [&](const Lister& one) {
      return is_lost_against_a_side(look, examination.looks, one.standpoint.place, kGlancingSine);
    };
    if (float& nats = glances[index].vote.nats;
        nats > kSharedNats && look.others.seen < 2 &&
        is_lost_against_a_side(look, examination.looks, examination.position) &&
        std::ranges::none_of(others.listers_of(look), is_lost))
      nats = kSharedNats;
  }
}

void note_trouble(Trouble& trouble, bool lacks, float step_s, std::uint64_t round) {
  if (lacks && trouble.lasted_s >= kTroubledAfterS) trouble.until = round + kTroubledRounds;
  trouble.lasted_s = lacks ? trouble.lasted_s + step_s : 0;
}

float horizon_m(const Poll& poll, const Poll::Asked& asked, float most_share = kShownShare,
                int least_blind = kLeastBlind, int sighted_per_blind = kSightedPerBlind) {
  const float lost_m = poll.lost_m(asked, least_blind, sighted_per_blind);
  return lost_m == INFINITY
             ? lost_m
             : std::clamp(kShownShare * poll.shown_m(asked), kUnshownShare * lost_m, most_share * lost_m);
}

}  // namespace

HARBORLINE_VECTORISED Horizon::Landmark Horizon::landmark_of(const Look& look) const {
  const Vec2 offset = look.reference.position - sensor_;
  const float range_m = norm(offset);
  return {bearing_of(offset), range_m,
          range_m - size_or_typical(look.reference.size, look.reference.kind).length / 2,
          family_of(look.reference).value_or(Family::kCar), look.object};
}

void Horizon::note_listed(std::span<const Look> looks) {
  listed_bearings_.clear();
  listed_near_m_.clear();
  seen_m_ = {};
  for (const Look& look : looks) {
    if (!is_confirmed(look)) continue;
    const Landmark landmark = landmark_of(look);
    listed_bearings_.push_back(landmark.bearing);
    listed_near_m_.push_back(landmark.near_m);
    float& seen_m = seen_m_[raw(std::max(landmark.family, family_of(look.claim).value_or(Family::kCar)))];
    seen_m = std::max(seen_m, landmark.near_m);
    seen_m_[landmark.point()] = std::max(seen_m_[landmark.point()], landmark.near_m);
  }
  for (std::size_t kind = 1; kind <= kFog; ++kind) seen_m_[kind] = std::max(seen_m_[kind], seen_m_[kind - 1]);
}

void Horizon::open(const Examination& examination, const Others& others, const Visibility& visibility) {
  visibility_ = &visibility;
  others_ = &others;
  round_ = visibility.round();
  sensor_ = examination.position;
  lacked_.clear();
  note_listed(examination.looks.claimed());
  const Identity& sender = examination.sender;
  seated_ = visibility.recall(sender.group, lesson_);
  const Voice& voice = lesson_.voice;
  haze_m_ = visibility_->weather().haze_m(voice.signs);
  if (round_ >= own().polled_until || voice.make != sender.make || norm(voice.place - sensor_) > kFarM)
    poll(sender);
  horizon_m_ = own().horizon_m;
  foggy_ = horizon_m_[kFog] < INFINITY;
}

bool Horizon::counts_for(const Identity& sender, const Voice& voice) const {
  return (&voice != seated_) & (round_ < voice.heard_until) & (!voice.on_trial | sender.on_trial) &
         (!voice.foreign | (norm_squared(voice.place - sensor_) < square(kForeignM)));
}

// Its own make's word comes first, since radar sees through fog, and lidar in the dark.
void Horizon::poll(const Identity& sender) {
  own().mixed = lesson_.voice.make != sender.make;
  for (Poll::Asked* asked : {&near_, &alike_, &near_alike_})
    asked->assign(visibility_->poll(kFog).seats(), 0);
  int kin = 0;
  Mask kin_in_haze = 0;
  Mask troubled = 0;
  float people_m = 0;
  for (std::size_t seat = 0; const Voice& voice : visibility_->voices()) {
    own().mixed |= voice.seated & (voice.make != sender.make);
    const Mask counts = mask_if(counts_for(sender, voice));
    const Mask near = counts & mask_if(norm_squared(voice.place - sensor_) < square(kNeighbourM));
    const Mask alike = counts & mask_if(voice.make == sender.make);
    people_m = std::max(people_m, choose(alike, voice.people_m, 0.0F));
    kin -= alike;
    kin_in_haze |= alike & mask_if(voice.signs.hazy_s > 0);
    troubled |= near & mask_if(round_ < voice.lacks_any.until && voice.lacks_only != sender.vehicle);
    near_[seat] = near;
    alike_[seat] = alike;
    near_alike_[seat++] = near & alike;
  }
  own().others_calm = troubled == 0;
  const auto rounds = static_cast<float>(round_ + kPollRounds - own().polled_until);
  own().polled_until = round_ + kPollRounds;
  // Vehicles with no make may have any sensors, so none speaks for another.
  own().people_m = std::max({own().people_m - kPeopleFadeMps * kReportS * rounds,
                             seen_m_[raw(Family::kPedestrian)], sender.make == kDefaultMake ? 0 : people_m});
  Horizons& limits_m = own().horizon_m;
  for (std::size_t kind = 0; kind <= kFog; ++kind) {
    const Poll& poll = visibility_->poll(kind);
    float near_m = horizon_m(poll, near_);
    if (near_m < INFINITY) near_m = std::max(near_m, kShownShare * poll.shown_m(near_alike_));
    limits_m[kind] = std::min({horizon_m(poll, alike_), horizon_m(poll, near_alike_), near_m});
  }
  // Fog may lie in banks, so to see far on one side says nothing of another.
  const float fog_m = std::min(limits_m[kFog], limits_m[raw(Family::kCar)]);
  const float bank_m = kUnshownShare * seen_m_[kFog] > fog_m ? kBankShare * fog_m : INFINITY;
  limits_m[kPatches] = std::min(bank_m, horizon_m(visibility_->poll(kPatches), near_, kUnshownShare));
  if ((kin_in_haze != 0 || kin < kLeastBlind) && seen_m_[kFog] > kOutOfABankM)
    limits_m[kPatches] = std::min(limits_m[kPatches], haze_m_);
  own().dark_m = sender.make == kDefaultMake
                     ? INFINITY
                     : horizon_m(visibility_->poll(raw(Family::kPedestrian)), alike_, kShownShare, 1, 0);
}

void Horizon::note_lack(const Look& look, const LookList& looks) {
  if (look.listing != Listing::kNone) return;
  Landmark landmark = landmark_of(look);
  if (!is_small(landmark.family)) landmark.regard = others_->regard_of(look);
  if (landmark.regard != Regard::kNone && look.others.seen < 2)
    landmark.sole_voucher = others_->occupant_of(look);
  if (look.others.sure >= 2 || landmark.regard != Regard::kNone) lacked_.push_back(landmark);
  if (own().spotless && look.others.sure >= 2 && is_lost_against_a_side(look, looks, sensor_))
    own().lost_one_against_a_side = true;
}

void Horizon::note_vouchers(const Lapses& lapses) {
  bool has_lapses = std::ranges::any_of(lapses, [](const Lapse& lapse) { return lapse.left_s > 0; });
  for (const Landmark& landmark : lacked_) {
    if (landmark.range_m <= seen_m_[raw(landmark.family)]) continue;
    const bool same = !std::exchange(has_lapses, true) || own().sole_voucher == landmark.sole_voucher;
    own().sole_voucher = same ? landmark.sole_voucher : std::nullopt;
  }
}

void Horizon::close(const Examination& examination, const Viewer& viewer, Sight& sight) {
  Precedent& precedent = sight.precedent;
  Ranges nearest_m;
  nearest_m.fill(INFINITY);
  Weather::ByPoint farthest_m{};
  int unseen = 0;
  for (const Landmark& landmark : lacked_) {
    const auto note = [&](std::size_t kind) {
      if (landmark.range_m > seen_m_[kind]) nearest_m[kind] = std::min(nearest_m[kind], landmark.range_m);
    };
    note(raw(landmark.family));
    // Hiders pick trucks, and a few that face one way must not excuse each other.
    if (landmark.family != Family::kLarge) {
      note(landmark.point());
      // Fog, darkness and a poor sensor dim every side alike, and the sun only one.
      float& far_m = farthest_m[landmark.point() - kFirstPoint];
      if (landmark.range_m < seen_m_[raw(landmark.family)]) far_m = std::max(far_m, landmark.range_m);
    }
    if (landmark.regard != Regard::kNone) note(kFog);
    if (landmark.regard == Regard::kMisses) note(kPatches);
    unseen += landmark.regard == Regard::kMisses && landmark.range_m > seen_m_[kFog] ? 1 : 0;
  }
  const Identity& sender = examination.sender;
  const auto falls_short = [&](const Voice& other) {
    return other.claimed_m < nearest_m[kFog] && counts_for(sender, other) &&
           norm_squared(other.place - sensor_) < square(kLookRangeM);
  };
  // Those that can't see it show the weather too, and may be another region's. So do those that say as much.
  if (unseen >= 2 || (nearest_m[kFog] < INFINITY &&
                      std::ranges::count_if(visibility_->voices(), falls_short) >= kLeastBlind))
    horizon_m_[kFog] = std::min(horizon_m_[kFog], kShownShare * nearest_m[kFog]);

  const float step_s = std::min(examination.elapsed_s, kLongestPauseS);
  Voice& voice = lesson_.voice;
  if (std::exchange(voice.foreign, false) || voice.spoke_before == 0)
    lesson_.sun.emplace(precedent.sun, examination.elapsed_s);
  own().spotless = viewer.spotless_as_learnt;
  if (own().spotless) yield_to_better_views(examination, *others_, sight.glances);
  for (bool troubled = voice.lacks_any.lasted_s > 0 || round_ < voice.lacks_any.until;
       const Landmark& landmark : lacked_) {
    const bool same = !std::exchange(troubled, true) || voice.lacks_only == landmark.sole_voucher;
    voice.lacks_only = same ? landmark.sole_voucher : std::nullopt;
  }
  note_trouble(voice.lacks_any, !lacked_.empty(), step_s, round_);
  note_trouble(own().lacks_several, lacked_.size() > 1, step_s, round_);
  voice.place = sensor_;
  voice.make = sender.make;
  voice.on_trial = sender.on_trial;
  voice.heard_until = viewer.down_weighted ? 0 : round_ + kVoiceRounds;
  voice.spoke_before = round_ + 1;
  voice.claimed_m = examination.report.range_m;
  note_vouchers(precedent.lapses);
  auto& answers = lesson_.answers.emplace();
  unsigned told_kinds = 0;
  voice.people_m = seen_m_[raw(Family::kPedestrian)];
  voice.shown_people_m = std::max(voice.people_m, own().people_m);
  for (std::size_t kind = 0; kind < nearest_m.size(); ++kind) {
    const Recall memory = kind == kPatches ? kPatchMemory : kMemory;
    Lapse& lapse = kind < kFirstPoint ? precedent.lapses[kind] : own().glare[kind - kFirstPoint];
    if (nearest_m[kind] == INFINITY) lapse.left_s -= step_s;
    if (lapse.left_s <= 0 || lapse.from_m <= seen_m_[kind]) lapse = {INFINITY, 0};
    if (nearest_m[kind] < INFINITY) {
      lapse = {std::min(lapse.from_m, nearest_m[kind]),
               std::min(lapse.left_s + memory.times * step_s, memory.most_s)};
    }
    own_m_[kind] = kUnshownShare * lapse.from_m;
    if (kind >= kFirstPoint) continue;
    const bool told = lapse.left_s >= memory.told_s && !own().sole_voucher;
    answers[kind] =
        Poll::answer(seen_m_[kind == kPatches && !told ? kFog : kind], told ? lapse.from_m : INFINITY);
    told_kinds |= unsigned{told} << kind;
  }
  voice.signs.note_sides(std::span(seen_m_).last<kPoints>(), farthest_m, step_s);
  precedent.sun = visibility_->weather().sun();
  voice.signs.note_claim(voice.claimed_m, step_s, precedent.usual_range_m);
  voice.signs.note(seen_m_[kFog], voice.claimed_m, examination.looks.claimed().size(),
                   (told_kinds & (1U << raw(Family::kCar) | 1U << kFog)) != 0, step_s);
}

// What hides a larger thing hides a smaller one too.
bool Horizon::is_beyond(const Landmark& landmark, std::span<const float> limits_m, float seen_share) const {
  for (std::size_t kind = raw(landmark.family); kind <= kFog; ++kind) {
    if (landmark.range_m > std::max(limits_m[kind], seen_share * seen_m_[kind])) return true;
  }
  return false;
}

// What hides a known object may reach round as far as the next thing that the vehicle sees so far off.
Horizon::Side Horizon::side_of(const Landmark& landmark, bool as_excuse) const {
  const auto turn_to = [&](const Landmark& other) {
    const int turn = turn_between(landmark.bearing, other.bearing);
    return std::pair(turn > 0 ? 1 : 0, static_cast<float>(std::abs(turn)) / kBearingsPerDegree);
  };
  const auto gaps_deg = [&](float range_m) {
    return gaps_among(listed_bearings_, listed_near_m_.data(), landmark.bearing, range_m - kRangeMarginM);
  };
  const auto [right_deg, left_deg] = gaps_deg(landmark.near_m);
  for (const Landmark& lacked :
       right_deg + left_deg < kNarrowestWallDeg ? std::span<const Landmark>{} : lacked_) {
    const bool mutual = lacked.regard != Regard::kNone;
    // Fog explains a lack by itself, and that says nothing of what is far nearer.
    const bool far_in_fog =
        foggy_ && lacked.range_m > seen_m_[kFog] && landmark.range_m < kUnshownShare * lacked.range_m;
    if ((as_excuse && (lacked.regard < Regard::kMisses || far_in_fog)) ||
        lacked.family < std::min(landmark.family, Family::kCar) ||
        (lacked.object == landmark.object && !mutual))
      continue;
    const auto [side, off_deg] = turn_to(lacked);
    if (off_deg < (mutual ? kWallDeg : kScreenDeg) &&
        off_deg <= gaps_deg(std::min(landmark.near_m, lacked.range_m))[side])
      return Side::kBlocked;
  }
  if (std::min(right_deg, left_deg) < kSameLineDeg) return Side::kSeenPast;
  if (landmark.near_m < kNoRoomM) return Side::kShown;
  return std::min(right_deg, left_deg) <= kLineDeg || right_deg + left_deg <= kBracketDeg ? Side::kShown
                                                                                          : Side::kUnknown;
}

bool Horizon::is_in_haze(const Landmark& landmark) const {
  return landmark.range_m > std::max(haze_m_, kLuckyInHazeShare * seen_m_[kFog]);
}

bool Horizon::is_in_fog(const Landmark& landmark) const {
  return landmark.range_m > std::max(horizon_m_[kFog] / kShownShare, seen_m_[kFog]);
}

// Glare is wider than the narrowest wall, so it can't lie between two farther sightings that are so close.
bool Horizon::is_in_glare(const Landmark& landmark) const {
  if (!visibility_->weather().is_sunward(landmark.bearing) || landmark.range_m <= kNoRoomM) return false;
  const auto [right_deg, left_deg] =
      gaps_among(listed_bearings_, listed_near_m_.data(), landmark.bearing, landmark.range_m / kLuckyShare);
  return right_deg + left_deg >= kNarrowestWallDeg;
}

bool Horizon::sees_as_far(const Look& look) const {
  const Landmark landmark = landmark_of(look);
  return landmark.near_m <= seen_m_[raw(landmark.family)];
}

// By its own claim, its make can see it. Nobody has said that a vehicle with no make is of that one.
bool Horizon::may_alone_detect(const Identity& sender, Vec2 place, bool person) const {
  if (sender.make == kDefaultMake || !own().mixed) return false;
  int able = 0;
  int unshown = 0;
  for (const Voice& voice : visibility_->voices()) {
    const float range_m = norm(voice.place - place);
    if (!counts_for(sender, voice) || range_m > kJudgedRangeM) continue;
    ++(voice.make == sender.make || (person && kShownShare * range_m < voice.shown_people_m) ? able
                                                                                             : unshown);
  }
  return able < 2 && unshown > 0;
}

bool Horizon::is_out_of_sight(const Look& look) const {
  const Landmark landmark = landmark_of(look);
  return is_in_haze(landmark) || is_in_fog(landmark) || is_in_glare(landmark) ||
         side_of(landmark, true) == Side::kBlocked;
}

bool Horizon::excuses(const Look& look, const LookList& looks) const {
  const Landmark landmark = landmark_of(look);
  const bool patchy = landmark.range_m > horizon_m_[kPatches];
  // One other's word will do for this, since it takes away nobody's say.
  const bool dark = landmark.family == Family::kPedestrian &&
                    landmark.range_m > std::max(own().dark_m, seen_m_[raw(landmark.family)]);
  return dark || is_lost_against_a_side(look, looks, sensor_) || is_in_haze(landmark) ||
         is_in_glare(landmark) || is_beyond(landmark, horizon_m_, kLuckyShare) ||
         ((patchy || !lacked_.empty()) && side_of(landmark, true) < (patchy ? Side::kShown : Side::kUnknown));
}

// A vote in doubt still counts a head, or colluders' own phantom would take away all that could outvote it.
void Horizon::weigh_votes(const LookList& looks, std::span<Glance> glances) const {
  for (Glance& glance : glances) {
    Vote& vote = glance.vote;
    if (vote.nats == 0) continue;
    glance.unweighed_nats = vote.nats;
    const Look& look = looks[&glance - glances.data()];
    const Landmark landmark = landmark_of(look);
    if (is_in_fog(landmark)) {
      vote.nats =
          contains(lacked_, look.object, &Landmark::object) && !is_small(landmark.family) ? kNoteNats : 0;
    } else if (vote.nats > kSharedNats) {
      const bool dim = is_in_glare(landmark) || is_beyond(landmark, horizon_m_, kLuckyShare) ||
                       is_beyond(landmark, own_m_, 1);
      // Against one vehicle's word, it is able until it is seen not to be. Against several, it must show it.
      const bool several = look.others.seen >= 2;
      const bool patchy =
          landmark.range_m > std::min(horizon_m_[kPatches], kOtherSidesTimes * own_m_[kPatches]);
      const Side side = side_of(landmark, false);
      if (side == Side::kSeenPast && !several && landmark.family != Family::kLarge)
        vote.nats += kSeenPastNats;
      if (!several && !vote.plain) vote.nats = std::max(vote.nats - kSeenPastNats, kSharedNats);
      // What several list may be the very lack that made this lapse.
      const bool screened =
          !several && kUnshownShare * (landmark.range_m - kRangeMarginM) > own_m_[landmark.point()];
      if (dim || screened || (several && landmark.near_m - kRangeMarginM > seen_m_[raw(landmark.family)]) ||
          side < (several || patchy ? Side::kShown : Side::kUnknown)) {
        vote.nats = kSharedNats;
      } else if (is_lost_against_a_side(look, looks, sensor_)) {
        // One that has never been seen to err is able against one vehicle's word, but no scene refutes her on
        // it.
        vote.covered = false;
        if (several || !own().spotless || own().lost_one_against_a_side) vote.nats = kSharedNats;
      }
    }
    // Cameras at night miss a lidar's person as they would a liar's. So that miss counts against her lister,
    // but no scene refutes her on it.
    const bool unshown =
        is_small(landmark.family) &&
        kShownShare * landmark.range_m >= std::max(own().people_m, seen_m_[raw(landmark.family)]);
    vote.inconclusive |= unshown;
    vote.covered &=
        vote.nats >= kCoveredNats && !(unshown && own().mixed && landmark.family == Family::kPedestrian);
  }
}

}  // namespace harborline::sight
