#include "sight/skyline.h"

#include <numeric>

namespace harborline::sight {
namespace {

constexpr float kOutermostRay = 0.94F;  // Of the way from the truck's centre to its corner.
constexpr float kEdgeSigmaM = 0.2F;     // Of a box's side, given its centre, and of the sensor's own place.
constexpr float kDepthSigmaM = 0.5F;
constexpr float kNearbySigmas = 1.5F;
constexpr float kAlongsideM = 1;
constexpr float kClearSigmas = 6;  // A ray that is clearer than this gains nothing.
constexpr float kMarginM = 2.5F;   // Beyond which no box that is placed well has any effect.
constexpr float kTallShare = 0.8F;
constexpr float kTruckSigmaM = 0.1F;  // Of its height.
constexpr float kLikely = 0.3F;

// Close to the normal law's chance of less than so many sigmas, and exactly 0 or 1 beyond two.
float chance(float sigmas) {
  const float share = std::clamp(0.5F + sigmas / 4, 0.0F, 1.0F);
  return share * share * (3 - 2 * share);
}

// How a ray from the sensor passes a box. One that misses it is taken to graze its nearest corner.
struct Passage {
  float aside_m;  // From the box's centre.
  float half_m;   // Of the box's width across the ray.
  float in_m, out_m;
};

Passage passage_of(const Box& box, Vec2 way) {
  const auto nonzero = [](float value) { return std::abs(value) < 1e-4F ? 1e-4F : value; };
  const Vec2 local{nonzero(dot(box.axis, way)), nonzero(cross(box.axis, way))};
  const Vec2 half{box.size.length / 2, box.size.width / 2};
  const float half_m = std::abs(local.y) * half.x + std::abs(local.x) * half.y;
  const float left_m = cross(way, box.centre);
  const float within_m = std::clamp(left_m, -half_m, half_m);
  const Vec2 middle{-within_m * local.y / local.x, within_m * local.x / local.y};
  const Vec2 reach{half.x / std::abs(local.x), half.y / std::abs(local.y)};
  const float along_m = dot(way, box.centre);
  return {std::abs(left_m), half_m, along_m + std::max(middle.x - reach.x, middle.y - reach.y),
          along_m + std::min(middle.x + reach.x, middle.y + reach.y)};
}

}  // namespace

Skyline::Skyline(const Box& truck, float roof_m, float roof_sigma_m)
    : height_m_(truck.size.height),
      roof_m_(roof_m),
      roof_sigma_m_(roof_sigma_m),
      farthest_m_(norm(truck.centre) + truck.size.length / 2) {
  const Vec2 along = truck.axis * (kOutermostRay * truck.size.length / 2);
  const Vec2 across = Vec2{-truck.axis.y, truck.axis.x} * (kOutermostRay * truck.size.width / 2);
  Vec2 right = truck.centre;
  Vec2 left = truck.centre;
  for (const Vec2 to_corner : {along + across, along - across, across - along, (along + across) * -1}) {
    const Vec2 corner = truck.centre + to_corner;
    if (cross(right, corner) < 0) right = corner;
    if (cross(left, corner) > 0) left = corner;
  }
  const auto unit = [](Vec2 line) { return line * (1 / (norm(line) + 1e-6F)); };
  rays_.front().way = unit(right);
  rays_.back().way = unit(left);
  // Halving the angles spreads the rays evenly.
  for (std::size_t step = kRayCount / 2; step > 0; step /= 2) {
    for (std::size_t ray = step; ray < kRayCount; ray += 2 * step)
      rays_[ray].way = unit(rays_[ray - step].way + rays_[ray + step].way);
  }
  for (Ray& ray : rays_) {
    const Passage passage = passage_of(truck, ray.way);
    ray.middle_m = std::max((passage.in_m + passage.out_m) / 2, kDepthSigmaM);
    ray.out_m = passage.out_m;
  }
  for (Chances& chances : open_) chances.fill(1);
  centre_sigmas_.fill(kClearSigmas);
}

bool Skyline::may_meet(Vec2 place, float within_m) const {
  const float reach_m = within_m + kMarginM;
  return cross(place, rays_.front().way) < reach_m && cross(rays_.back().way, place) < reach_m &&
         dot(place, rays_[kRayCount / 2].way) > -reach_m &&
         norm_squared(place) < square(farthest_m_ + within_m);
}

void Skyline::add(const Box& box, float place_sigma_m, float height_sigma_m) {
  const float side_sigma_m = norm({kEdgeSigmaM, place_sigma_m}) + box.slack_m / 2;
  const float top_sigma_m = norm({roof_sigma_m_, height_sigma_m});
  const float tall_sigmas = (box.size.height - kTallShare * height_m_) / (top_sigma_m + kTruckSigmaM);
  for (std::size_t index = 0; index < kRayCount; ++index) {
    const Ray& ray = rays_[index];
    const Passage passage = passage_of(box, ray.way);
    if (passage.out_m <= 0) continue;
    const float clear_sigmas = (passage.aside_m - passage.half_m) / side_sigma_m;
    const auto note_centre = [&](Screen screen) {
      if (index == kRayCount / 2 && passage.in_m < ray.middle_m)
        centre_sigmas_[screen] = std::clamp(clear_sigmas, -kClearSigmas, centre_sigmas_[screen]);
    };
    const auto crosses = [&](float margin_sigmas) {
      return chance(margin_sigmas - clear_sigmas) -
             chance(-margin_sigmas - (passage.aside_m + passage.half_m) / side_sigma_m);
    };
    const auto hide = [&](std::size_t screen, float hidden) { open_[screen][index] *= 1 - hidden; };
    const float in_front = chance((ray.middle_m - passage.in_m) / kDepthSigmaM);
    const float meets = crosses(0) * in_front;
    if (box.matter != Matter::kVehicle) {
      if (box.matter == Matter::kPerson) note_centre(kByPerson);
      hide(box.matter == Matter::kPerson ? kByPerson : kByUnconfirmedBox, meets);
      continue;
    }
    note_centre(kByAnyVehicle);
    if (chance(tall_sigmas) > kLikely) note_centre(kByTallVehicle);
    const float passes_near = crosses(kNearbySigmas);
    if (passes_near == 0) continue;

    // By how much the box stands above the line from a sensor to a row of the truck.
    const auto over_sigmas = [&](float mast_m, float row) {
      const float sensor_m = roof_m_ + mast_m;
      const float climb_m = row * height_m_ - sensor_m;
      const float share = std::clamp((climb_m > 0 ? passage.in_m : passage.out_m) / ray.middle_m, 0.0F, 1.0F);
      return (box.size.height - sensor_m - climb_m * share) / top_sigma_m;
    };
    const float nearby = passes_near * in_front;
    const float alongside = passes_near * chance((ray.out_m + kAlongsideM - passage.in_m) / kDepthSigmaM);
    const float may_block = chance(over_sigmas(kMastsM[0], kRows[1]) + 1);
    hide(kByAnyVehicle, meets);
    hide(kByTallVehicle, meets * chance(tall_sigmas));
    hide(kByAnyNearby, nearby);
    hide(kByTallNearby, nearby * chance(tall_sigmas + 1));
    hide(kByRoofNearby, nearby * may_block);
    hide(kByAnyAlongside, alongside);
    hide(kByRoofAlongside, alongside * may_block);
    if (meets > kLikely) rise_m_ = std::max(rise_m_, box.size.height - roof_m_);
    for (std::size_t mast = 0; mast < kMastsM.size() && meets > 0; ++mast) {
      hide(kByRoofOverSensor + mast,
           meets * chance((box.size.height - roof_m_ - kMastsM[mast]) / top_sigma_m));
      for (std::size_t row = 0; row < kRows.size(); ++row)
        hide(kByRoof + row * kMastsM.size() + mast, meets * chance(over_sigmas(kMastsM[mast], kRows[row])));
    }
  }
}

CloseView Skyline::beside(const View& view) const {
  CloseView close;
  float* const shares = std::copy_n(view.begin(), int{kMissedLikeThis}, close.data());
  float* next = shares;
  for (const Chances& rays : open_) *next++ = std::accumulate(rays.begin(), rays.end(), 0.0F) / kRayCount;
  for (std::size_t mast = 0; mast < kMastsM.size(); ++mast) {
    float area = 0;
    for (std::size_t row = 0; row < kRows.size(); ++row)
      area += shares[kByRoof + row * kMastsM.size() + mast];
    *next++ = area / kRows.size();
  }
  constexpr int kMiddleFromMid = kByRoof + kMastsM.size() + 1;
  for (const int screen : {int{kByAnyVehicle}, int{kByTallVehicle}, kMiddleFromMid}) {
    *next++ = shares[screen] * shares[kByPerson];
    *next++ = open_[screen][kRayCount / 2];
    *next++ = std::ranges::min(open_[screen]);
  }
  *next++ = std::ranges::min(open_[kByRoofAlongside]);
  next = std::ranges::copy(centre_sigmas_, next).out;
  *next++ = rise_m_;
  *next = height_m_;
  return close;
}

}  // namespace harborline::sight
