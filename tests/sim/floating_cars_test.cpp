#include "sim/floating_cars.h"

#include <gmock/gmock.h>

#include "tests/base/error_of.h"
#include "tests/sim/playback.h"

namespace harborline::sim {
namespace {

using testing::HasSubstr;

constexpr LatLon kBologna{44.5, 11.33};

std::vector<std::vector<Body>> read_trace(std::string_view steps) {
  const TraceSpec spec{
      .floating_cars = write_file("fcd.xml", "<fcd-export>\r\n" + std::string(steps) + "</fcd-export>\r\n"),
      .vehicle_types = {write_file("types.xml", R"(<routes>
                           <vTypeDistribution id="all"><vType id="rogue" vClass="bus" length="5"/></vTypeDistribution>
                           <vType id="tram" vClass="tram"/><vType id="coach" vClass="coach"/>
                           <vType id="bus" vClass="bus" length="12"/></routes>)")},
      .connected_share = 1};
  const auto traffic = floating_cars(spec, Plane(kBologna), 1);
  std::vector<std::vector<Body>> all;
  for (std::vector<Body> bodies; traffic->advance(bodies);) all.push_back(bodies);
  return all;
}

std::string refusal_of(std::string_view steps) {
  return error_of([&] { read_trace(steps); });
}

TEST(FloatingCars, TakesCentresTrueHeadingsAndClassesAndLeavesOutPassengers) {
  const auto steps = read_trace(R"(<timestep time="5.90"/>
      <timestep time="6.00">
        <vehicle id="1" x="11.33" y="44.5" angle="90" type="bus" speed="10"/>
        <vehicle id="2" x="11.331" y="44.5" angle="0" type="rogue" speed="0"/>
        <person id="1" x="11.33" y="44.5001" angle="0" speed="1" vehicle=""/>
        <person id="rider" x="11.33" y="44.5" angle="90" speed="10" vehicle="1"/>
      </timestep>
      <timestep time="6.10">
        <vehicle id="2" x="11.331" y="44.5" angle="0" type="rogue" speed="0"/>
      </timestep>
)");
  ASSERT_EQ(steps.size(), 3);
  ASSERT_EQ(steps[1].size(), 3);
  const Body& bus = steps[1][0];
  EXPECT_EQ(bus.kind, ObjectClass::kBus);
  EXPECT_NEAR(bus.position.x, -6, 0.01);
  EXPECT_NEAR(bus.heading_deg, 91.63, 0.01);
  EXPECT_NEAR(bus.velocity.x, 10, 0.01);
  EXPECT_EQ(steps[1][1].kind, ObjectClass::kCar);
  EXPECT_EQ(steps[1][2].kind, ObjectClass::kPedestrian);
  EXPECT_FALSE(steps[1][2].connected);
  EXPECT_NE(steps[1][2].id, bus.id);
  EXPECT_EQ(steps[2].at(0).id, steps[1][1].id);
}

TEST(FloatingCars, TramsAndCoachesHaveSumosOwnLengths) {
  const auto steps = read_trace(R"(<timestep time="0">
        <vehicle id="1" x="11.33" y="44.5" angle="90" type="tram" speed="0"/>
        <vehicle id="2" x="11.331" y="44.5" angle="90" type="coach" speed="0"/>
      </timestep>
)");
  EXPECT_EQ(steps.at(0).at(0).size.length, 22);
  EXPECT_EQ(steps.at(0).at(1).size.length, 14);
}

TEST(FloatingCars, ATypeThatWasChangedForOneVehicleIsStillThatType) {
  const auto steps = read_trace(R"(<timestep time="0">
        <vehicle id="f.1" x="11.33" y="44.5" angle="90" type="coach@f.1" speed="0"/>
        <vehicle id="a@b" x="11.331" y="44.5" angle="90" type="tram@a@b@a@b" speed="0"/>
        <vehicle id="cab" x="11.332" y="44.5" angle="90" type="DEFAULT_TAXITYPE@cab" speed="0"/>
      </timestep>
)");
  EXPECT_EQ(steps.at(0).at(0).size.length, 14);
  EXPECT_EQ(steps.at(0).at(1).size.length, 22);
  EXPECT_EQ(steps.at(0).at(2).kind, ObjectClass::kCar);
}

TEST(FloatingCars, PassengersAreLeftOutThoughNoAttributeNamesTheirVehicle) {
  testing::internal::CaptureStderr();
  const auto steps = read_trace(R"(<timestep time="0">
        <person id="in a waiting bus" x="11.33" y="44.5" angle="90" speed="0"/>
        <vehicle id="bus" x="11.33" y="44.5" angle="90" type="bus" speed="0"/>
        <vehicle id="train" x="11.331" y="44.5" angle="90" type="DEFAULT_RAILTYPE" speed="1"/>
        <person id="in a slow train" x="11.331" y="44.5" angle="90" speed="1"/>
        <person id="in a car that is not traced" x="11.332" y="44.5" angle="90" speed="14"/>
        <person id="before the bus" x="11.330006" y="44.5" angle="0" speed="1.2"/>
      </timestep>
)");
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("left out as passengers"));
  ASSERT_EQ(steps.at(0).size(), 2);
  EXPECT_NEAR(steps[0][1].velocity.y, 1.2, 0.01);
}

TEST(FloatingCars, RefusalsNameTheLineAndTheCure) {
  const auto step = [](std::string_view vehicle) {
    return fmt::format("<timestep time=\"0\">\n<vehicle id=\"1\" angle=\"0\" speed=\"0\" {}/>\n</timestep>\n",
                       vehicle);
  };
  EXPECT_THAT(refusal_of(step(R"(x="512.3" y="88")")), HasSubstr("fcd.xml:2: x and y are not longitude"));
  EXPECT_THAT(refusal_of(step(R"(x="11.33" y="44.5" type="tank")")), HasSubstr("\"tank\" is in none of"));
  EXPECT_THAT(refusal_of(step(R"(x="51.2" y="8")")), HasSubstr("--fcd-output.geo"));
  EXPECT_THAT(refusal_of(step(R"(x="nan" y="44.5")")), HasSubstr("no number for \"x\""));
  EXPECT_THAT(refusal_of("<timestep time=\"0\"/>\n<timestep time=\"1\"/>\n"),
              HasSubstr("fcd.xml:3: steps must be"));
  EXPECT_THAT(refusal_of("<timestep time=\"0\">\n"), HasSubstr("the file ends inside this step"));
  EXPECT_THAT(refusal_of(""), HasSubstr("fcd.xml: it has no <timestep>"));
}

}  // namespace
}  // namespace harborline::sim
