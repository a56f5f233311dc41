#include "v2x/parts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace harborline::v2x {
namespace {

// A sender whose lists are passed on as a gateway would.
struct Splitter {
  // Sends objects with those ids as one message.
  void send(std::uint32_t first, std::uint32_t end) {
    Report part{.measured = date};
    for (std::uint32_t id = first; id < end; ++id) part.objects.push_back({.id = id});
    if (parts.join(part, date)) lists.push_back(std::move(part));
  }
  void wait(Duration gap) {
    if (auto list = parts.end_wait(date)) lists.push_back(std::move(*list));
    date += gap;
  }
  std::ptrdiff_t denying_with_under(std::size_t objects) const {
    return std::ranges::count_if(
        lists, [=](const Report& list) { return list.range_m > 0 && list.objects.size() < objects; });
  }

  Parts parts;
  WallTime date = from_unix_seconds(1'800'000'000);
  std::vector<Report> lists;
};

TEST(Parts, AListThatLostAPartIsShownAndSeldomJudgedAtAnyRate) {
  for (const Duration gap : {100ms, 500ms, 1000ms}) {
    Splitter sender;
    std::minstd_rand random(7);
    std::size_t heard = 0;
    for (int list = 0; list < 1000; ++list, sender.wait(gap)) {
      if (list == 3) sender.lists.clear();
      const bool first = list < 3 || random() % 10 != 0;
      const bool second = list < 3 || random() % 10 != 0;
      if (first) sender.send(0, 30);
      if (second) sender.send(30, 40);
      heard += list >= 3 && (first || second) ? 1 : 0;
    }
    EXPECT_GE(sender.lists.size(), heard) << gap / 1ms;
    EXPECT_LE(sender.denying_with_under(40), 15) << gap / 1ms;
  }
}

TEST(Parts, AnObjectThatIsListedAgainUnderOneDateCountsOnceAndItsNeighbourIsKept) {
  const auto count_with = [](Detection first, Vec2 step, Duration later) {
    Parts parts;
    Report list{.measured = from_unix_seconds(1'800'000'000), .objects = {first}};
    Report next = list;
    next.objects.front().offset += step;
    const WallTime came = list.measured;
    parts.join(list, came);
    return parts.is_continued_by(next, came + later) && parts.join(next, came + later) ? next.objects.size()
                                                                                       : 1;
  };
  const Detection person{.id = 7, .kind = ObjectClass::kPedestrian};
  const Detection nameless{.kind = ObjectClass::kPedestrian};
  EXPECT_EQ(count_with(person, {0.2F, 0}, 0ms), 1);
  EXPECT_EQ(count_with(person, {1.2F, 0}, 100ms), 1);
  EXPECT_EQ(count_with({.id = 7, .kind = ObjectClass::kCar, .velocity = Vec2{20, 0}}, {6, 0}, 300ms), 1);
  EXPECT_EQ(count_with(nameless, {0.2F, 0}, 100ms), 1);
  EXPECT_EQ(count_with(person, {0.7F, 0}, 8ms), 2);
  EXPECT_EQ(count_with({.id = 7, .kind = ObjectClass::kCar, .velocity = Vec2{30, 0}}, {0, 3.5F}, 90ms), 2);
  EXPECT_EQ(count_with(person, {5, 0}, 100ms), 2);
  EXPECT_EQ(count_with(nameless, {0.7F, 0}, 100ms), 2);
}

TEST(Parts, OneSplitListExcusesOnlyTwoShortOnes) {
  Splitter sender;
  sender.send(0, 30);
  sender.send(30, 40);
  sender.lists.clear();
  for (int list = 0; list < 40; ++list) {
    sender.wait(100ms);
    sender.send(0, list % 2 == 0 ? 39 : 40);
  }
  sender.wait(100ms);
  EXPECT_EQ(sender.lists.size(), 40);
  EXPECT_EQ(sender.denying_with_under(40), 18);
}

}  // namespace
}  // namespace harborline::v2x
