#include "sight/decks.h"

#include "sight/kinds.h"
#include "sight/pose.h"

namespace harborline::sight {
namespace {

// Farther than this from every way off the ground, an object is on the ground whoever lists it.
constexpr float kBesideAWayM = 5;
// Two sightings this near are of one vehicle. More takes vehicles one above the other for one.
constexpr float kSameVehicleM = 1.2F;
// Of the vehicles that a companion sees within this range, the share that this one must see too.
constexpr float kComparedWithinM = 40;
constexpr float kSharedShare = 0.66F;
// A vehicle with another this near in its lane is in a queue, and one queue looks like another.
constexpr float kQueueGapM = 9;
constexpr float kHalfLaneM = 1.5F;
// So a companion in one must share this many vehicles that are in none. Fewer joins two levels by chance.
constexpr int kLeastUnqueued = 2;

bool is_among(Levels some, Levels all) { return (some & all) == some; }

Standpoint standpoint_of(const Examination& examination) {
  const bool is_on_a_road = examination.sender.station == Station::kVehicle;
  return {examination.position, is_on_a_road ? heading_of(examination) : std::nullopt};
}

bool is_listed_at(const Examination& examination, Vec2 place) {
  return std::ranges::any_of(examination.looks, [&](const Look& look) {
    return lists(look) && norm(look.claim.position - place) < kSameVehicleM;
  });
}

// Only what is as large as a car keeps to the direction of its road.
bool follows_road(const Figure& figure) {
  return figure.axis != Vec2{} &&
         !is_small(family_of(figure.kind, figure.size.length).value_or(Family::kPedestrian));
}

bool sees(const Lister& lister, Vec2 place) {
  return std::ranges::any_of(lister.vehicles, [&](Vec2 seen) { return norm(seen - place) < kSameVehicleM; });
}

// No heading settles a level there, and its bays are alike on every deck.
bool is_car_park(const LevelIndex& map, Vec2 place, Vec2 ahead) {
  const Levels own = map.at(place, ahead);
  return !own.is_one() && is_among(own, map.at(place, Vec2{-ahead.y, ahead.x}));
}

}  // namespace

Decks::Decks(const LevelIndex& map, const Examination& examination, const Others& others) : others_(&others) {
  if (!map.any_near(examination.position, kLookRangeM)) return;
  map_ = &map;
  standpoint_ = standpoint_of(examination);
  own_ = map.at(standpoint_.place, standpoint_.direction);
}

// By the map alone.
Levels Decks::levels_of(const Figure& figure) const {
  return map_->at(figure.position, follows_road(figure) ? std::optional(figure.axis) : std::nullopt);
}

// Whether the two see each other and the same traffic, which can't be chance.
bool Decks::keeps_company(const Examination& examination, const Lister& lister) const {
  const Vec2 there = lister.standpoint.place;
  if (!standpoint_.direction || !map_->at(there).meets(own_)) return false;
  const Vec2 ahead = *standpoint_.direction;
  if (is_car_park(*map_, standpoint_.place, ahead)) return false;
  const auto is_in_a_queue = [&](Vec2 place) {
    const auto is_next = [&](Vec2 other) {
      return other != place && norm(other - place) < kQueueGapM &&
             std::abs(cross(other - place, ahead)) < kHalfLaneM;
    };
    return is_next(there) || std::ranges::any_of(lister.vehicles, is_next);
  };
  float others = 0;
  float shared = 0;
  int unqueued = 0;
  for (const Vec2 place : lister.vehicles) {
    const float range_m = norm(place - standpoint_.place);
    if (range_m > kComparedWithinM) continue;
    const bool is_this_one = range_m < kSameVehicleM;
    const bool is_shared = !is_this_one && is_listed_at(examination, place);
    others += is_this_one ? 0.0F : 1.0F;
    shared += is_shared ? 1.0F : 0.0F;
    unqueued += (is_this_one || is_shared) && !is_in_a_queue(place) ? 1 : 0;
  }
  return sees(lister, standpoint_.place) && is_listed_at(examination, there) && shared > 0 &&
         shared >= kSharedShare * others && (unqueued >= kLeastUnqueued || !is_in_a_queue(there));
}

// Every lister counts, with weight or without, since a miss is held against each of them.
bool Decks::is_on_its_surface(const Examination& examination, const Look& look) const {
  const Figure figure = look.likeliest();
  const Levels surface = surface_at(figure.position);
  if (surface == kGround && !map_->any_near(figure.position, kBesideAWayM)) return true;
  const Levels there = map_->at(figure.position);
  const Levels mapped = levels_of(figure);
  const std::vector<Lister> listers = others_->listers_of(look);
  if (listers.empty() || (surface != kGround && surface.is_one() && !surface.meets(there)))
    return surface.is_surely(mapped);
  // The map lacks yards and squares, so one that seems to follow a tunnel or a viaduct may be on the ground.
  const auto is_surely_placed = [&](const Lister& lister) {
    return (own_ == kGround && map_->at(lister.standpoint.place, lister.standpoint.direction) == kGround) ||
           is_listed_at(examination, lister.standpoint.place) || sees(lister, standpoint_.place);
  };
  return (follows_road(figure) || std::ranges::any_of(listers, is_surely_placed)) &&
         std::ranges::all_of(listers, [&](const Lister& lister) {
           Levels seen = map_->in_sight(lister.standpoint, figure.position);
           if (mapped != there && seen.meets(mapped)) seen = seen & mapped;  // Its heading settles it.
           if (surface.is_surely(seen)) return true;
           // Of two companions, one may yet see down from a bridge, or up to one, where the other can't.
           const Vec2 place = lister.standpoint.place;
           const auto is_no_other = [&](Levels levels) {
             if (surface.is_one() && map_->at(place).is_one()) return levels == surface;
             return is_among(surface & kGroundAndAbove, there) &&
                    (levels.is_one() || is_among(levels, map_->at(place)));
           };
           // Its heading may be false, so this vehicle's is tried too.
           return (is_no_other(seen) ||
                   is_no_other(map_->in_sight({place, standpoint_.direction}, figure.position))) &&
                  keeps_company(examination, lister);
         });
}

bool Decks::is_elsewhere(const Figure& figure) const {
  const Levels levels = levels_of(figure);
  return !own_.meets(levels) && !surface_at(figure.position).meets(levels);
}

bool Decks::may_be_stacked(const Look& listed, const Look& look) const {
  const Figure& claim = listed.claim;
  const Figure& reference = look.reference;
  if (map_ == nullptr || levels_of(claim).is_surely(levels_of(reference)) ||
      (map_->at(claim.position).is_one() && map_->at(reference.position).is_one()))
    return false;
  // The sighting's class and heading are its sender's word, so the rest goes by what others say.
  const Levels surface = surface_at(reference.position);
  if (&listed == &look && surface.is_surely(levels_of(reference))) return false;
  if (&listed != &look && listed.others.seen > 0) return true;
  // Witnesses on the vehicle's own surface see what it sees. A track that is seen from two levels may be of
  // two objects, so it must then be their sighting that the report lacks.
  int beside = 0;
  bool mixed = false;
  for (const Lister& lister : others_->listers_of(look)) {
    if (!lister.is_witness) continue;
    const Levels theirs = map_->underfoot(lister.standpoint, reference.position);
    beside += surface.is_surely(theirs) ? 1 : 0;
    mixed |= !surface.meets(theirs);
  }
  return beside < 2 || (mixed && &listed == &look);
}

bool is_among_decks(const LevelIndex& map, const Examination& examination) {
  const Standpoint standpoint = standpoint_of(examination);
  if (map.at(standpoint.place, standpoint.direction).is_one()) return false;
  const auto is_unsure = [&](const Look& look) {
    return claims(look) && !map.at(look.claim.position, standpoint.direction).is_one();
  };
  return 2 * std::ranges::count_if(examination.looks, is_unsure) >
         std::ranges::count_if(examination.looks, claims);
}

}  // namespace harborline::sight
