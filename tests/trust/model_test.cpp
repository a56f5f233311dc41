#include <gmock/gmock.h>

#include <fstream>

#include "base/error.h"
#include "trust/logarithm.h"
#include "trust/sensor_model_file.h"
#include "trust/weighing.h"

namespace harborline::trust {
namespace {

SensorModel read_text(const std::string& text) {
  const auto path = std::filesystem::path(testing::TempDir()) /
                    testing::UnitTest::GetInstance()->current_test_info()->name();
  std::ofstream(path) << text;
  return read_sensor_model(path);
}

TEST(SensorModelFile, ReadsBackWhatItWrote) {
  SensorModel model;
  model.families[2].miss_limit_s[1] = 7.5F;
  EXPECT_EQ(read_text(to_json(model)), model);
}

TEST(SensorModelFile, KeepsDefaultsAndIgnoresAByteOrderMarkAndOtherFields) {
  EXPECT_EQ(read_text("\xEF\xBB\xBF{\"format\": 1,\r\n \"note\": \"mine\", \"moved_limit_s\": 4}"),
            SensorModel{.moved_limit_s = 4});
}

TEST(SensorModelFile, NamesAValueOutOfRange) {
  EXPECT_THAT([] { read_text(R"({"format": 1, "car": {"miss_rate": [0.1, 2]}})"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("/car/miss_rate/1")));
}

TEST(SensorModelFile, RefusesOtherJson) { EXPECT_THROW(read_text("[1]"), Error); }

TEST(Logarithm, AgreesWithTheLibrary) {
  for (const float value : {1e-4F, 0.3F, 1.0F, 1.99F, 850.0F}) EXPECT_NEAR(ln(value), std::log(value), 1e-5);
}

TEST(RunSurprise, IsNothingWithinTheGraceAndConvictsAtTheLimit) {
  const Weighed weighed{.limit_s = 4, .grace_s = 0.3F};
  EXPECT_EQ(run_surprise(0.3F, weighed), 0);
  EXPECT_NEAR(run_surprise(4, weighed), kConvictionNats, 1e-3);
  EXPECT_GT(run_surprise(2.15F, weighed), kConvictionNats / 2);
}

TEST(Conditions, FogMakesMissesCountForLessAndClearWeatherNeverForMore) {
  const SensorModel model;
  const fusion::Glimpse open{.sight = fusion::Sight::kOpen};
  const MissWorth by_model = Conditions(model).miss_worth(fusion::Family::kLarge, open);
  const auto after = [&](int missed_every) {
    Conditions conditions(model);
    for (int look = 1; look <= 2000; ++look)
      conditions.note_look(fusion::Family::kLarge, open, look % missed_every == 0);
    conditions.refresh();
    return conditions.miss_worth(fusion::Family::kLarge, open);
  };
  EXPECT_EQ(after(4).clarity, 0);
  EXPECT_EQ(after(9999).clarity, by_model.clarity);
  EXPECT_EQ(after(9999).surprise, by_model.surprise);
}

TEST(Conditions, AViewOverLowerObjectsMustEarnItsWorth) {
  const SensorModel model;
  const fusion::Glimpse over{.sight = fusion::Sight::kOver};
  Conditions conditions(model);
  EXPECT_EQ(conditions.miss_worth(fusion::Family::kLarge, over).clarity, 0);
  for (int look = 0; look < 300; ++look) conditions.note_look(fusion::Family::kLarge, over, false);
  conditions.refresh();
  EXPECT_EQ(conditions.miss_worth(fusion::Family::kLarge, over).clarity, 1);
}

}  // namespace
}  // namespace harborline::trust
