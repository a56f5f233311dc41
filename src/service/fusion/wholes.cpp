#include "fusion/wholes.h"

#include <absl/container/inlined_vector.h>

#include "model/footprint.h"
#include "tracker/track.h"

namespace harborline::fusion {
namespace {

using trust::Figure;
using trust::Listing;
using trust::Look;

// A person this far outside a group's box may still be of it.
constexpr float kGroupMarginM = 0.6F;
// The longest stretch of a group in which nobody is seen. More lets a box shelter a lie, and less blames
// those who see more of a group than the witnesses do.
constexpr float kGroupGapM = 2.5F;
// Parts of one vehicle are at most this far apart, and out of line. More lets a box swallow the next in a
// queue.
constexpr float kCouplingM = 1.2F;
// Only what is coupled keeps so small a gap at this speed.
constexpr float kTowingMps = 4;
// A box round a part has at least this share of its width and height.
constexpr float kLeastGirthShare = 0.65F;

Footprint footprint_of(const Figure& figure) {
  return {figure.position, figure.axis, size_or_typical(figure.size, figure.kind)};
}

bool is_group(const Figure& figure) { return tracker::is_group(figure.kind, figure.size); }
bool is_claimed(const Look& look) {
  return look.claim.size.length > 0 || look.claim.kind != ObjectClass::kUnknown;
}

bool group_holds(const Figure& group, const Figure& person) {
  const Vec2 offset = person.position - group.position;
  const float longest_m = std::min(std::max(group.size.length, group.size.width), tracker::kLongestGroupM);
  return person.kind == ObjectClass::kPedestrian &&
         norm_squared(offset) < square(longest_m / 2 + kGroupMarginM) &&
         tracker::box_holds(group.size, group.axis, offset, kGroupMarginM);
}

struct Member {
  Look* look;
  Vec2 position;
  float half_m;  // Of its own box, which may be a group's too.
};
using Members = absl::InlinedVector<Member, 16>;

// The people in a group's box, as `figure_of` gives them. None, unless short steps link them all.
Members members_of(const Figure& group, std::span<Look> looks, auto figure_of) {
  Members members;
  for (Look& look : looks) {
    const std::optional<Figure> figure = figure_of(look);
    if (figure && group_holds(group, *figure))
      members.push_back({&look, figure->position, figure->size.length / 2});
  }
  if (members.empty()) return members;
  auto linked = members.begin() + 1;
  for (auto next = members.begin(); next != linked; ++next) {
    linked = std::partition(linked, members.end(), [&](const Member& other) {
      return norm(other.position - next->position) < kGroupGapM + std::max(other.half_m, next->half_m);
    });
  }
  return linked == members.end() ? members : Members{};
}

bool fill(const Members& members, const Figure& group) {
  float span_m = 0;
  for (const Member& one : members) {
    for (const Member& other : members)
      span_m = std::max(span_m, norm(one.position - other.position) + one.half_m + other.half_m);
  }
  return std::max(group.size.length, group.size.width) < span_m + kGroupGapM;
}

void excuse_members(const Figure& group, std::span<Look> looks) {
  const auto as_others_see = [](const Look& look) {
    return look.others.seen > 0 || look.listing == Listing::kNone ? std::optional(look.reference)
                                                                  : std::nullopt;
  };
  for (const Member& member : members_of(group, looks, as_others_see)) {
    if (member.look->listing == Listing::kNone) member.look->listing = Listing::kExcused;
  }
}

// A vehicle may see only one of a group, but one vehicle's box needs people to fill it.
bool lists_members(const Look& missed, std::span<Look> looks) {
  const Figure group = missed.likeliest();
  if (std::ranges::none_of(looks, [&](const Look& look) { return group_holds(group, look.claim); }))
    return false;
  const auto as_seen = [&](const Look& look) -> std::optional<Figure> {
    if (is_claimed(look)) return look.claim;
    return &look != &missed && look.others.seen >= 2 ? std::optional(look.reference) : std::nullopt;
  };
  return missed.others.seen >= 2 || fill(members_of(group, looks, as_seen), group);
}

// A stretch of a line, from a place on it.
struct Extent {
  float low_m, high_m;

