#include "fusion/wholes.h"

#include <absl/container/inlined_vector.h>

#include "base/contains.h"
#include "model/footprint.h"
#include "tracker/track.h"

namespace harborline::fusion {
namespace {

using sight::Figure;
using sight::Listing;
using sight::Look;
using sight::LookList;

// A person this far outside a group's box may still be of it, and so may a part of a vehicle at the second.
constexpr float kGroupMarginM = 0.6F;
constexpr float kPartMarginM = 1;
// The longest stretch of a body in which nothing is seen. More lets a box shelter a lie, and less blames
// those who see more of a body than the witnesses do.
constexpr float kEmptyM = 2.5F;
// Parts of one vehicle are at most this far apart. More lets a box swallow the next in a queue.
constexpr float kCouplingM = 1.2F;
// Only what is coupled follows so closely, up to this gap, or keeps any such gap at this speed.
constexpr float kCoupledHeadwayS = 0.4F;
constexpr float kLongestCouplingM = 3.5F;
constexpr float kTowingMps = 4;
// The most that a car tows.
constexpr Size kLargestCaravan{8.5F, 2.8F, 3.2F};
// A box round a part has at least this share of its width and height.
constexpr float kLeastGirthShare = 0.65F;
constexpr float kNarrowestTruckM = 2.2F;
constexpr float kLongestLorryM = 19;

// A box, as the report or the witnesses give it.
struct Part {
  Look* look;
  Figure figure;
  Footprint ground;

  Part(Look& of, const Figure& given, Vec2 likely_axis)
      : look(&of),
        figure(given),
        ground{given.position, given.axis != Vec2{} ? given.axis : likely_axis,
               size_or_typical(given.size, apparent_class(given.kind, given.size.length))} {}

