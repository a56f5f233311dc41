#include "trust/blinding.h"

#include "trust/likeness.h"
#include "trust/occluders.h"
#include "trust/parameters.h"
#include "trust/pose.h"

namespace harborline::trust {
namespace {

// A vehicle that shares this many sightings with others is not blinded by a box that overlaps it.
constexpr int kSightingsOfTheSighted = 12;
constexpr int kSightingsOfTheBlind = 4;  // The same if only it says that the box overlaps it.
// One that shares fewer is as good as silent, so its own word will do.
constexpr int kSightingsOfTheSilent = 2;
// A box this many times a vehicle's length is another's, and one of the second would cover it.
constexpr float kOtherLengths = 1.4F;
constexpr float kCoveringLengths = 2;
// Nothing stands nearer to a vehicle, unseen by those that see the vehicle.
constexpr float kClearanceM = 0.5F;
// A roadside sensor this far above a box sees over it.
constexpr float kHeadroomM = 0.3F;

float length_of(const Figure& figure) { return size_or_typical(figure.size, figure.kind).length; }

// Whether any other vehicle sees it, or two lately did.
bool is_known_to_others(const Look& look) {
  return look.others.seen > 0 || look.since_witnessed_s < kOnceWitnessedS;
}

// Whether two witnesses take the object for something this many times as long as the vehicle. To say that it
// is tiny gains it nothing.
bool outsizes(const Look& look, const Examination& examination, float times) {
  return look.others.seen >= 2 &&
         length_of(look.reference) >
             times * std::max(examination.report.size.length, typical_size(ObjectClass::kCar).length);
}

bool is_underneath(const Look& box, const Examination& examination) {
  const Figure figure = box.likeliest();
  return examination.sender.station == Station::kRoadside &&
         sensor_height_m(examination) > size_or_typical(figure.size, figure.kind).height + kHeadroomM;
}

// Whether the vehicle lists the box over its sensor, or it is a part of a far longer one.
bool covers(const Look& look, const Examination& examination) {
  if (look.listing != Listing::kOwnBody)
    return is_listed_over_the_sensor(examination, look) && !is_underneath(look, examination);
  const float own_m = size_or_typical(examination.report.size, ObjectClass::kCar).length;
  return std::max(length_of(look.claim), look.others.seen >= 2 ? length_of(look.reference) : 0) >
         kCoveringLengths * own_m;
}

// Whether others bear out that a second vehicle is there, and that the box is not this one listed again.
bool is_borne_out(const Look& box, const Look* body, const Examination& examination) {
  if (body == nullptr) return is_known_to_others(box);
  return (&box != body && is_known_to_others(box) && is_known_to_others(*body)) ||
         outsizes(box, examination, kOtherLengths) || outsizes(*body, examination, kOtherLengths);
}

}  // namespace

bool is_impossible(const Look& box, const Look* body) {
  if (is_known_to_others(box) || box.listing != Listing::kListed || body == nullptr || body->others.seen < 2)
    return false;
  const Size own = size_or_typical(body->reference.size, ObjectClass::kCar);
  const float margin_m = size_or_typical(box.claim.size, box.claim.kind).width / 2 + kClearanceM;
  const Vec2 apart = box.claim.position - body->reference.position;
  const Vec2 axis = body->likeliest().axis;
  if (axis == Vec2{}) return norm(apart) < own.width / 2 + margin_m;
  return std::abs(dot(apart, axis)) < own.length / 2 + margin_m &&
         std::abs(cross(apart, axis)) < own.width / 2 + margin_m;
}

bool is_said_to_be_covered(const Examination& examination) {
  return std::ranges::any_of(examination.looks, [&](const Look& look) {
    return look.on_its_spot ||
           (look.reporters > 0 && look.others.seen == 0 && look.listing != Listing::kOwnBody &&
            !is_small(look.reference) &&
            norm_squared(look.reference.position - examination.position) < square(kOverSensorM));
  });
}

Blinding blinding_of(const Examination& examination, std::span<const std::uint32_t> holders, int shared) {
  const Look* body = own_body(examination);
  const auto counts = [&](const Look& box) {
    return shared < kSightingsOfTheSilent || is_borne_out(box, body, examination);
  };
  bool touched = false;     // By any box that others see.
  bool overlapped = false;  // By one that counts,
  bool sure = false;        // and that rests on no hearsay.
  for (const std::uint32_t index : holders) {
    const Look& box = examination.looks[index];
    if (is_underneath(box, examination)) continue;
    touched = true;
    overlapped |= counts(box);
    sure |= counts(box) && is_agreed(box);
  }
  const bool few = shared < (touched ? kSightingsOfTheSighted : kSightingsOfTheBlind);
  Blinding blinding{overlapped, few && sure, few && touched};
  for (const Look& look : few ? examination.looks : std::span<Look>{}) {
    if (!covers(look, examination)) continue;
    blinding.entangled = true;
    blinding.blinded |= counts(look);
  }
  return blinding;
}

}  // namespace harborline::trust