  static Extent of(const Footprint& box, Vec2 origin, Vec2 axis) {
    const float middle_m = dot(box.centre - origin, axis);
    return {middle_m - box.size.length / 2, middle_m + box.size.length / 2};
  }
  float gap_to(Extent other) const { return std::max(other.low_m - high_m, low_m - other.high_m); }
  float length_m() const { return high_m - low_m; }
};

bool may_be_coupled(const Figure& whole, const Figure& part, Vec2 axis) {
  const ObjectClass kind = apparent_class(part.kind, part.size.length);
  return !is_small(family_of(kind)) && std::abs(cross(part.position - whole.position, axis)) < kCouplingM &&
         (!whole.has_velocity || !part.has_velocity ||
          norm_squared(whole.velocity - part.velocity) < square(tracker::kLoneSpeedErrorMps));
}

// Whether a box is wide and high enough to be round a part that witnesses see.
bool encloses(const Figure& claim, const Figure& part) {
  const Size given = size_or_typical(claim.size, apparent_class(claim.kind, claim.size.length));
  return given.width >= kLeastGirthShare * part.size.width &&
         given.height >= kLeastGirthShare * part.size.height;
}

// Whether witnesses see a car and another vehicle, which may just be waiting in line.
bool is_a_queue(const Look& one, const Look& other) {
  const auto is_vehicle = [](const Look& look) {
    return look.others.seen >= 2 && look.reference.kind != ObjectClass::kUnknown &&
           !(look.reference.has_velocity && norm_squared(look.reference.velocity) > square(kTowingMps));
  };
  const auto is_car = [](const Figure& figure) {
    return figure.kind == ObjectClass::kCar && figure.size.height < kHighestCarM;
  };
  return is_vehicle(one) && is_vehicle(other) && (is_car(one.reference) || is_car(other.reference));
}

// Whether what others see allows that the box which went to one object is round the other too.
bool may_span(const Look& whole, const Look& part) {
  if (whole.others.seen >= 2 && !encloses(whole.claim, whole.reference)) return false;
  return part.others.seen < 2 || (encloses(whole.claim, part.reference) && !is_a_queue(whole, part));
}

}  // namespace

void match_groups(std::span<Look> looks) {
  for (Look& look : looks) {
    if (is_group(look.claim)) excuse_members(look.claim, looks);
    if (look.listing == Listing::kNone && is_group(look.likeliest()) && lists_members(look, looks))
      look.listing = Listing::kExcused;
  }
}

void match_parts(Look& whole, std::span<Look> unlisted) {
  Figure& reference = whole.reference;
  const Figure seen = whole.likeliest();
  const Vec2 axis = seen.axis != Vec2{} ? seen.axis : whole.claim.axis;
  if (axis == Vec2{} || whole.others.seen == 0) return;
  const Extent claimed = Extent::of(footprint_of(whole.claim), seen.position, axis);
  const Extent first = Extent::of(footprint_of(seen), seen.position, axis);
  // A tractor knows its own size, and need not list its trailer.
  const bool tows = whole.listing == Listing::kOwnBody && family_of(reference.kind) == Family::kLarge;
  Extent all = first;
  for (Look& look : unlisted) {
    if (norm_squared(look.reference.position - seen.position) > square(tracker::kLongestVehicleM)) continue;
    const Figure part = look.likeliest();
    const Extent extent = Extent::of(footprint_of(part), seen.position, axis);
    const Extent joined{std::min(all.low_m, extent.low_m), std::max(all.high_m, extent.high_m)};
    const auto holds = [&](Extent box) {
      return box.gap_to(extent) < -tracker::kPartShare * extent.length_m();
    };
    const bool held = holds(claimed) && (holds(first) || may_span(whole, look));
    const bool towed = tows && family_of(part.kind) == Family::kLarge &&
                       dot(part.position - seen.position, whole.claim.axis) < 0;
    if (!(held || towed) || !may_be_coupled(seen, part, axis) || all.gap_to(extent) > kCouplingM ||
        joined.length_m() > tracker::kLongestVehicleM)
      continue;
    look.listing = Listing::kExcused;
    if (held && look.others.seen > 0) all = joined;
  }
  if (std::abs(all.length_m() - claimed.length_m()) >= std::abs(first.length_m() - claimed.length_m()))
    return;
  reference.position += axis * ((all.low_m + all.high_m) / 2);
  if (reference.size.length > 0) reference.size.length = all.length_m();
}

}  // namespace harborline::fusion
