#include "base/codec.h"

#include <gtest/gtest.h>

#include <limits>

#include "model/records.h"
#include "model/report.h"

namespace harborline {
namespace {

Record sample_record() {
  SceneRecord record;
  record.scene.frame = FrameNumber{1ULL << 50};
  record.scene.time = from_unix_seconds(1799150000.125);
  record.scene.objects.push_back({.id = ObjectId{7}, .kind = ObjectClass::kTruck, .position = {3, -4}});
  record.vehicles.push_back({vehicle_id("v1"), Stamp{9, 0.75F, 1}});
  record.vehicles.push_back({vehicle_id("v2"), std::nullopt});
  return record;
}

TEST(Codec, NestedValuesComeBackWhole) {
  const auto record = std::get<SceneRecord>(decode<Record>(encode(sample_record())).value());
  EXPECT_EQ(record.scene.frame, FrameNumber{1ULL << 50});
  EXPECT_EQ(record.scene.time, from_unix_seconds(1799150000.125));
  EXPECT_EQ(record.scene.objects.at(0).position, (Vec2{3, -4}));
  EXPECT_EQ(record.vehicles.at(0).stamp, (Stamp{9, 0.75F, 1}));
  EXPECT_FALSE(record.vehicles.at(1).stamp);
}

struct Compact {
  std::uint64_t count = 0;
  std::int16_t step = 0;
  float rare = 0;
  bool odd = false;

  bool operator==(const Compact&) const = default;
  void fields(auto& io) { io(Varint{count}, Varint{step}, Sparse{rare, odd}); }
};

TEST(Codec, SmallAndZeroValuesTakeLittleRoom) {
  EXPECT_EQ(encode(Compact{.count = 127, .step = -64}).size(), 3);
  EXPECT_EQ(encode(Compact{.count = 128, .odd = true}).size(), 5);
}

TEST(Codec, CompactValuesComeBackWholeAtTheirLimits) {
  const std::vector<Compact> extremes{{}, {UINT64_MAX, INT16_MIN, -0.5F, true}, {1, INT16_MAX, 0, true}};
  std::vector<Compact> values;
  while (values.size() < 300) values.insert(values.end(), extremes.begin(), extremes.end());
  EXPECT_EQ(decode<std::vector<Compact>>(encode(values)), values);
}

TEST(Codec, AVarintTooWideForItsFieldOrAMaskTooLongIsRefused) {
  EXPECT_TRUE(decode<Compact>(Bytes{0, 0xFF, 0xFF, 0x03, 0}));
  EXPECT_FALSE(decode<Compact>(Bytes{0, 0x80, 0x80, 0x04, 0}));
  EXPECT_FALSE(decode<Compact>(Bytes{0, 0, 0x04}));
}

TEST(Codec, EveryTruncationAndAnyExcessIsRefused) {
  Bytes bytes = encode(sample_record());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<Record>(ByteView(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode<Record>(bytes));
}

TEST(Codec, ImpossibleValuesAreRefused) {
  EXPECT_FALSE(decode<float>(encode(std::numeric_limits<float>::quiet_NaN())));
  EXPECT_FALSE(decode<ObjectClass>(Bytes{99}));
  EXPECT_FALSE(decode<Record>(Bytes{99}));
  EXPECT_FALSE(decode<std::vector<Detection>>(Bytes{0xFF, 0xFF, 0xFF, 0xFF, 0x7F}));
}

}  // namespace
}  // namespace harborline
