#include "sight/pose.h"

#include <algorithm>

#include "sight/parameters.h"

namespace harborline::sight {
namespace {

// A heading that is this far from what witnesses see is not the vehicle's. Above this speed it drives
// forwards.
constexpr float kOtherHeadingCosine = 0.8F;
constexpr float kNotReversingMps = 6;
// Of the height that witnesses give a vehicle, the least that it may have.
constexpr float kLeastHeightShare = 0.85F;

}  // namespace

const Look* own_body(const Examination& examination) {
  const auto found = std::ranges::find(examination.looks, Listing::kOwnBody, &Look::listing);
  return found == examination.looks.end() ? nullptr : &*found;
}

const Look* witnessed_body(const Examination& examination) {
  const Look* body = own_body(examination);
  return body != nullptr && body->others.seen >= 2 ? body : nullptr;
}

void follow_body(LookList& looks, ObjectId& body) {
  Look* known = std::ranges::find(looks, body, &Look::object);
  if (known != looks.end() && known->others.seen >= 2) {
    known->was_own_body |= lists(*known);
  } else if (const Look* own = std::ranges::find(looks, Listing::kOwnBody, &Look::listing);
             own != looks.end()) {
    body = own->object;
  }
}

std::optional<Vec2> heading_of(const Examination& examination) {
  Vec2 ahead = examination.ahead;
  if (const Look* body = witnessed_body(examination)) {
    const Figure& seen = body->reference;
    if (seen.has_velocity && norm(seen.velocity) > kNotReversingMps) {
      const Vec2 way = seen.velocity * (1 / norm(seen.velocity));
      if (dot(ahead, way) < kOtherHeadingCosine) ahead = way;
    } else if (const float along = dot(ahead, seen.axis);
               ahead != Vec2{} && seen.axis != Vec2{} && std::abs(along) < kOtherHeadingCosine) {
      ahead = seen.axis * std::copysign(1.0F, along);
    }
  }
  return ahead == Vec2{} ? std::nullopt : std::optional(ahead);
}

Vec2 road_of(const Examination& examination) {
  return examination.ahead != Vec2{} ? examination.ahead : Vec2{1, 0};
}

std::optional<Vec2> velocity_of(const Examination& examination) {
  const std::optional<float> speed_mps = examination.report.speed();
  if (speed_mps && (examination.ahead != Vec2{} || *speed_mps == 0)) return examination.ahead * *speed_mps;
  if (examination.sender.station == Station::kRoadside) return Vec2{};
  const Look* body = own_body(examination);
  if (body == nullptr || !body->reference.has_velocity) return std::nullopt;
  return body->reference.velocity;
}

float sensor_height_m(const Examination& examination) {
  float height_m = size_or_typical(examination.report.size, ObjectClass::kCar).height;
  if (const Look* body = witnessed_body(examination)) {
    const float seen_m = size_or_typical(body->reference.size, body->reference.kind).height;
    height_m =
        std::max(height_m, kLeastHeightShare * std::min(seen_m, typical_size(ObjectClass::kCar).height));
  }
  return height_m + kMastM;
}

}  // namespace harborline::sight
