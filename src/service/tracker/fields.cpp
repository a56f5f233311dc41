#include "tracker/fields.h"

#include "base/vectorised.h"

namespace harborline::tracker {
namespace {

// A witness bears out what a scene shows if its own account is within these. Wider leaves fewer honest fields
// in doubt, and lets one that is borne out be farther off.
constexpr float kSameSideShare = 0.2F;
constexpr float kSameSideM = 0.3F;
constexpr float kSameAxisSine = 0.35F;  // 20 degrees.
constexpr float kSameVelocityMps = 1;
constexpr float kSameVelocityShare = 0.125F;  // Of the speed, in addition.
// One vehicle may pull a mean's side by this share. Less shows medians more often.
constexpr float kSlightShare = 0.005F;

using Witnesses = std::span<const Account>;

struct Poll {
  int giving = 0;
  int agreeing = 0;

  void count(bool gives, bool agrees) {
    giving += gives;
    agreeing += gives & agrees;
  }
  // Witnesses that a fault keeps from being heard may all be against.
  bool carries(const Track& track) const {
    return (agreeing >= 2) & (2 * agreeing > giving + track.unheard_seen);
  }
};

// Each is zero if it was not given.
Floats sides_in(const Account& one) { return lanes_of(one.size) * static_cast<float>(!one.on_trial); }

struct SizePoll : Poll {
  // Two of the witnesses that agree on each side, and a third of them, give no more, and as many no less.
  bool is_central = false;

