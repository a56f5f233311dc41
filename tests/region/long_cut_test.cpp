// Hiders outnumber an honest vehicle while those that would second it are not heard.
#include <gtest/gtest.h>

#include "tests/region/cast.h"

namespace harborline::region {
namespace {

// Two deny a person whom "lister" lists. Some others near her fall silent at 3 s.
class LongSilence : public Cast {
 public:
  explicit LongSilence(std::size_t silent) {
    cars = {{"lister", {-266, 6}}};
    for (const Vec2 place : {Vec2{-260, 20}, {-257, -6}})
      cars.push_back({.name = name(), .place = place, .tamper = hide});
    constexpr std::array<Vec2, 4> kPlaces{{{-230, 0}, {-228, 18}, {-238, -10}, {-239, 26}}};
    for (const Vec2 place : std::span(kPlaces).first(silent))
      cars.push_back({.name = name(), .place = place, .is_heard = [this] { return !is_silent; }});
    play(3s);
    is_silent = true;
  }

  // If she is not real, the lister invents her and the two are honest. They send the same either way.
  void let_her_come(bool is_real) {
    if (is_real) {
      things = {kPerson};
    } else {
      cars[0].tamper = [](std::vector<Thing>& seen) { seen.insert(seen.begin(), kPerson); };
    }
  }
  void add_witness(Vec2 place) { cars.push_back({name(), place}); }
  void play_in_a_cut(Duration span, bool is_cut) {
    for (Duration lasted{}; lasted < span; lasted += 100ms, play(100ms)) {
      if (is_cut) sites[0].region->note_cut(now.mono);
    }
  }
  bool is_flagged() const {
    return std::ranges::count(sites[0].flags, vehicle_id("lister"), &FlagRecord::vehicle) > 0;
  }
  bool has_weight() const { return !sites[0].stamp_of("lister").value_or(Stamp{}).down_weighted(); }

  bool is_silent = false;

 private:
  static constexpr Thing kPerson{ObjectClass::kPedestrian, {-245, 9}};

  static void hide(std::vector<Thing>& seen) {
    std::erase_if(seen, [](const Thing& thing) { return thing.kind == ObjectClass::kPedestrian; });
  }
  std::string name() const { return std::to_string(cars.size()); }
};

// How many fall silent, whether a follower is cut off with them, and after how long she comes.
class LongCut : public testing::TestWithParam<std::tuple<int, bool, Duration>> {
 protected:
  void play_on(LongSilence& street, bool is_real) {
    const auto [silent, is_cut, comes_after] = GetParam();
    street.play_in_a_cut(comes_after, is_cut);
    street.let_her_come(is_real);
    street.play_in_a_cut(3s, is_cut);
    for (int second = 0; second < 30; ++second, street.play_in_a_cut(1s, is_cut))
      ASSERT_FALSE(street.has_weight() || street.is_flagged()) << second;
  }
};

TEST_P(LongCut, GetsNoHonestVehicleFlagged) {
  LongSilence street(std::get<0>(GetParam()));
  play_on(street, true);
  street.is_silent = false;
  street.play(3s);
  EXPECT_FALSE(street.is_flagged());
  EXPECT_TRUE(street.has_weight());
}

TEST_P(LongCut, GetsAnInventorFlaggedOnceTheSilentDenyItToo) {
  LongSilence street(std::get<0>(GetParam()));
  play_on(street, false);
  street.is_silent = false;
  street.play(2s);
  EXPECT_TRUE(street.is_flagged());
}

TEST_P(LongCut, OrOnceLaterWitnessesDo) {
  LongSilence street(std::get<0>(GetParam()));
  play_on(street, false);
  street.add_witness({-250, 30});
  street.add_witness({-248, -14});
  street.play(2s);
  EXPECT_TRUE(street.is_flagged());
}

INSTANTIATE_TEST_SUITE_P(Of, LongCut,
                         testing::Values(std::tuple(4, true, 2s), std::tuple(4, true, 20s),
                                         std::tuple(1, true, 3s), std::tuple(2, false, 2s),
                                         std::tuple(3, false, 20s)));

TEST(LongSilence, OfTwoThatHadSecondedItGetsNoHonestVehicleFlagged) {
  LongSilence street(2);
  street.is_silent = false;
  street.let_her_come(true);
  street.play(500ms);
  street.cars[3].is_heard = [] { return false; };
  street.play(500ms);
  street.is_silent = true;
  street.play(30s);
  EXPECT_FALSE(street.is_flagged());
}

// The eastern region is cut off while it is empty, and its two members on this side hear no leader. Then
// three seconders set out there, and a person comes whom three in the west hide.
bool is_honest_flagged_beside_a_region(bool is_cut) {
  constexpr Vec2 kPerson{-26, 11};
  Cast street;
  const auto hide = [](std::vector<Cast::Thing>& seen) {
    std::erase_if(seen, [](const Cast::Thing& thing) { return thing.kind == ObjectClass::kPedestrian; });
  };
  street.cars = {{"honest", {-28, 0}}};
  for (const Vec2 place : {Vec2{-45, 0}, {-42, 22}, {-12, 20}})
    street.cars.push_back({.name = fmt::format("hider{}", place.x), .place = place, .tamper = hide});
  street.play(4s);
  street.cut(is_cut);
  if (is_cut) street.sites[0].unserved = {45};
  street.play(1s);
  for (const Vec2 place : {Vec2{2, 10}, {3, -8}, {4, 32}, {6, 1}})
    street.cars.push_back({fmt::format("seconder{}", place.x), place});
  street.play(3s);
  street.things = {{ObjectClass::kPedestrian, kPerson}};
  street.play(6s);
  return std::ranges::count(street.sites[0].flags, vehicle_id("honest"), &FlagRecord::vehicle) > 0;
}

TEST(StoppedNeighbour, ThreeHidersFrameNobodyWhoseSecondersSetOutBeyondACut) {
  EXPECT_FALSE(is_honest_flagged_beside_a_region(false));
  EXPECT_FALSE(is_honest_flagged_beside_a_region(true));
}

}  // namespace
}  // namespace harborline::region
