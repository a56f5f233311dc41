#include "witnesses/absentees.h"

#include "base/contains.h"

namespace harborline::witnesses {
namespace {

// More bounds the doubt more closely in a large cut, and slows each scene and each judgement in it.
constexpr std::size_t kMostApart = 256;
// The same for a neighbour's doubt, and the length of each batch.
constexpr std::size_t kMostTold = 32;

}  // namespace

// Lulls in which a member would have been heard add up, and end the wait for it as the fault's end would.
void Absentees::note_lull(Instant began, Instant now) {
  if (now - began < kReportedWithin - tracker::kLongestInterval) return;
  for (auto& [vehicle, witness] : roll_.all) {
    const Duration silent = now - std::max(began, witness.heard);
    if (silent >= witness.heard_within) witness.silent_in_calm += silent;
  }
}

void Absentees::await_members(Instant now) {
  if (const Instant until = std::exchange(awaited_until_, now + kAwaitFor); now < until)
    return note_lull(until - kAwaitFor, now);
  Instant newest = tracker::kLongAgo;
  for (const auto& [vehicle, witness] : roll_.all) {
    if (witness.is_ours) newest = std::max(newest, witness.heard);
  }
  awaited_since_ = newest - kReportedWithin;
  find_missing(now);
}

void Absentees::note_cut(Instant now) {
  cut_until_ = now + kAwaitFor;
  await_members(now);
}

bool Absentees::is_missing(const Witness& witness, Instant now) const {
  if (witness.lost_word(now) == LostWord::kDissenting) return true;
  if (!witness.is_ours) return false;
  if (!witness.member.lacks_dossier)
    return now < awaited_until_ && witness.heard >= awaited_since_ && now > witness.say_until &&
           witness.silent_in_calm < kAwaitFor;
  const Duration kept_for = now < cut_until_       ? kRememberedFor
                            : now < awaited_until_ ? kReportedWithin + kAwaitFor
                                                   : kReportedWithin;
  return now >= witness.dossier_due && now - witness.heard <= kept_for;
}

std::vector<const Witness*> Absentees::own(Instant now) const {
  std::vector<const Witness*> absent;
  for (const auto& [vehicle, witness] : roll_.all) {
    if (is_missing(witness, now)) absent.push_back(&witness);
  }
  std::ranges::sort(absent, {}, [](const Witness* witness) { return witness->member.vehicle; });
  return absent;
}

Whereabouts Absentees::whereabouts_of(const Witness& witness, Instant now) const {
  const Member& member = witness.member;
  // As of the next round.
  const Duration silent = witness.silence(now) + tracker::kShortestInterval;
  Whereabouts disc =
      Whereabouts::after(std::min(silent, kRememberedFor), member.place, member.speed_mps, member.range_m);
  disc.ground = &ground_;
  if (member.lacks_dossier) disc.reporting = member.vehicle;
  return disc;
}

void Absentees::find_missing(Instant now) {
  missing_.clear();
  for (const Witness* witness : own(now)) missing_.push_back(whereabouts_of(*witness, now));
  missing_ = gathered(std::move(missing_), kMostApart);
  told_ = gathered(missing_, kMostTold);
}

std::vector<Member> Absentees::to_hand_on(Instant now) const {
  std::vector<Member> members;
  if (missing_.empty()) return members;
  for (const Witness* witness : own(now)) {
    Member member = witness->member;
    member.silent = witness->silence(now);
    if (member.silent <= kRememberedFor && (member.lacks_dossier || now < cut_until_))
      members.push_back(member);
  }
  return members;
}

bool Absentees::is_kept_from_dossier(VehicleId vehicle) const {
  return contains(missing_, std::optional(vehicle), &Whereabouts::reporting) ||
         contains(beyond_, std::optional(vehicle), &Whereabouts::reporting);
}

bool Absentees::has_spoken(VehicleId vehicle) const {
  const Witness* witness = roll_.find(vehicle);
  return witness != nullptr && witness->word.has_lapsed && roll_.latest <= witness->say_until;
}

bool Absentees::are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const {
  // Most share their ground, which is slow to search. It is known to lie between these distances.
  const Area* ground = nullptr;
  float beyond_m = 0;
  float nearer_m = 0;
  bool supposed = false;
  for (const std::vector<Whereabouts>* some : {&missing_, &beyond_}) {
    for (const Whereabouts& those : *some) {
      if (needed <= 0) return true;
      const float reach_m = std::min(those.range_m, most_range_m) + within_m;
      if (norm_squared(place - those.centre) > square(those.radius_m + reach_m)) continue;
      if (those.reporting && has_spoken(*those.reporting)) continue;
      if (those.ground != ground)
        std::tie(ground, beyond_m, nearer_m) = std::tuple(those.ground, -1, INFINITY);
      if (reach_m > beyond_m && reach_m < nearer_m)
        (those.ground->comes_within(reach_m, place) ? nearer_m : beyond_m) = reach_m;
      if (reach_m >= nearer_m && !(those.is_supposed && std::exchange(supposed, true)))
        needed -= those.vehicles;
    }
  }
  return needed <= 0;
}

bool Absentees::lacks_region_at(Vec2 place) const {
  return std::ranges::any_of(beyond_, [&](const Whereabouts& those) {
    return those.radius_m == Whereabouts::kAnywhere && those.ground->contains(place);
  });
}

bool Absentees::is_one_near(Vec2 place) const {
  const auto reaches = [place](const Whereabouts& those) {
    return those.radius_m < Whereabouts::kAnywhere && those.reaches(place);
  };
  return std::ranges::any_of(missing_, reaches) || std::ranges::any_of(beyond_, reaches);
}

}  // namespace harborline::witnesses
