#include "tracker/fields.h"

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

constexpr std::array kSides{&Size::length, &Size::width, &Size::height};

using Witnesses = std::span<const Account>;

struct Poll {
  int giving = 0;
  int agreeing = 0;

  // Witnesses that a fault keeps from being heard may all be against.
  bool carries(const Track& track) const {
    return agreeing >= 2 && 2 * agreeing > giving + track.unheard_seen;
  }
};

Poll poll(Witnesses witnesses, auto gives, auto agrees) {
  Poll result;
  for (const Account& account : witnesses) {
    const bool given = !account.on_trial && gives(account);
    result.giving += given;
    result.agreeing += given & agrees(account);
  }
  return result;
}

Poll poll_class(Witnesses witnesses, ObjectClass kind) {
  return poll(
      witnesses, [](const Account& one) { return one.kind != ObjectClass::kUnknown && !one.own_body; },
      [&](const Account& one) { return one.kind == kind; });
}

bool is_same_side(float given_m, float shown_m) {
  return std::abs(given_m - shown_m) <= std::max(kSameSideShare * shown_m, kSameSideM);
}

Poll poll_size(Witnesses witnesses, Size size) {
  return poll(
      witnesses, [](const Account& one) { return one.size.length > 0; },
      [&](const Account& one) {
        return std::ranges::all_of(kSides, [&](const auto side) {
          return one.size.*side == 0 || is_same_side(one.size.*side, size.*side);
        });
      });
}

// Whether two of the witnesses that agree on a box, and a third of them, give no more than each side of the
// box, and as many no less.
bool is_central(Witnesses witnesses, Size size) {
  return std::ranges::all_of(kSides, [&](const auto side) {
    const auto gives = [&](const Account& one) {
      return one.size.*side > 0 && is_same_side(one.size.*side, size.*side);
    };
    const Poll below = poll(witnesses, gives, [&](const Account& one) {
      return one.size.*side <= size.*side * (1 + kSlightShare);
    });
    const Poll above = poll(witnesses, gives, [&](const Account& one) {
      return one.size.*side >= size.*side * (1 - kSlightShare);
    });
    return below.giving == 0 || std::min(below.agreeing, above.agreeing) >= std::max(2, below.giving / 3);
  });
}

bool is_velocity_borne_out(Witnesses witnesses, const Track& track, Vec2 velocity) {
  const float within_m2 = square(kSameVelocityMps + kSameVelocityShare * norm(velocity));
  const auto agrees = [&](const Account& one) { return norm_squared(one.velocity - velocity) <= within_m2; };
  return poll(witnesses, std::mem_fn(&Account::has_velocity), agrees).carries(track) &&
         poll(witnesses, std::mem_fn(&Account::moves_so), agrees).agreeing >= 2;
}

// By the headings that they give or, where fewer than two give one, by the way that they see it move.
bool is_axis_borne_out(Witnesses witnesses, const Track& track, Vec2 borne_out_velocity) {
  const Vec2 axis = track.axis();
  const Poll headings = poll(
      witnesses, [](const Account& one) { return one.axis != Vec2{}; },
      [&](const Account& one) { return std::abs(cross(one.axis, axis)) <= kSameAxisSine; });
  if (headings.giving >= 2) return headings.carries(track);
  const float speed_mps = norm(borne_out_velocity);
  return speed_mps > kHeadingFromSpeedMps &&
         std::abs(cross(borne_out_velocity, axis)) <= kSameAxisSine * speed_mps;
}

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
Size median_box(Witnesses witnesses, const Track& track) {
  const Size unspoken = unspoken_box(witnesses, track);
  // One vehicle's word makes no more than a large truck of what others see and don't name.
  const ObjectClass bounding_class = track.kind == ObjectClass::kUnknown ? ObjectClass::kTruck : track.kind;
  thread_local std::vector<float> given_m;
  Size box;
  for (const auto side : kSides) {
    given_m.clear();
    for (const Account& account : witnesses) {
      if (!account.on_trial && account.size.*side > 0) given_m.push_back(account.size.*side);
    }
    const float most_m = kSizeSpread * typical_size(bounding_class).*side;
    if (given_m.size() < 2) {
      const bool is_bounded = track.kind == ObjectClass::kUnknown && track.tally.ballot.seen >= 2;
      box.*side = std::max(std::min(track.size.*side, is_bounded ? most_m : INFINITY), unspoken.*side);
      continue;
    }
    const auto middle = given_m.begin() + std::ssize(given_m) / 2;
    std::ranges::nth_element(given_m, middle);
    // The larger of two is one vehicle's word, which doesn't outweigh a class that three see.
    const bool outgrows = given_m.size() == 2 && track.tally.ballot.seen >= 3 && *middle > most_m;
    box.*side = outgrows ? given_m.front() : *middle;
  }
  return box;
}

void settle(Witnesses witnesses, Vec2 velocity, Track& track) {
  BorneOut& borne_out = track.borne_out;
  // The mean is steadier than the median, which saves scenes bytes.
  Poll sizes = poll_size(witnesses, track.size);
  track.shown_size = track.size;
  if (sizes.agreeing < 3 || !sizes.carries(track) || !is_central(witnesses, track.size)) {
    track.shown_size = median_box(witnesses, track);
    sizes = poll_size(witnesses, track.shown_size);
  }
  borne_out.size = sizes.carries(track);
  if (borne_out.size) track.agreed_size = track.shown_size;
  track.shown_by_several = track.tally.ballot.seen >= 2;
  borne_out.kind = poll_class(witnesses, track.kind).carries(track);
  borne_out.velocity = is_velocity_borne_out(witnesses, track, velocity);
  borne_out.heading = is_axis_borne_out(witnesses, track, borne_out.velocity ? velocity : Vec2{});
}

}  // namespace

void settle_fields(const Accounts& accounts, Tracks& tracks) {
  for (const Slot slot : tracks.in_id_order()) {
    if (accounts.are_new(slot)) settle(accounts.of(slot, tracks[slot]), tracks.velocity(slot), tracks[slot]);
  }
}

}  // namespace harborline::tracker
