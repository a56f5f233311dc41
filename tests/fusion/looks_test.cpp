#include "fusion/looks.h"

#include <gtest/gtest.h>

#include "city/city.h"

namespace harborline::fusion {
namespace {

// The class by which a second vehicle is held to see what one vehicle calls a truck.
ObjectClass looked_for_as(Size size) {
  const City city{{53.54, 9.97}, {{.name = "road", .line = {{-200, 0}, {200, 0}}}}};
  const Instant now{1h};
  tracker::RollCall roll;
  tracker::Tracker tracker(RegionId{0}, 1, roll);
  tracker::View teller{
      .sender = {VehicleId{1}, GroupId{1}},
      .measured = now,
      .claims = {{.position = {20, 0}, .size = size, .variance = 0.3F, .kind = ObjectClass::kTruck}}};
  tracker.locate_aligned(teller, now);
  tracker.update(teller, Stamp{1, 0.9F}, now);
  tracker::View other{.sender = {VehicleId{2}, GroupId{2}}, .measured = now};
  tracker.locate_aligned(other, now);
  Looks looks;
  const std::span<trust::Look> all = looks.fill(tracker, other, city.tracked_area(RegionId{0}), {}, now);
  return all.size() == 1 ? all[0].likeliest().kind : ObjectClass::kUnknown;
}

TEST(Looks, ACarsBoxThatOneVehicleCallsATruckIsLookedForAsACar) {
  EXPECT_EQ(looked_for_as(typical_size(ObjectClass::kCar)), ObjectClass::kCar);
  EXPECT_EQ(looked_for_as(typical_size(ObjectClass::kTruck)), ObjectClass::kTruck);
}

}  // namespace
}  // namespace harborline::fusion
