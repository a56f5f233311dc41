#include <gmock/gmock.h>

#include "base/error.h"
#include "judge/sensor_model_file.h"
#include "sight/view.h"

namespace harborline::judge {
namespace {

SensorModel parse(std::string_view text) { return parse_sensor_model(text, "model.json"); }

auto refuses(std::string_view cause) { return testing::ThrowsMessage<Error>(testing::HasSubstr(cause)); }

float limit_s(const MakeModel& model, Lie lie, Family family) {
  return model.limits_s[raw(lie)][raw(family)];
}

TEST(SensorModelFile, ReadsBackWhatItWrote) {
  MakeModel make = built_in_model();
  make.name = "acme \"2\"";
  make.limits_s[1][2] = 7.5F;
  make.forest.resize(3);
  SensorModel model;
  model.put(make);
  const SensorModel read = parse(to_json(model));
  EXPECT_EQ(to_json(read), to_json(model));
  EXPECT_EQ(read.of(make_id(make.name)).limits_s, make.limits_s);
  sight::View view{};
  for (const float value : {0.0F, 0.6F, 1.0F, 30.0F}) {
    view.fill(value);
    EXPECT_EQ(odds_nats(read.of(make_id(make.name)).forest, view), odds_nats(make.forest, view));
  }
}

TEST(SensorModelFile, GivesAMakeWithNoModelTheDefaultMakesOrElseTheBuiltInOne) {
  const char* named = R"({"make": "acme", "limits_s": {"phantom": {"car": 9}}})";
  EXPECT_EQ(&parse(fmt::format(R"({{"format": 2, "makes": [{}]}})", named)).of(make_id("other")),
            &built_in_model());
  const SensorModel both =
      parse(fmt::format(R"({{"format": 2, "makes": [{}, {{"bar_nats": {{"car": 3}}}}]}})", named));
  EXPECT_EQ(both.of(make_id("other")).bar_nats[raw(Family::kCar)], 3);
  EXPECT_EQ(limit_s(both.of(make_id("acme")), Lie::kPhantom, Family::kCar), 9);
  EXPECT_NE(both.of(make_id("acme")).version, both.of(kDefaultMake).version);
}

TEST(SensorModelFile, ScalesTodaysLimitsByThoseOfFormatOne) {
  const SensorModel model = parse(
      "\xEF\xBB\xBF{\"format\": 1,\r\n \"moved_limit_s\": 3.6, \"large\": {\"miss_limit_s\": [6, 6, 7, 7]}}");
  for (const auto& [lie, family, factor] : {std::tuple(Lie::kMoved, Family::kCar, 2),
                                            {Lie::kHidden, Family::kLarge, 3},
                                            {Lie::kHidden, Family::kCar, 1}})
    EXPECT_FLOAT_EQ(limit_s(model.of(kDefaultMake), lie, family),
                    factor * limit_s(built_in_model(), lie, family));
  EXPECT_TRUE(parse(R"({"format": 1, "moved_limit_s": 1.8})").makes.empty());
}

TEST(SensorModelFile, NamesWhatIsWrong) {
  EXPECT_THAT([] { parse(R"({"format": 1, "car": {"miss_rate": [0.1, 200]}})"); },
              refuses("model.json: /car/miss_rate"));
  EXPECT_THAT([] { parse(R"({"format": 1, "moved_limit": 4})"); }, refuses("/moved_limit is not a field"));
  EXPECT_THAT([] { parse(R"({"format": 2, "makes": [{"limits_s": {"hiden": {}}}]})"); },
              refuses("/makes/0/limits_s/hiden"));
  EXPECT_THAT([] { parse(R"({"format": 2, "makes": [{"trees": [["colour", 1, 0, 0]]}]})"); },
              refuses("colour"));
  EXPECT_THAT([] { parse(R"({"format": 2, "makes": [{"make": "a"}, {"make": "a"}]})"); },
              refuses("two models"));
  EXPECT_THAT([] { parse(R"({"format": 3})"); }, refuses("must be 1 or 2"));
  EXPECT_THAT([] { parse(std::string(100000, '[')); }, refuses("nests"));
  EXPECT_THROW(parse("[1]"), Error);
}

}  // namespace
}  // namespace harborline::judge
