#include "sight/likeness.h"

namespace harborline::sight {
namespace {

// No hearsay makes an object longer than this, to excuse an error.
constexpr float kLongestHearsayM = 19;
// A box this near an object's ground may be a poor sighting of it.
constexpr float kAsideM = 2;
constexpr float kLowestDeckM = 1;  // Of a trailer.

float stretch(float given_m, float true_m) { return (given_m - true_m) / std::sqrt(given_m * true_m); }

bool suits(const Figure& claim, const Figure& object) {
  constexpr float kSameLengthShare = 0.3F;
  const bool sized = claim.size.length > 0 && object.size.length > 0;
  return sized ? std::abs(stretch(claim.size.length, object.size.length)) < kSameLengthShare
               : family_of(claim) == family_of(object);
}

}  // namespace

float longest_m(const Look& look) {
  const Figure likeliest = look.likeliest();
  return std::max(size_or_typical(look.reference.size, look.reference.kind).length,
                  std::min(size_or_typical(likeliest.size, likeliest.kind).length, kLongestHearsayM));
}

Footprint ground_of(const Look& look) {
  const Figure& real = look.reference;
  return {real.position, real.axis, {longest_m(look), size_or_typical(real.size, real.kind).width}};
}

Vec2 error_of(const Figure& claim, const Look& look) {
  const Figure& reference = look.reference;
  const Vec2 error = claim.position - reference.position;
  const float length_m = longest_m(look);
  const bool sized = claim.size.length > 0 && reference.size.length > 0;
  const float slack_m = look.listing == Listing::kOwnBody ? length_m / 2
                        : sized                           ? std::abs(length_m - claim.size.length) / 2
                                                          : std::max(length_m - 5, 0.0F) / 3;
  const Vec2 axis = reference.axis != Vec2{} ? reference.axis : error * (1 / (norm(error) + 1e-6F));
  return error - axis * std::clamp(dot(error, axis), -slack_m, slack_m);
}

float size_error(const Figure& claim, const Figure& reference) {
  const Size given = claim.size;
  const Size real = reference.size;
  const float girth = given.width > 0 && real.width > 0 ? given.width / real.width - 1 : 0;
  const float off_centre_m = std::abs(dot(claim.position - reference.position, reference.axis));
  const bool from_one_end = given.length < real.length && family_of(reference) == Family::kLarge &&
                            off_centre_m > (real.length - given.length) / 4;
  if (!from_one_end) return std::max(std::abs(stretch(given.length, real.length)), girth / 2);
  // A short box at one end of a long vehicle is an honest guess, if it is as wide as that end. With no class,
  // its width may have been left out.
  const float face_m =
      claim.kind == ObjectClass::kUnknown ? std::max(given.length, given.width) : given.width;
  const float narrower = face_m > 0 && real.width > 0 ? -stretch(face_m, real.width) : 0;
  // A trailer may be low, but no end of a truck is a car.
  const bool as_car = claim.kind == ObjectClass::kCar && real.height > 0 && reference.has_height;
  const float lower =
      given.height > 0 && claim.has_height ? -stretch(given.height, as_car ? real.height : kLowestDeckM) : 0;
  return std::max({narrower, lower, girth}) / 2;
}

float shortfall(const Figure& claim, Family family) {
  const float least_m =
      typical_size(family == Family::kLarge ? ObjectClass::kTruck : ObjectClass::kCar).width;
  return std::max(-stretch(std::max(claim.size.length, claim.size.width), least_m), 0.0F);
}

bool overlap(const Figure& claim, const Figure& reference) {
  const Vec2 apart = claim.position - reference.position;
  const float length_m = reference.size.length > 0
                             ? reference.size.length
                             : std::min(typical_size(reference.kind).length, kLongestCarM - 1);
  if (reference.axis == Vec2{}) return norm(apart) < kCrowdM;
  return std::abs(dot(apart, reference.axis)) < std::max(0.75F * length_m, kCrowdM) &&
         std::abs(cross(apart, reference.axis)) < kCrowdM;
}

bool suits_another(const LookList& looks, const Figure& claim, const Look& look) {
  return !suits(claim, look.reference) &&
         std::ranges::any_of(looks.reaching(claim.position, kAsideM), [&](const Look& other) {
           return !claims(other) && other.others.seen > 0 && &other != &look &&
                  ground_of(other).distance_to(claim.position) < (is_small(claim) ? kCrowdM : kAsideM) &&
                  suits(claim, other.likeliest());
         });
}

Surroundings surroundings_of(const LookList& looks, const Look& look, const Figure& claim, Vec2 blur) {
  constexpr float kFarthestM = 16;  // From the centre of the longest vehicle.
  const Footprint claimed{claim.position, claim.axis, claim.size};
  Surroundings near;
  for (const Look& other : looks.near(claim.position, kFarthestM)) {
    const Figure& real = other.reference;
    const Vec2 apart = claim.position - real.position;
    if (&other == &look || (other.others.seen < 2 && other.listing != Listing::kOwnBody)) continue;
    const Footprint ground = ground_of(other);
    const bool outreaches = claim.size.length > 0 && claimed.outreaches(ground);
    if (confusable(real, claim))
      near.like_m =
          std::min(near.like_m, std::max(norm(apart - blur * (dot(apart, blur) / (norm(blur) + 1e-6F))),
                                         outreaches ? claimed.overhang_of(ground) : 0));
    // A piece is no longer than its vehicle, and lies along it.
    const bool no_piece = outreaches && claim.size.length >= kLongestCarM &&
                          (claim.size.length > ground.size.length + kShortestCarM ||
                           std::abs(cross(claim.axis, real.axis)) > kTurnedSine[1]);
    if (!is_small(real) && !no_piece)
      near.vehicle_m = std::min(near.vehicle_m, ground.distance_to(claim.position));
  }
  return near;
}

}  // namespace harborline::sight
