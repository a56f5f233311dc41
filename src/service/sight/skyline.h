// A closer look at what stands before a truck. Whether it shows over a car turns on centimetres of height,
// which nobody knows. So each share here is a mean over the errors of the boxes, and there is one for each
// way in which a sensor may be mounted and may see. A make's own trees pick the shares that foretell its
// misses.
#pragma once

#include "sight/view.h"

namespace harborline::sight {

// Of a sensor above its roof, and the shares of the truck's height at which it may look.
inline constexpr std::array kMastsM{0.05F, 0.25F, 0.45F};
inline constexpr std::array kRows{0.2F, 0.5F, 0.8F};

// Each names what hides a ray.
enum Screen : std::uint8_t {
  kByAnyVehicle,
  kByTallVehicle,
  kByPerson,
  kByUnconfirmedBox,
  kByAnyNearby,   // With wide margins, like the next two.
  kByTallNearby,  //
  kByRoofNearby,
  kByAnyAlongside,  // The same, and up to the truck's far side.
  kByRoofAlongside,
  kByRoofOverSensor,                             // For each mast.
  kByRoof = kByRoofOverSensor + kMastsM.size(),  // For each row, and within it for each mast.
  kScreenCount = kByRoof + kRows.size() * kMastsM.size()
};

// The first are the shares that show past each screen.
inline constexpr auto kSkylineFeatures = std::to_array<FeatureTraits>({{"past_any", 1},
                                                                       {"past_tall", 1},
                                                                       {"past_people", 1},
                                                                       {"past_doubtful", 1},
                                                                       {"past_any_nearby", 1},
                                                                       {"past_tall_nearby", 1},
                                                                       {"over_nearby", 1},
                                                                       {"past_any_alongside", 1},
                                                                       {"over_alongside", 1},
                                                                       {"level_from_low", 1},
                                                                       {"level_from_mid", 1},
                                                                       {"level_from_high", 1},
                                                                       {"foot_from_low", 1},
                                                                       {"foot_from_mid", 1},
                                                                       {"foot_from_high", 1},
                                                                       {"middle_from_low", 1},
                                                                       {"middle_from_mid", 1},
                                                                       {"middle_from_high", 1},
                                                                       {"top_from_low", 1},
                                                                       {"top_from_mid", 1},
                                                                       {"top_from_high", 1},
                                                                       {"area_from_low", 1},
                                                                       {"area_from_mid", 1},
                                                                       {"area_from_high", 1},
                                                                       {"past_any_and_people", 1},
                                                                       {"centre_past_any", 1},
                                                                       {"least_past_any", 1},
                                                                       {"past_tall_and_people", 1},
                                                                       {"centre_past_tall", 1},
                                                                       {"least_past_tall", 1},
                                                                       {"over_and_past_people", 1},
                                                                       {"centre_over", 1},
                                                                       {"least_over", 1},
                                                                       {"least_over_alongside", 1},
                                                                       {"centre_from_any_sigmas", 1},
                                                                       {"centre_from_tall_sigmas", 1},
                                                                       {"centre_from_people_sigmas", 1},
                                                                       {"rise_m", -1},
                                                                       {"height_m", 1}});

// The view, less the live rates, and then the skyline. Within one make the rates only say where and when a
// view was had.
inline constexpr auto kCloseFeatures = [] {
  std::array<FeatureTraits, kMissedLikeThis + kSkylineFeatures.size()> features{};
  std::ranges::copy(kSkylineFeatures, std::copy_n(kFeatures.begin(), int{kMissedLikeThis}, features.begin()));
  return features;
}();

using CloseView = std::array<float, kCloseFeatures.size()>;

static_assert(kCloseFeatures.size() <= kMaxFeatures);

class Skyline {
 public:
  // The roof is that of the sensor's own vehicle.
  Skyline(const Box& truck, float roof_m, float roof_sigma_m);

  // False if nothing within this distance of the place could be in the way.
  bool may_meet(Vec2 place, float within_m) const;
  void add(const Box& box, float place_sigma_m, float height_sigma_m);
  CloseView beside(const View& view) const;

 private:
  static constexpr std::size_t kRayCount = 9;
  using Chances = std::array<float, kRayCount>;

  struct Ray {
    Vec2 way;
    float middle_m = 0;  // Of its way through the truck.
    float out_m = 0;
  };

  float height_m_, roof_m_, roof_sigma_m_;
  float farthest_m_;
  std::array<Ray, kRayCount> rays_;                   // From right to left.
  std::array<Chances, kScreenCount> open_{};          // That each ray gets past each screen.
  std::array<float, kByPerson + 1> centre_sigmas_{};  // By which the middle ray clears the first screens.
  float rise_m_ = -2;  // Of the tallest vehicle in the way, above the sensor's own roof.
};

}  // namespace harborline::sight
