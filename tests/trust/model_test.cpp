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

}  // namespace
}  // namespace harborline::trust