  Vec2 point(float share) const { return ground.centre + ground.axis * (share * ground.size.length); }
  float speed_mps() const { return figure.has_velocity ? norm(figure.velocity) : 0; }
  bool is_group() const { return tracker::is_group(figure.kind, figure.size); }
  bool is_train() const { return ground.size.length > tracker::kLongestVehicleM; }
  bool is_vehicle() const { return !is_small(family_of(apparent_class(figure.kind, figure.size.length))); }
  bool is_car() const { return figure.kind == ObjectClass::kCar && figure.size.height < kHighestCarM; }
};
using Parts = absl::InlinedVector<Part, 6>;

bool is_listed(const Look& look) { return claims(look) || lists(look); }
bool is_borne_out(const Look& look) { return look.others.seen >= 2 && look.others.seen > look.others.missed; }

bool move_alike(const Figure& one, const Figure& other) {
  return !one.has_velocity || !other.has_velocity || tracker::move_alike(one.velocity, other.velocity);
}

// Whether the part is of the box's sort, and stands on its ground. Of a train, each sees another stretch.
bool holds(const Part& whole, const Part& part) {
  if (whole.is_group()) {
    const Vec2 offset = part.ground.centre - whole.ground.centre;
    const float longest_m = std::max(whole.figure.size.length, whole.figure.size.width);
    return part.figure.kind == ObjectClass::kPedestrian &&
           norm(offset) < std::min(longest_m, tracker::kLongestGroupM) / 2 + kGroupMarginM &&
           tracker::box_holds(whole.figure.size, whole.figure.axis, offset, kGroupMarginM);
  }
  if (!part.is_vehicle() || !move_alike(whole.figure, part.figure)) return false;
  const auto is_contained = [&](float share) {
    return whole.ground.distance_to(part.point(share)) < kPartMarginM;
  };
  if (whole.is_train() && std::abs(cross(whole.ground.axis, part.ground.axis)) < tracker::kCrossingSine)
    return std::ranges::any_of(std::array{-0.4F, -0.2F, 0.0F, 0.2F, 0.4F}, is_contained);
  return is_contained(0) && is_contained(-0.2F) && is_contained(0.2F) &&
         (is_contained(-0.4F) || is_contained(0.4F));
}

bool has_girth_of(const Part& box, const Part& other) {
  return box.ground.size.width >= kLeastGirthShare * other.figure.size.width &&
         box.ground.size.height >= kLeastGirthShare * other.figure.size.height;
}

// A car and another vehicle may just be in line, unless it could tow that: as a caravan, or else at speed.
bool may_be_queueing(const Part& car, const Part& other) {
  const Size size = other.ground.size;
  const bool towable = size.length < kLargestCaravan.length && size.height < kLargestCaravan.height;
  const bool caravan = !other.is_car() && dot(other.ground.centre - car.ground.centre, car.ground.axis) < 0;
  return car.is_car() && !(towable && (caravan || other.figure.kind == ObjectClass::kUnknown ||
                                       car.speed_mps() > kTowingMps));
}

// Whether an end of the one touches the other, at any angle. Vehicles side by side never do.
bool is_hitched_to(const Part& one, const Part& other) {
  // A load is left out of the list, where a box round two vehicles covers both. So only a box may span a gap.
  const bool is_load = one.look->listing == Listing::kOwnBody || other.look->listing == Listing::kOwnBody;
  const float gap_m = is_load ? 0 : std::min(kCoupledHeadwayS * one.speed_mps(), kLongestCouplingM);
  return std::ranges::any_of(std::array{-0.5F, 0.5F}, [&](float end) {
    const Vec2 hitch = one.point(end);
    const Vec2 to_other =
        other.point(dot(hitch - other.ground.centre, other.ground.axis) < 0 ? -0.5F : 0.5F) - hitch;
    return other.ground.distance_to(hitch) < kCouplingM ||
           (norm(to_other) < gap_m && std::abs(cross(to_other, one.ground.axis)) < kCouplingM);
  });
}

bool are_linked(const Part& one, const Part& other) {
  if (!one.is_vehicle() && !other.is_vehicle())
    return norm(one.ground.centre - other.ground.centre) <
           kEmptyM + std::max(one.figure.size.length, other.figure.size.length) / 2;
  if (holds(one, other) || holds(other, one)) return true;
  const bool known = one.look->others.seen >= 2 || other.look->others.seen >= 2 || is_listed(*other.look);
  return move_alike(one.figure, other.figure) && (is_hitched_to(one, other) || is_hitched_to(other, one)) &&
         !(known && (may_be_queueing(one, other) || may_be_queueing(other, one)));
}

// Keeps the parts that short steps link to the first. Returns whether that is all of them. Anybody can invent
// a box between two vehicles, so one that is not borne out links nothing further.
bool keep_one_body(Parts& parts) {
  if (parts.empty()) return false;
  auto linked = parts.begin() + 1;
  for (auto next = parts.begin(); next != linked; ++next) {
    if (next->is_vehicle() && !is_listed(*next->look) && !is_borne_out(*next->look)) continue;
    linked = std::partition(linked, parts.end(), [&](const Part& other) { return are_linked(*next, other); });
  }
  const bool all = linked == parts.end();
  parts.erase(linked, parts.end());
  return all;
}

float span_m(const Parts& parts, auto counts) {
  float span = 0;
  for (const Part& one : parts) {
    for (const Part& other : parts) {
      if (!counts(*one.look) || !counts(*other.look)) continue;
      span = std::max(span, norm(one.ground.centre - other.ground.centre) +
                                (one.ground.size.length + other.ground.size.length) / 2);
    }
  }
  return span;
}

bool covers_middle(const Part& one, const Part& of) {
  return one.ground.distance_to(of.ground.centre) < kEmptyM;
}

// Whether those of the parts that count take up all of the box. Of a train, its middle will do.
bool fill(const Parts& parts, const Part& whole, auto counts) {
  const float span = span_m(parts, counts);
  const auto is_in_the_middle = [&](const Part& part) {
    return counts(*part.look) && covers_middle(part, whole);
  };
  return std::max(whole.figure.size.length, whole.figure.size.width) < span + kEmptyM ||
         (span > tracker::kLongestVehicleM && std::ranges::any_of(parts, is_in_the_middle));
}

// The boxes near the whole that `figure_of` gives and `belongs` accepts. Its own track's comes first, or else
// the nearest.
Parts gather(const Part& whole, float reach_m, const LookList::Near& looks, auto figure_of, auto belongs) {
  Parts parts;
  for (Look& look : looks) {
    if (norm_squared(look.reference.position - whole.ground.centre) >
        square(reach_m + look.reference.size.length / 2))
      continue;
    if (const std::optional<Figure> figure = figure_of(look)) {
      if (const Part part(look, *figure, whole.ground.axis); belongs(part)) parts.push_back(part);
    }
  }
  std::ranges::sort(parts, {}, [&](const Part& part) {
    return part.look == whole.look ? -1 : norm_squared(part.ground.centre - whole.ground.centre);
  });
  return parts;
}

// The sighting is then right in place, length and heading. A box round parts at an angle is wider than they.
void accept(Look& look, bool may_be_wider, LookList& looks) {
  Figure& reference = look.reference;
  reference.position = look.claim.position;
  if (reference.axis != Vec2{}) reference.axis = look.claim.axis;
  if (reference.size.length > 0 && look.claim.size.length > 0) {
    reference.size.length = look.claim.size.length;
    if (may_be_wider) reference.size.width = look.claim.size.width;
  }
  looks.note(look);
}

void excuse(Look& look) {
  if (look.listing == Listing::kNone) look.listing = Listing::kExcused;
}

// It stands where witnesses see something, so it is no phantom, though few list it just so.
void set_aside(Look& look) {
  if (look.listing != Listing::kListed || look.others.seen >= 2) return;
  look.listing = Listing::kExcused;
  look.claim = {};
}

// A box over several vehicles that it does not stand for is a false account of one, and the rest are missed.
// On a track of its own it would shade them all.
void pin_on_one(Look& look, const Parts& held, LookList& looks) {
  const auto is_missed = [](const Part& part) {
    return part.look->listing == Listing::kNone && is_borne_out(*part.look);
  };
  if (std::ranges::count_if(held, is_missed) < 2) return;
  Look& one = *std::ranges::max(held, {}, [&](const Part& part) {
                 return std::pair(is_missed(part), part.look->object);
               }).look;
  one.listing = Listing::kListed;
  one.claim = look.claim;
  looks.note(one);
  set_aside(look);
}

bool is_bent(const Parts& parts) {
  return std::ranges::any_of(parts, [&](const Part& part) {
    return std::abs(cross(part.ground.axis, parts.front().ground.axis)) > tracker::kCrossingSine / 4;
  });
}

// Whether the vehicle may tow or carry the part. One that is in line ahead of it is just the next in a queue.
bool may_be_load(const Part& body, const Part& part) {
  const Vec2 offset = part.ground.centre - body.ground.centre;
  const bool crosswise = std::abs(cross(body.ground.axis, part.ground.axis)) > tracker::kCrossingSine;
  const bool ahead = dot(offset, body.ground.axis) > body.ground.size.length / 2;
  return part.is_vehicle() && !part.is_car() && (ahead || crosswise ? !body.is_car() && crosswise : true) &&
         (norm(offset) < tracker::kLongestVehicleM || body.speed_mps() > kTowingMps);
}

// The report gives one box, or its vehicle's own, where witnesses may give several.
void match_whole(Look& look, LookList& looks) {
  const Part whole(look, look.claim, look.likeliest().axis);
  const Part seen(look, look.others.seen > 0 ? look.likeliest() : look.claim, whole.ground.axis);
  if (!whole.is_group() && whole.ground.axis == Vec2{}) return;
  // Only witnesses say how far its body reaches.
  const bool own = look.listing == Listing::kOwnBody && look.others.seen > 0;
  Part body = seen;
  body.ground.axis = seen.ground.axis * std::copysign(1.0F, dot(seen.ground.axis, whole.ground.axis));
  const float aside_m =
      own || whole.is_group() || whole.is_train() ? INFINITY : whole.ground.size.width / 2 + kEmptyM / 2;
  const auto as_others_see = [&](const Look& other) -> std::optional<Figure> {
    if (std::abs(cross(other.reference.position - whole.ground.centre, whole.ground.axis)) > aside_m)
      return std::nullopt;
    const bool counts = !is_listed(other) || (other.others.seen > 0 && (&other == &look || whole.is_group()));
    return counts ? std::optional(other.likeliest()) : std::nullopt;
  };
  const auto belongs = [&](const Part& part) {
    if (own && (part.look == &look || may_be_load(body, part))) return true;
    // What one vehicle alone adds to the end of a box is no part of it, and is denied if it is in view.
    if (part.look->others.seen < 2 && part.look != &look && !part.is_train() &&
        part.ground.outreaches(whole.ground))
      return false;
    return holds(whole, part) &&
           (whole.is_group() || part.look->others.seen < 2 || has_girth_of(whole, part) ||
            (part.look != &look && look.others.seen > 0 && holds(seen, part)));
  };
  const float reach_m = own ? sight::kLookRangeM : whole.ground.size.length / 2 + kEmptyM;
  const float touches_m = norm(body.ground.centre - whole.ground.centre) +
                          (body.ground.size.length + body.ground.size.width) / 2 + kCouplingM;
  const auto among = [&](const LookList::Near& near) {
    return gather(whole, reach_m, near, as_others_see, belongs);
  };
  // Only a train holds a part without holding its centre.
  const Vec2 centre = whole.ground.centre;
  const float corner_m = norm({whole.ground.size.length, whole.ground.size.width}) / 2;
  Parts held;
  Parts parts = among(own || whole.is_train() ? looks.reaching(centre, own ? touches_m : reach_m)
                                              : looks.near(centre, corner_m + kPartMarginM));
  // It may tow a whole train, but only if something touches it.
  const auto is_towed = [&](const Part& part) { return part.look != &look && are_linked(body, part); };
  if (own && std::ranges::any_of(parts, is_towed)) parts = among(looks.reaching(centre, reach_m));
  if (parts.empty()) return;
  if (own) parts.front() = body;
  // Each may see another stretch of a train, and denies none that its own box covers.
  for (const Part& part : parts) {
    if (whole.is_train() && !is_borne_out(*part.look) && covers_middle(whole, part)) excuse(*part.look);
  }
  if (look.listing == Listing::kListed && look.others.seen == 0 && !whole.is_group()) held = parts;
  if (!keep_one_body(parts) && whole.is_group()) return;
  const auto is_seen = [](const Look& one) { return one.others.seen > 0; };
  const bool filled = fill(parts, whole, is_seen);
  const bool several = parts.size() > 1 || (!parts.empty() && parts.front().is_train());
  // A box that is on no witness's track stands for several only if it covers just their ground.
  if (!whole.is_group() && !(several && (filled || parts.front().look == &look)))
    return pin_on_one(look, held, looks);
  for (const Part& part : parts) {
    if (!part.is_train()) excuse(*part.look);
  }
  if (whole.is_group()) return;
  // A tractor may give its own size, or that of all that it tows.
  const bool is_of_several =
      whole.is_train() || whole.ground.size.length > seen.ground.size.length + kEmptyM / 2;
  if (is_of_several && filled) accept(look, is_bent(parts), looks);
  if (fill(parts, whole, is_borne_out)) set_aside(look);
}

// Others give one box, where the report may give several, or the stretch of a train that is in its view.
void match_parts(Look& look, LookList& looks) {
  const Part whole(look, look.likeliest(), look.claim.axis);
  const auto as_listed = [&](const Look& other) -> std::optional<Figure> {
    if (is_listed(other)) return other.claim;
    // It may see only one of a group.
    return whole.is_group() && &other != &look && other.others.seen >= 2 ? std::optional(other.reference)
                                                                         : std::nullopt;
  };
  const float reach_m = whole.ground.size.length / 2 + kEmptyM + (whole.is_train() ? sight::kLookRangeM : 0);
  Parts parts = gather(whole, reach_m, looks.reaching(whole.ground.centre, reach_m, !whole.is_group()),
                       as_listed, [&](const Part& part) { return holds(whole, part); });
  const auto any = [&](auto test) { return std::ranges::any_of(parts, test); };
  if (!any([](const Part& part) { return is_listed(*part.look); })) return;
  const auto all = [](const Look& /*look*/) { return true; };
  if (whole.is_group()) {
    if (look.others.seen >= 2 || (keep_one_body(parts) && fill(parts, whole, all)))
      look.listing = Listing::kExcused;
    return;
  }
  const bool known_train = whole.is_train() && is_borne_out(look);
  if (!known_train) keep_one_body(parts);
  const bool is_stretch = known_train && span_m(parts, all) >= kLongestCarM;
  const bool same_ground =
      (is_stretch || ((parts.size() > 1 || parts.front().is_train()) && fill(parts, whole, all))) &&
      any([&](const Part& part) { return has_girth_of(part, whole); });
  // Where witnesses list the parts too, the report answers for each of those.
  const bool in_parts = look.others.seen >= 2 && any([&](const Part& part) {
                          return part.look != &look && is_borne_out(*part.look) && !part.is_car();
                        });
  if (same_ground || in_parts) excuse(look);
  if (!same_ground || !is_borne_out(look)) return;
  for (const Part& part : parts) {
    if (!covers_middle(whole, part)) continue;
    if (part.look == &look) accept(look, is_bent(parts), looks);
    if (part.look != &look && (!whole.is_train() || !part.is_car())) set_aside(*part.look);
  }
}

// Most of a train is far off or behind something, so one that is missed is looked for where it is nearest.
void cut_to_nearest_stretch(Look& look, Vec2 axis, Vec2 sensor, LookList& looks) {
  Figure& train = look.reference;
  const float play_m = (train.size.length - tracker::kLongestVehicleM) / 2;
  if (play_m <= 0 || axis == Vec2{}) return;
  train.position += axis * std::clamp(dot(sensor - train.position, axis), -play_m, play_m);
  train.size.length = tracker::kLongestVehicleM;
  looks.note(look);
}

// Any vehicle's box on a train's ground may be all that this sensor makes of it.
void look_for_lone_train(Look& look, Vec2 sensor, LookList& looks) {
  const Part train(look, look.likeliest(), {});
  const auto may_be_of_it = [&](const Look& other) {
    const Part part(look, other.claim, train.ground.axis);
    return is_listed(other) && (part.is_vehicle() || other.claim.kind == ObjectClass::kUnknown) &&
           train.ground.distance_to(part.ground.centre) < kPartMarginM;
  };
  const std::span<Look> claimed = looks.claimed();
  const auto piece = std::ranges::find_if(claimed, may_be_of_it);
  if (piece == claimed.end()) return cut_to_nearest_stretch(look, train.ground.axis, sensor, looks);
  // One that lists a stretch of it still answers for its middle, if that is in view.
  if (piece->claim.size.length < kLongestCarM) excuse(look);
}

// It is as wide as a truck, and no more than half as long as one may be.
bool may_be_an_end(const Figure& figure) {
  return figure.size.width >= kNarrowestTruckM && figure.size.length < kLongestLorryM / 2 &&
         figure.size.length > 0;
}

// Whether a sensor at this offset from a box sees only its back, if the box lies along that way.
bool is_behind(Vec2 sensor, Vec2 way) {
  return (dot(sensor, way) < 0) & (std::abs(cross(sensor, way)) < tracker::kCrossingSine * norm(sensor));
}

// All that a truck may cover whose witnesses see one end of it. Its axis points away from them. Nothing if
// two see it from elsewhere, and so know its length.
std::optional<Footprint> ground_behind(const Part& end, std::span<const Account> witnesses) {
  const auto count = [&](Vec2 way, bool behind) {
    return std::ranges::count_if(witnesses, [&](const Account& one) {
      return (one.size.length < end.ground.size.length + kEmptyM) &
             (is_behind(one.standpoint - end.ground.centre, way) == behind);
    });
  };
  const Vec2 axis = end.ground.axis;
  const Vec2 way = count(axis, true) > count(axis * -1, true) ? axis : axis * -1;
  if (count(way, false) >= std::min<int>(count(way, true), 2)) return std::nullopt;
  return Footprint{end.ground.centre + way * ((kLongestLorryM - end.ground.size.length) / 2),
                   way,
                   {kLongestLorryM, end.ground.size.width}};
}

// Those that see only one end of a truck can't say how long it is, or that it has no other. So a vehicle that
// sees it from elsewhere may list all of it, or its other end, anywhere on the ground behind.
void match_end(Look& look, const Figure& seen, Vec2 sensor, LookList& looks) {
  const bool missed = look.listing == Listing::kNone;
  if (!missed && look.claim.size.length < seen.size.length + kEmptyM / 2) return;
  const auto is_near = [&](const Look& listed) {
    return listed.claim.size.width >= kNarrowestTruckM &&
           norm_squared(listed.claim.position - seen.position) < square(kLongestLorryM);
  };
  if (std::ranges::none_of(looks.claimed(), is_near)) return;
  const std::span<const Account> witnesses = looks.accounts_of(look);
  const Part end(look, seen, look.claim.axis);
  const std::optional<Footprint> behind = ground_behind(end, witnesses);
  if (!behind || is_behind(sensor - seen.position, behind->axis)) return;
  const auto is_the_rest = [&](Look& listed) {
    const Part own(listed, listed.claim, behind->axis);
    if (!lists(listed) || !has_girth_of(own, end) || !move_alike(seen, own.figure) ||
        std::max(behind->distance_to(own.point(0.5F)), behind->distance_to(own.point(-0.5F))) > kPartMarginM)
      return false;
    // A witness that lists both has seen that they are two.
    const auto lists_both = [&](const Account& one) {
      return contains(witnesses, one.voter, &Account::voter);
    };
    return holds(own, end) ||
           (may_be_an_end(own.figure) && is_behind(sensor - own.ground.centre, behind->axis * -1) &&
            std::ranges::none_of(looks.accounts_of(listed), lists_both));
  };
  if (missed && std::ranges::any_of(looks.claimed(), is_the_rest)) excuse(look);
  if (!missed && is_the_rest(look)) accept(look, false, looks);
}

bool is_a_whole(const Figure& figure) {
  return tracker::is_group(figure.kind, figure.size) |
         ((size_or_typical(figure.size, figure.kind).length >= kLongestCarM) &
          (figure.kind != ObjectClass::kPedestrian));
}

}  // namespace

void match_bodies(LookList& looks, Vec2 sensor, std::span<const std::uint16_t> lone_trains) {
  for (Look& look : looks.claimed()) {
    if (is_listed(look) && (look.listing == Listing::kOwnBody || is_a_whole(look.claim)))
      match_whole(look, looks);
  }
  for (Look& look : looks) {
    const Figure seen = look.likeliest();
    if (may_be_an_end(seen)) match_end(look, seen, sensor, looks);
    if (!is_a_whole(seen) && look.reference.size.length <= tracker::kLongestVehicleM) continue;
    const bool shorter = claims(look) && look.claim.size.length < seen.size.length - kEmptyM &&
                         !is_small(family_of(apparent_class(seen.kind, seen.size.length)));
    if ((look.listing == Listing::kNone || shorter) && is_a_whole(seen)) match_parts(look, looks);
    if (look.listing != Listing::kNone) continue;
    if (is_borne_out(look)) cut_to_nearest_stretch(look, look.reference.axis, sensor, looks);
    if (contains(lone_trains, look.slot)) look_for_lone_train(look, sensor, looks);
  }
}

}  // namespace harborline::fusion
