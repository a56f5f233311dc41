#include "trust/visibility.h"

#include "base/contains.h"
#include "trust/survey.h"

namespace harborline::trust {
namespace {

// A lapse is remembered for so many times as long as it went on, up to a limit, and is told to others from
// the third figure. Longer bridges emptier streets at night. Vehicles block each other's views for a moment
// all the time, so a lapse on one side is believed more slowly.
struct Memory {
  float times, most_s, told_s;
};
constexpr Memory kMemory{10, 60, 2.5F};
constexpr Memory kPatchMemory{3, 10, 2.5F};
constexpr Memory kGlareMemory{10, 60, 8};

// Others show a horizon where so many groups are blind, and at most so many times as many see. Fewer excuses
// more hiders in company, and more leaves sparser traffic to its own lapses.
constexpr int kLeastBlind = 3;
constexpr int kSightedPerBlind = 3;
constexpr float kNeighbourM = 120;
constexpr std::uint64_t kVoiceRounds = 20;  // Longer than the slowest sender's interval.
constexpr std::uint64_t kPollRounds = 3;    // More is cheaper, and later to notice a sudden fog.

// Sight is trusted to this share of the range at which it fails, if things are seen so far, and else to that.
constexpr float kShownShare = 0.8F;
constexpr float kUnshownShare = 0.5F;
// Few known objects lie on any one side, so sight may end there far short of the nearest that are lacked.
constexpr float kBankShare = 0.4F;
constexpr float kGlareShare = 0.6F;
// Fog has no sharp edge. So beyond others' horizon, a sighting shows sight to only this share of its range.
constexpr float kLuckyShare = 0.7F;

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
constexpr float kSlackM = 1;
constexpr float kNoRoomM = 6.5F;  // So near, a wall is believed only on evidence of it.
// No wall stands between two sightings that are this close.
constexpr float kNarrowestWallDeg = 40;
// This rounds to nothing, so no ballot counts it. It only tells a connected vehicle that it is not seen.
constexpr float kNoteNats = 0.01F;
// A witness that sees something beyond a lone claim, on the same line, denies it by so much more. One whose
// view is not plain denies it by as much less.
constexpr float kSameLineDeg = 3.5F;
constexpr float kSeenPastNats = 0.7F;

// How many groups see at least so far, and how many are blind from so far.
class Poll {
 public:
  void add(float seen_m, float lost_m) {
    ++seen_[step_of(seen_m)];
    ++lost_[step_of(lost_m + kStepM)];
    ++groups_;
  }
  // The range that two of them show.
  float shown_m() const {
    int step = kSteps;
    for (int count = seen_[step]; count < 2 && step > 0;) count += seen_[--step];
    return kShownShare * static_cast<float>(step) * kStepM;
  }
  float horizon_m(float most_share = kShownShare, int least_blind = kLeastBlind,
                  int sighted_per_blind = kSightedPerBlind) const {
    for (int step = 0, sighted = groups_, blind = 0; step < kSteps; sighted -= seen_[step++]) {
      blind += lost_[step];
      const float range_m = static_cast<float>(step) * kStepM;
      if (blind >= least_blind && sighted_per_blind * blind >= sighted)
        return std::clamp(shown_m(), kUnshownShare * range_m, most_share * range_m);
    }
    return INFINITY;
  }

 private:
  static constexpr float kStepM = 2;
  static constexpr int kSteps = static_cast<int>(kJudgedRangeM / kStepM) + 1;
  static int step_of(float range_m) { return static_cast<int>(std::min(range_m / kStepM, float{kSteps})); }

