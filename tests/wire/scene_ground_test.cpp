#include <gmock/gmock.h>

#include <random>

#include "tests/wire/samples.h"
#include "wire/scene_codec.h"

namespace harborline::wire {
namespace {

// Three witnesses' discs, with some cells taken out at random.
SceneGround discs(float speckle, unsigned seed = 1) {
  std::mt19937 random(seed);
  SceneGround ground{{{300, -200}}};
  for (int row = -40; row < 40; ++row) {
    for (int column = -60; column < 60; ++column) {
      const auto sees = [&](float east) { return std::hypot(static_cast<float>(column) - east, row) < 20; };
      const int count = sees(-8) + sees(0) + sees(9);
      if (count > 0 && static_cast<float>(random() % 1000) >= 1000 * speckle) ground.set(column, row, count);
    }
  }
  return ground;
}

Bytes coded(const SceneGround& ground, std::uint16_t most_bytes, Vec2 place = {300, -200}) {
  Bytes bytes;
  GroundEncoder().append(ground, {static_cast<int>(place.x), static_cast<int>(place.y), most_bytes}, bytes);
  return bytes;
}

SceneGround decoded(ByteView bytes) { return take_ground(bytes).value_or(SceneGround{}); }

TEST(ScenesGround, ComesExactlyWhenThereIsRoom) {
  for (const float speckle : {0.0F, 0.02F, 0.1F})
    EXPECT_EQ(decoded(coded(discs(speckle), kWholeGroundBytes)), discs(speckle)) << speckle;
}

TEST(ScenesGround, FitsAVehiclesBytesAndCountsNoCellHigher) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    const SceneGround whole = discs(static_cast<float>(seed) / 100, seed);
    const Bytes bytes = coded(whole, kVehiclesGroundBytes);
    ASSERT_LE(bytes.size(), kVehiclesGroundBytes);
    const SceneGround part = decoded(bytes);
    ASSERT_FALSE(part.tiles.empty());
    for (int cell = 0; cell < 120 * 80; ++cell)
      ASSERT_LE(part.witnesses_in(cell % 120 - 60, cell / 120 - 40),
                whole.witnesses_in(cell % 120 - 60, cell / 120 - 40));
  }
}

TEST(ScenesGround, HasTheClearCellsNearestToItsVehicleFirst) {
  const SceneGround whole = discs(0.3F);
  for (const float east_m : {-24.0F, 24.0F}) {
    const Vec2 place{300 + east_m, -190};
    const SceneGround part = decoded(coded(whole, kVehiclesGroundBytes, place));
    for (int step = 0; step < 5; ++step) {
      const Vec2 near = place + Vec2{0, 2.0F * static_cast<float>(step)};
      EXPECT_EQ(part.witnesses_at(near) >= 2, whole.witnesses_at(near) >= 2);
    }
    EXPECT_LT(part.tiles.size(), whole.tiles.size());
  }
}

TEST(ScenesGround, IsRefusedIfItsLengthIsWrong) {
  Bytes bytes = coded(discs(0), kWholeGroundBytes);
  for (ByteView cut : {ByteView(bytes).subspan(1), ByteView(bytes).last(1), ByteView()})
    EXPECT_FALSE(take_ground(cut));
}

TEST(ScenesGround, GoesOnlyToThoseWhoAskAndPassesThroughAFront) {
  Scene scene = samples::Street(30, 1).advance(0s);
  scene.ground = discs(0);
  SceneEncoder leader("quay", Plane({53.54, 9.97}));
  leader.push(scene);
  const Bytes plain = [](ByteView view) { return Bytes(view.begin(), view.end()); }(leader.encode({}));
  EXPECT_FALSE(decode_scene(plain, nullptr).value_or(DecodedFrame{}).frame.ground);

  SceneEncoder front;
  ASSERT_TRUE(front.push_encoded(leader.fill({.with_sigmas = true, .ground = {0, 0, kWholeGroundBytes}})));
  for (const bool is_cropped : {false, true}) {
    const SceneOrder order{.with_sigmas = true,
                           .with_borne_out = true,
                           .window = is_cropped ? std::optional(Window{0, 0, 50}) : std::nullopt,
                           .ground = {300, -200, kWholeGroundBytes}};
    const auto frame =
        decode_scene(front.fill(decode<SceneOrder>(encode(order)).value_or(SceneOrder{})), nullptr);
    EXPECT_EQ(frame.value_or(DecodedFrame{}).frame.ground, scene.ground);
  }
  EXPECT_LE(front.fill({.ground = {300, -200, kVehiclesGroundBytes}}).size(),
            plain.size() + kVehiclesGroundBytes);
  EXPECT_THAT(front.encode({}), testing::ElementsAreArray(plain));
}

TEST(APolygon, IsClearOnlyIfEveryCellThatItTouchesIs) {
  SceneGround ground;
  for (int cell = 0; cell < 400; ++cell) ground.set(cell % 20 - 10, cell / 20 - 10, 2);
  ground.set(0, 0, 1);
  const auto is_clear = [&](std::vector<Vec2> corners) { return ground.is_clear(corners); };
  EXPECT_TRUE(is_clear({{3, 3}}));
  EXPECT_TRUE(is_clear({{-9, -9}, {9, -9}, {9, -0.1F}, {-9, -0.1F}}));
  EXPECT_FALSE(is_clear({{-9, -9}, {9, -9}, {9, 0.1F}, {-9, -0.1F}}));
  EXPECT_FALSE(is_clear({{-9, -9}, {9, -9}, {9, 9}, {-9, 9}})) << "it lies within";
  EXPECT_FALSE(is_clear({{-5, 8.8F}, {8.8F, -5}})) << "a line cuts its corner";
  EXPECT_TRUE(is_clear({{-5, 9.2F}, {9.2F, -5}}));
  EXPECT_TRUE(is_clear({{-9, -9}, {9, -9}, {9, 9}, {5, 9}, {5, -5}, {-5, -5}, {-5, 9}, {-9, 9}}))
      << "it lies in a bay";
  EXPECT_FALSE(is_clear({{3, 3}, {30, 3}})) << "beyond the grid";
  EXPECT_FALSE(is_clear({{3, 3}, {NAN, 3}}));
  EXPECT_FALSE(is_clear({{3, 3}, {1e30F, 3}}));
  EXPECT_FALSE(is_clear({}));
}

}  // namespace
}  // namespace harborline::wire