  SizePoll(Witnesses witnesses, Floats shown) {
    const Floats within_m = greater(kSameSideShare * shown, Floats{} + kSameSideM);
    Ints same{}, below{}, above{};
    for (const Account& one : witnesses) {
      const Floats given = sides_in(one);
      const Ints is_same = (given > 0) & (greater(given - shown, shown - given) <= within_m);
      count(given[0] > 0, !any_of((given != 0) & ~is_same));
      same -= is_same;
      below -= is_same & (given <= shown * (1 + kSlightShare));
      above -= is_same & (given >= shown * (1 - kSlightShare));
    }
    is_central = !any_of((same > 0) & (lesser(below, above) < greater(Ints{} + 2, same / 3)));
  }
};

// What is shown where no witness gives a box: the last that was borne out, or else its class's. A tie between
// classes goes to the larger.
Size unspoken_box(Witnesses witnesses, const Track& track) {
  if (track.agreed_size.length > 0) return track.agreed_size;
  if (track.tally.ballot.seen < 2) return {};
  const auto& votes = track.tally.names.classes;
  Size box = typical_size(track.kind);
  for (const Account& account : witnesses) {
    const bool ties =
        account.kind != ObjectClass::kUnknown && votes[raw(account.kind)] >= votes[raw(track.kind)];
    if (ties && typical_size(account.kind).length > box.length) box = typical_size(account.kind);
  }
  return box;
}

// Each side is the upper median of those given, whoever came first. So no one vehicle makes it less than all
// the others do, and a tie errs on the safe side.
Floats median_box(Witnesses witnesses, const Track& track) {
  Ints given{};
  for (const Account& one : witnesses) given -= sides_in(one) > 0;
  Floats too_small{};
  Floats median = Floats{} + INFINITY;
  for (const Account& one : witnesses) {
    const Floats tried = sides_in(one);
    const Ints open = (tried > too_small) & (tried < median);
    if (!any_of(open)) continue;
    Ints larger{};
    for (const Account& other : witnesses) larger -= sides_in(other) > tried;
    median = open & (2 * larger < given) ? tried : median;
    too_small = open & (2 * larger >= given) ? tried : too_small;
  }
  // One vehicle's word makes no more than a large truck of what others see and don't name.
  const bool unnamed = track.kind == ObjectClass::kUnknown;
  const Floats most_m = kSizeSpread * sides_of({}, unnamed ? ObjectClass::kTruck : track.kind);
  // The larger of two is one vehicle's word, which doesn't outweigh a class that three see.
  median = (given == 2) & (median > most_m) & mask_if(track.tally.ballot.seen >= 3) ? too_small : median;
  const Floats own =
      unnamed && track.tally.ballot.seen >= 2 ? lesser(lanes_of(track.size), most_m) : lanes_of(track.size);
  return given < 2 ? greater(own, lanes_of(unspoken_box(witnesses, track))) : median;
}

void settle_size(Witnesses witnesses, Track& track) {
  // The mean is steadier than the median, which saves scenes bytes.
  Floats shown = lanes_of(track.size);
  SizePoll sizes(witnesses, shown);
  if ((sizes.agreeing < 3) | !sizes.carries(track) | !sizes.is_central) {
    shown = median_box(witnesses, track);
    sizes = SizePoll(witnesses, shown);
  }
  track.shown_size = size_of(shown);
  track.borne_out.size = sizes.carries(track);
  track.firm_size = track.borne_out.size && sizes.agreeing >= 3;
  if (track.borne_out.size) track.agreed_size = track.shown_size;
  // A longer box that holds the track has its middle elsewhere, until the track has followed it there.
  const auto gives_it = [&](const Account& one) { return one.size.length >= kPartShare * shown[0]; };
  const auto gives_it_here = [&](const Account& one) {
    return gives_it(one) & (norm(one.offset) < track.parameters().merge_m);
  };
  if ((kPartShare * shown[0] < track.size.length) | (shown[0] > kLongestVehicleM) ||
      std::ranges::any_of(witnesses, gives_it_here) == std::ranges::any_of(witnesses, gives_it))
    return;
  if (sizes.agreeing >= 2) track.agreed_size = track.shown_size;
  track.shown_size = track.size;
  track.borne_out.size = track.firm_size = false;
}

void settle_the_rest(Witnesses witnesses, Vec2 velocity, Track& track) {
  const float speed_mps = norm(velocity);
  const float within_m2 = square(kSameVelocityMps + kSameVelocityShare * speed_mps);
  Poll classes, velocities, courses, headings;
  for (const Account& one : witnesses) {
    if (one.on_trial) continue;
    const bool moves_alike = norm_squared(one.velocity - velocity) <= within_m2;
    classes.count((one.kind != ObjectClass::kUnknown) & !one.own_body, one.kind == track.kind);
    velocities.count(one.has_velocity, moves_alike);
    courses.count(one.moves_so, moves_alike);
    headings.count(norm_squared(one.axis) > 0, std::abs(cross(one.axis, track.axis())) <= kSameAxisSine);
  }
  BorneOut& borne_out = track.borne_out;
  borne_out.kind = classes.carries(track);
  borne_out.velocity = velocities.carries(track) & (courses.agreeing >= 2);
  // By the headings that they give or, where fewer than two give one, by the way that they see it move.
  const bool moves_along = borne_out.velocity & (speed_mps > kHeadingFromSpeedMps) &
                           (std::abs(cross(velocity, track.axis())) <= kSameAxisSine * speed_mps);
  borne_out.heading = headings.carries(track) | ((headings.giving < 2) & moves_along);
}

// Whether one vehicle's word makes a road user of what, for all that the others say, may be a bollard.
bool is_one_vehicles_road_user(Witnesses witnesses, Vec2 velocity, const Track& track) {
  const auto is_road_user = [](const Account& one) {
    return !one.on_trial && apparent_class(one.kind, one.size.length) != ObjectClass::kUnknown;
  };
  return apparent_class(track.kind, track.shown_size.length) != ObjectClass::kUnknown &&
         std::ranges::count_if(witnesses, is_road_user) == 1 &&
         std::ranges::none_of(witnesses, &Account::own_body) &&
         !(track.tally.ballot.bears_out(kVelocity) && norm(velocity) > 2 * kUnprovedMps);
}

}  // namespace

HARBORLINE_VECTORISED void settle_fields(const Accounts& accounts, Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) {
    if (!accounts.are_new(slot)) continue;
    Track& track = tracks[slot];
    const Witnesses witnesses = accounts.of(slot, track);
    settle_size(witnesses, track);
    settle_the_rest(witnesses, tracks.velocity(slot), track);
    track.shown_by_several =
        track.tally.ballot.seen >= 2 && !is_one_vehicles_road_user(witnesses, tracks.velocity(slot), track);
  }
}

}  // namespace harborline::tracker