  std::array<int, kSteps + 1> seen_{}, lost_{};
  int groups_ = 0;
};

}  // namespace

Visibility::Mark Visibility::mark_of(const Look& look) const {
  const Vec2 offset = look.reference.position - sensor_;
  const float range_m = norm(offset);
  return {sight::bearing_of(offset), range_m,
          range_m - size_or_typical(look.reference.size, look.reference.kind).length / 2,
          family_of(look.reference).value_or(Family::kCar), look.object};
}

void Visibility::open(const Examination& examination) {
  sensor_ = examination.position;
  listed_.clear();
  lacked_.clear();
  seen_m_ = {};
  for (const Look& look : examination.looks.claimed()) {
    if (!lists(look) || look.others.seen == 0) continue;
    const Mark& mark = listed_.emplace_back(mark_of(look));
    float& seen_m = seen_m_[raw(std::max(mark.family, family_of(look.claim).value_or(Family::kCar)))];
    seen_m = std::max(seen_m, mark.near_m);
    seen_m_[mark.point()] = std::max(seen_m_[mark.point()], mark.near_m);
  }
  for (std::size_t kind = 1; kind <= kFog; ++kind) seen_m_[kind] = std::max(seen_m_[kind], seen_m_[kind - 1]);
  const Identity& sender = examination.sender;
  Voice& voice = voices_[sender.group];
  if (round_ >= voice.polled_until || voice.make != sender.make || norm(voice.place - sensor_) > kFarM) {
    voice.polled_until = round_ + kPollRounds;
    poll(sender, voice);
  }
  horizon_m_ = voice.horizon_m;
  own_ = &voice;
  foggy_ = horizon_m_[kFog] < INFINITY;
}

bool Visibility::counts_for(const Identity& sender, GroupId group, const Voice& voice) const {
  return group != sender.group && round_ < voice.heard_until && (!voice.on_trial || sender.on_trial);
}

// Its own make's word comes first, since radar sees through fog, and lidar in the dark.
void Visibility::poll(const Identity& sender, Voice& own) const {
  std::array<Poll, sight::kLapseKinds> near, near_alike;
  std::array<Poll, std::tuple_size_v<Ranges>> alike;
  bool mixed = false;
  own.people_m = seen_m_[raw(Family::kPedestrian)];
  for (const auto& [group, voice] : voices_) {
    mixed |= voice.make != sender.make;
    if (!counts_for(sender, group, voice)) continue;
    const auto add_to = [&one = voice](auto& polls) {
      for (std::size_t kind = 0; kind < polls.size(); ++kind)
        polls[kind].add(one.seen_m[kind], one.lost_m[kind]);
    };
    const bool is_near = norm_squared(voice.place - sensor_) < square(kNeighbourM);
    if (is_near) add_to(near);
    if (voice.make != sender.make) continue;
    add_to(alike);
    if (is_near) add_to(near_alike);
    own.people_m = std::max(own.people_m, voice.seen_m[raw(Family::kPedestrian)]);
  }
  if (!mixed) own.people_m = INFINITY;
  Ranges& horizon_m = own.horizon_m;
  for (std::size_t kind = 0; kind <= kFog; ++kind) {
    horizon_m[kind] = std::min({alike[kind].horizon_m(), near_alike[kind].horizon_m(),
                                std::max(near[kind].horizon_m(), near_alike[kind].shown_m())});
  }
  // Fog may lie in banks, so to see far on one side says nothing of another.
  const float fog_m = std::min(horizon_m[kFog], horizon_m[raw(Family::kCar)]);
  const float bank_m = kUnshownShare * seen_m_[kFog] > fog_m ? kBankShare * fog_m : INFINITY;
  horizon_m[kPatches] = std::min(bank_m, near[kPatches].horizon_m(kUnshownShare));
  for (std::size_t point = kFirstPoint; point < alike.size(); ++point)
    horizon_m[point] = kGlareShare * alike[point].horizon_m(kUnshownShare, kLeastBlind, 1);
  own.dark_m =
      sender.make == kDefaultMake ? INFINITY : alike[raw(Family::kPedestrian)].horizon_m(kShownShare, 1, 0);
}

void Visibility::note_lack(const Examination& examination, const Look& look) {
  Mark mark = mark_of(look);
  if (examination.regard && !is_small(mark.family)) mark.regard = examination.regard(look);
  if (look.others.sure >= 2 || mark.regard != Regard::kNone) lacked_.push_back(mark);
}

void Visibility::close(const Examination& examination, Dossier& dossier) {
  Ranges nearest_m;
  nearest_m.fill(INFINITY);
  int unseen = 0;
  for (const Mark& mark : lacked_) {
    const auto note = [&](std::size_t kind) {
      if (mark.range_m > seen_m_[kind]) nearest_m[kind] = std::min(nearest_m[kind], mark.range_m);
    };
    note(raw(mark.family));
    // Hiders pick trucks, and a few that face one way must not excuse each other.
    if (mark.family != Family::kLarge) note(mark.point());
    if (mark.regard != Regard::kNone) note(kFog);
    if (mark.regard == Regard::kMisses) note(kPatches);
    unseen += mark.regard == Regard::kMisses && mark.range_m > seen_m_[kFog] ? 1 : 0;
  }
  const Identity& sender = examination.sender;
  const auto falls_short = [&](const auto& entry) {
    const Voice& other = entry.second;
    return counts_for(sender, entry.first, other) && other.claimed_m < nearest_m[kFog] &&
           norm_squared(other.place - sensor_) < square(kLookRangeM);
  };
  // Those that can't see it show the weather too, and may be another region's. So do those that say as much.
  if (unseen >= 2 ||
      (nearest_m[kFog] < INFINITY && std::ranges::count_if(voices_, falls_short) >= kLeastBlind))
    horizon_m_[kFog] = std::min(horizon_m_[kFog], kShownShare * nearest_m[kFog]);

  const float step_s = std::min(examination.elapsed_s, kLongestPauseS);
  Voice& voice = voices_[sender.group];
  voice.place = sensor_;
  voice.make = sender.make;
  voice.on_trial = sender.on_trial;
  voice.heard_until = dossier.stamp().down_weighted() ? 0 : round_ + kVoiceRounds;
  voice.claimed_m = examination.report.range_m;
  voice.seen_m = seen_m_;
  for (std::size_t kind = 0; kind < nearest_m.size(); ++kind) {
    const Memory memory = kind < kPatches ? kMemory : kind == kPatches ? kPatchMemory : kGlareMemory;
    sight::Lapse& lapse =
        kind < kFirstPoint ? dossier.precedent.lapses[kind] : voice.glare[kind - kFirstPoint];
    if (nearest_m[kind] == INFINITY) lapse.left_s -= step_s;
    if (lapse.left_s <= 0 || lapse.from_m <= seen_m_[kind]) lapse = {INFINITY, 0};
    if (nearest_m[kind] < INFINITY) {
      lapse = {std::min(lapse.from_m, nearest_m[kind]),
               std::min(lapse.left_s + memory.times * step_s, memory.most_s)};
    }
    // Glare would excuse misses from far nearer than its lapses, so nearer sightings count against it too.
    if (kind >= kFirstPoint) voice.seen_m[kind] /= kUnshownShare;
    own_m_[kind] = kUnshownShare * lapse.from_m;
    voice.lost_m[kind] = lapse.left_s >= memory.told_s ? lapse.from_m : INFINITY;
  }
  if (voice.lost_m[kPatches] == INFINITY) voice.seen_m[kPatches] = seen_m_[kFog];
}

// What hides a larger thing hides a smaller one too.
bool Visibility::is_beyond(const Mark& mark, const Ranges& limits_m, float seen_share) const {
  for (std::size_t kind = raw(mark.family); kind <= kFog; ++kind) {
    if (mark.range_m > std::max(limits_m[kind], seen_share * seen_m_[kind])) return true;
  }
  return false;
}

// What hides a known object may reach round as far as the next thing that the vehicle sees so far off.
Visibility::Side Visibility::side_of(const Mark& mark, bool as_excuse) const {
  const auto turn_to = [&](const Mark& other) {
    const int turn = sight::turn_between(mark.bearing, other.bearing);
    return std::pair(turn > 0 ? 1 : 0, static_cast<float>(std::abs(turn)) / sight::kBearingsPerDegree);
  };
  const auto gaps_deg = [&](float range_m) {
    std::array<float, 2> gaps{180, 180};
    for (const Mark& listed : listed_) {
      if (listed.near_m < range_m - kSlackM) continue;
      const auto [side, off_deg] = turn_to(listed);
      gaps[side] = std::min(gaps[side], off_deg);
    }
    return gaps;
  };
  const auto [right_deg, left_deg] = gaps_deg(mark.near_m);
  for (const Mark& lacked : right_deg + left_deg < kNarrowestWallDeg ? std::span<const Mark>{} : lacked_) {
    const bool mutual = lacked.regard != Regard::kNone;
    // Fog explains a lack by itself, and that says nothing of what is far nearer.
    const bool far_in_fog =
        foggy_ && lacked.range_m > seen_m_[kFog] && mark.range_m < kUnshownShare * lacked.range_m;
    if ((as_excuse && (lacked.regard < Regard::kMisses || far_in_fog)) ||
        lacked.family < std::min(mark.family, Family::kCar) || (lacked.object == mark.object && !mutual))
      continue;
    const auto [side, off_deg] = turn_to(lacked);
    if (off_deg < (mutual ? kWallDeg : kScreenDeg) &&
        off_deg <= gaps_deg(std::min(mark.near_m, lacked.range_m))[side])
      return Side::kBlocked;
  }
  if (std::min(right_deg, left_deg) < kSameLineDeg) return Side::kSeenPast;
  if (mark.near_m < kNoRoomM) return Side::kShown;
  return std::min(right_deg, left_deg) <= kLineDeg || right_deg + left_deg <= kBracketDeg ? Side::kShown
                                                                                          : Side::kUnknown;
}

bool Visibility::is_in_fog(const Mark& mark) const {
  return mark.range_m > std::max(horizon_m_[kFog] / kShownShare, seen_m_[kFog]);
}

// Glare reaches into the points beside those that it fills.
bool Visibility::is_in_glare(const Mark& mark) const {
  return std::ranges::any_of(std::array{mark.point(-1), mark.point(), mark.point(1)}, [&](std::size_t point) {
    return mark.range_m > std::max(horizon_m_[point], seen_m_[point]);
  });
}

bool Visibility::is_out_of_sight(const Look& look) const {
  const Mark mark = mark_of(look);
  return is_in_fog(mark) || is_in_glare(mark) || side_of(mark, true) == Side::kBlocked;
}

bool Visibility::excuses(const Look& look) const {
  const Mark mark = mark_of(look);
  const bool patchy = mark.range_m > horizon_m_[kPatches];
  // One other's word will do for this, since it takes away nobody's say.
  const bool dark =
      mark.family == Family::kPedestrian && mark.range_m > std::max(own_->dark_m, seen_m_[raw(mark.family)]);
  return dark || is_in_glare(mark) || is_beyond(mark, horizon_m_, kLuckyShare) ||
         ((patchy || !lacked_.empty()) && side_of(mark, true) < (patchy ? Side::kShown : Side::kUnknown));
}

// A vote in doubt still counts a head, or colluders' own phantom would take away all that could outvote it.
void Visibility::weigh_votes(std::span<Look> looks) const {
  for (Look& look : looks) {
    if (look.miss_nats == 0) continue;
    const Mark mark = mark_of(look);
    if (is_in_fog(mark)) {
      look.miss_nats =
          contains(lacked_, look.object, &Mark::object) && !is_small(mark.family) ? kNoteNats : 0;
    } else if (look.miss_nats > kSharedNats) {
      const bool dim =
          is_in_glare(mark) || is_beyond(mark, horizon_m_, kLuckyShare) || is_beyond(mark, own_m_, 1);
      // Against one vehicle's word, it is able until it is seen not to be. Against several, it must show it.
      const bool several = look.others.seen >= 2;
      const bool patchy = mark.range_m > std::min(horizon_m_[kPatches], kOtherSidesTimes * own_m_[kPatches]);
      const Side side = side_of(mark, false);
      if (side == Side::kSeenPast && !several && mark.family != Family::kLarge)
        look.miss_nats += kSeenPastNats;
      if (!several && !look.plain) look.miss_nats = std::max(look.miss_nats - kSeenPastNats, kSharedNats);
      // What several list may be the very lack that made this lapse.
      const bool screened = !several && kUnshownShare * (mark.range_m - kSlackM) > own_m_[mark.point()];
      if (dim || screened || (several && mark.near_m - kSlackM > seen_m_[raw(mark.family)]) ||
          side < (several || patchy ? Side::kShown : Side::kUnknown))
        look.miss_nats = kSharedNats;
    }
    // Cameras at night miss a lidar's person as they would a liar's. So that miss counts against her lister,
    // but no scene refutes her on it.
    look.covered &= look.miss_nats >= kCoveredNats &&
                    (mark.family != Family::kPedestrian || kShownShare * mark.range_m < own_->people_m);
  }
}

void Visibility::end_round() {
  if (++round_ % kVoiceRounds != 0) return;
  absl::erase_if(voices_,
                 [&](const auto& entry) { return entry.second.polled_until + kVoiceRounds < round_; });
}

}  // namespace harborline::trust
