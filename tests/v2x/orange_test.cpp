// Orange's JSON says all that the same CPM would.
#include "v2x/orange.h"

#include <gmock/gmock.h>

#include "tests/v2x/samples.h"
#include "v2x/omissions.h"

namespace harborline::v2x {
namespace {

using testing::HasSubstr;

constexpr Outfit kSender{Format::kOrange};

std::string message_with(std::string_view containers, std::string_view version = "2.1.1", int time_ms = 1) {
  return fmt::format(
      R"({{"message_type": "cpm", "version": "{}", "source_uuid": "a", "message": {{"station_id": {},
          "management_container": {{"reference_time": {}, "reference_position": {{"latitude": 0,
            "longitude": 0, "altitude": {{"value": 0, "confidence": 1}}}}}},
          "originating_vehicle_container": {{"orientation_angle": {{"value": 900}}}}, {}}}}})",
      version, samples::kStation, time_ms, containers);
}

Report report_with(std::string_view containers) {
  return CpmReader().report_of(orange::decode(message_with(containers)).payload, kSender);
}

Report report_of_group(std::string_view members) {
  return report_with(fmt::format(
      R"("perceived_object_container": [{{"measurement_delta_time": 0,
         "position": {{"x_coordinate": {{"value": 2000}}, "y_coordinate": {{"value": 0}}}},
         "classification": [{{"confidence": 90, "object_class": {{"group": {{{}}}}}}}]}}])",
      members));
}

TEST(Orange, AGroupKeepsItsOutline) {
  for (const char* shape :
       {R"("circular": {"radius": 50})", R"("rectangular": {"semi_length": 40, "semi_breadth": 30})"}) {
    const Report got = report_of_group(fmt::format(R"("cluster_bounding_box_shape": {{{}}})", shape));
    ASSERT_TRUE(got.ground.crowds.size() == 1) << shape;
    EXPECT_NEAR(got.ground.crowds.front().radius_m, 7, 0.1) << shape;
  }
}

TEST(Orange, AGroupOfCyclistsIsNoPedestrian) {
  const Report got = report_of_group(
      R"("cluster_profiles": {"pedestrian": false, "bicyclist": true, "motorcyclist": false, "animal": false})");
  EXPECT_EQ(got.objects.at(0).kind, ObjectClass::kCyclist);
}

TEST(Orange, EachOfSeveralWedgesStartsAtItsOwnPoint) {
  const auto range_m = [](int east_cm) {
    return report_with(fmt::format(
                           R"("sensor_information_container": [{{"sensor_id": 1, "sensor_type": 2,
          "perception_region_shape": {{"radial_shapes": {{"x_coordinate": 0, "y_coordinate": 0,
            "radial_shapes_list": [{{"range": 500, "stationary_horizontal_opening_angle_start": 300,
              "stationary_horizontal_opening_angle_end": 1500,
              "shape_reference_point": {{"x_coordinate": {}, "y_coordinate": 0}}}}]}}}}}}])",
                           east_cm))
        .range_m;
  };
  EXPECT_NEAR(range_m(0), 50, 1.5);
  EXPECT_LT(range_m(-900), 46);
}

TEST(Orange, FieldsThatItsSchemaLacksAreNamedAndItsOwnAreNot) {
  Translator translator = samples::translator_for(kSender);
  Omissions omissions;
  for (int tick = 1; tick <= 30; ++tick) {
    const std::string text =
        message_with(R"("protocol_version": 2, "perceived_objects": [{"x": 1}])", "2.1.0", 100 * tick);
    omissions.note(translator.translate(Bytes(text.begin(), text.end()), samples::kNoon));
  }
  EXPECT_THAT(omissions.phrases(translator.sender(0)),
              testing::Contains(testing::EndsWith(R"(which are skipped: "perceived_objects")")));
}

TEST(Orange, AnEarlierLayoutIsRefusedByItsVersion) {
  const std::string text = message_with(R"("protocol_version": 2)", "2.0.1");
  EXPECT_THAT(
      samples::translator_for(kSender).translate(Bytes(text.begin(), text.end()), samples::kNoon).cause,
      HasSubstr("2.1 or a later"));
}

}  // namespace
}  // namespace harborline::v2x
