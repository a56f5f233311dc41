#include "sight/blinding.h"

#include "sight/likeness.h"
#include "sight/parameters.h"
#include "sight/pose.h"

namespace harborline::sight {
namespace {

// A box this many times a vehicle's length is another's.
constexpr float kOtherLengths = 1.4F;
// Nothing stands nearer to a vehicle, unseen by those that see the vehicle.
constexpr float kClearanceM = 0.5F;
// A roadside sensor this far above a box sees over it.
constexpr float kHeadroomM = 0.3F;

// Whether any other vehicle sees it, or two lately did.
bool is_known_to_others(const Look& look) {
  return look.others.seen > 0 || look.since_witnessed_s < kOnceWitnessedS;
}

// Whether two witnesses see it, and nothing of its box is one vehicle's word.
bool is_agreed(const Look& look) {
  const auto& [axis, size, kind] = look.hearsay;
  return look.others.seen >= 2 && axis == Vec2{} && size.length == 0 && kind == ObjectClass::kUnknown;
}

bool is_underneath(const Look& box, const Examination& examination) {
  const Figure figure = box.likeliest();
  return examination.sender.station == Station::kRoadside &&
         sensor_height_m(examination) > size_or_typical(figure.size, figure.kind).height + kHeadroomM;
}

}  // namespace

bool is_impossible(const Look& box, const Look* body) {
  if (is_known_to_others(box) || box.listing != Listing::kListed || body == nullptr) return false;
  const Size own = size_or_typical(body->reference.size, ObjectClass::kCar);
  const float margin_m = size_or_typical(box.claim.size, box.claim.kind).width / 2 + kClearanceM;
  const Vec2 apart = box.claim.position - body->reference.position;
  const Vec2 axis = body->likeliest().axis;
  if (axis == Vec2{}) return norm(apart) < own.width / 2 + margin_m;
  return std::abs(dot(apart, axis)) < own.length / 2 + margin_m &&
         std::abs(cross(apart, axis)) < own.width / 2 + margin_m;
}

Cover cover_of(const Examination& examination, std::span<const std::uint32_t> holders) {
  // To say that it is tiny gains it nothing.
  const float own_m = std::max(examination.report.size.length, typical_size(ObjectClass::kCar).length);
  const auto outsizes = [&](const Figure& box) {
    return size_or_typical(box.size, box.kind).length > kOtherLengths * own_m;
  };
  const auto is_another = [&](const Look& box) { return box.others.seen >= 2 && outsizes(box.reference); };
  const Look* body = own_body(examination);
  // A longer vehicle may have been taken for its own body.
  const bool has_size = body != nullptr && examination.report.size.length > 0;
  bool claimed = has_size && outsizes(body->claim);
  bool told = has_size && is_another(*body);
  bool witnessed = false;
  const auto weigh = [&](const Look& box, bool holds) {
    if (is_small(box.likeliest()) || is_underneath(box, examination)) return;
    // Its own trailer, which witnesses list apart.
    if (holds && box.listing == Listing::kExcused && !lists(box) && !box.may_stand && is_measured(box) &&
        box.reference.size.length < examination.report.size.length)
      return;
    // Otherwise the box that witnesses see may be this vehicle's own, listed again.
    const bool second = holds && (body == nullptr || is_known_to_others(*body) || is_another(box));
    witnessed |= second && is_agreed(box);
    claimed |= lists(box);
    told |= second || box.on_its_spot || (&box != body && box.reporters > box.others.seen);
  };
  for (const std::uint32_t holder : holders) weigh(examination.looks[holder], true);
  for (const Look& box : examination.looks.near(examination.position, kOverSensorM)) weigh(box, false);
  if (body != nullptr) weigh(*body, false);
  if (witnessed) return Cover::kWitnessed;
  return told      ? (claimed ? Cover::kWitnessed : Cover::kAnothersWord)
         : claimed ? Cover::kOwnWord
                   : Cover::kNone;
}

}  // namespace harborline::sight
