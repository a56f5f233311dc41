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
  const sight::LookList all = looks.fill(tracker, other, city.tracked_area(RegionId{0}), {}, now);
  return all.size() == 1 ? all[0].likeliest().kind : ObjectClass::kUnknown;
}

TEST(Looks, ACarsBoxThatOneVehicleCallsATruckIsLookedForAsACar) {
  EXPECT_EQ(looked_for_as(typical_size(ObjectClass::kCar)), ObjectClass::kCar);
  EXPECT_EQ(looked_for_as(typical_size(ObjectClass::kTruck)), ObjectClass::kTruck);
}

TEST(Looks, AnObjectStaysInPlaceWhereOnlyTheVehiclesOwnGroupHasAFreshSighting) {
  const City city{{53.54, 9.97}, {{.name = "road", .line = {{-200, 0}, {200, 0}}}}};
  const Vec2 place{150, 0};
  Instant now{1h};
  tracker::RollCall roll;
  tracker::Tracker tracker(RegionId{0}, 1, roll);
  const auto locate = [&](std::uint64_t vehicle, std::uint64_t group) {
    tracker::View view{.sender = {VehicleId{vehicle}, GroupId{group}},
                       .measured = now,
                       .standpoint = place,
                       .claims = {{.position = place,
                                   .variance = 0.3F,
                                   .kind = ObjectClass::kCar,
                                   .has_heading = true,
                                   .own_body = vehicle == 1}}};
    view.next_within = 1s;
    tracker.locate(view, false, now, [](const tracker::Voter& /*overdue*/) { return true; });
    return view;
  };
  const auto report = [&](std::uint64_t vehicle, std::uint64_t group) {
    tracker::View view = locate(vehicle, group);
    tracker.update(view, Stamp{1, 0.9F}, now);
  };
  report(1, 1);
  report(3, 3);
  // The witness is overdue, and its votes are recalled for a report that was held up.
  now += 600ms;
  report(2, 1);
  const tracker::View own = locate(1, 1);
  Looks looks;
  const sight::LookList all = looks.fill(tracker, own, city.tracked_area(RegionId{0}), {}, now);
  ASSERT_EQ(all.size(), 1);
  EXPECT_EQ(all[0].others.seen, 1);
  EXPECT_LT(norm(all[0].reference.position - place), 0.1F);
}

// A new leader has no vehicle's last list, and the misses of a whole crowd would undo the belief in her.
TEST(Looks, APartialViewOfAPersonWhomManySeeIsNoMissThoughTheLastListIsUnknown) {
  const City city{{53.54, 9.97}, {{.name = "road", .line = {{-200, 0}, {200, 0}}}}};
  const Instant now{1h};
  tracker::RollCall roll;
  tracker::Tracker tracker(RegionId{0}, 1, roll);
  for (std::uint64_t witness = 2; witness < 2 + sight::kManyWitnesses; ++witness) {
    tracker::View view{.sender = {VehicleId{witness}, GroupId{witness}},
                       .measured = now,
                       .claims = {{.position = {20, 0}, .variance = 0.3F, .kind = ObjectClass::kPedestrian}}};
    tracker.locate_aligned(view, now);
    tracker.update(view, Stamp{1, 0.9F}, now);
  }
  tracker::View first{.sender = {VehicleId{1}, GroupId{1}}, .measured = now};
  tracker.locate_aligned(first, now);
  Looks looks;
  sight::LookList all = looks.fill(tracker, first, city.tracked_area(RegionId{0}), {}, now);
  ASSERT_EQ(all.size(), 1);
  const std::array glances{sight::Glance{.vote = {.nats = 0.5F}}};
  looks.list_misses(glances, first.misses);
  EXPECT_EQ(first.misses.size(), 0);
  all[0].before = sight::Before::kListed;
  looks.list_misses(glances, first.misses);
  EXPECT_EQ(first.misses.size(), 1);
}

}  // namespace
}  // namespace harborline::fusion
