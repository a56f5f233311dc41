#include "v2x/parts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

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
  std::ptrdiff_t taken_for_whole_with_under(std::size_t objects) const {
    return std::ranges::count_if(
        lists, [=](const Report& list) { return !list.follows_loss && list.objects.size() < objects; });
  }

  Parts parts;
  WallTime date = from_unix_seconds(1'800'000'000);
  std::vector<Report> lists;
};

TEST(Parts, AListThatLostAPartIsShownAndNeverTakenForWholeAtAnyRate) {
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
    EXPECT_EQ(sender.taken_for_whole_with_under(40), 0) << gap / 1ms;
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

// It sends two messages under each date, of people at these distances to the east.
struct Lister {
  std::size_t people_after(std::span<const float> first, std::span<const float> second) {
    date += 200ms;
    Report list = message_of(first);
    Report next = message_of(second);
    parts.join(list, date);
    if (!parts.is_continued_by(next, date + later)) return first.size();
    parts.join(next, date + later);
    return next.objects.size();
  }
  Report message_of(std::span<const float> places) const {
    Report message{.measured = date};
    for (const float east : places)
      message.objects.push_back({.id = id, .kind = ObjectClass::kPedestrian, .offset = {east, 0}});
    return message;
  }

  std::optional<std::uint32_t> id;
  Duration later{};
  Parts parts{};
  WallTime date = from_unix_seconds(1'800'000'000);
};

using Places = std::vector<float>;

TEST(Parts, APersonWhoIsListedAgainIsOneWithNoIdOrIfBothListsComeAtOnce) {
  for (const Lister& lister : {Lister{std::nullopt, 100ms}, Lister{7, 0ms}}) {
    Lister among_others = lister;
    EXPECT_EQ(among_others.people_after(Places{0, 4, 8}, Places{1.2F, 4.1F, 7.8F}), 3);
    EXPECT_EQ(among_others.people_after(Places{0, 4, 8}, Places{0.5F, 4.6F, 7.3F}), 3);
    EXPECT_EQ(among_others.people_after(Places{0, 4, 8}, Places{0.7F, 0.1F, 4.1F, 7.8F}), 4);
    Lister alone = lister;
    EXPECT_EQ(alone.people_after(Places{0}, Places{0.2F}), 1);
    EXPECT_EQ(alone.people_after(Places{0}, Places{0.5F}), 1);
  }
}

TEST(Parts, NeitherAMessageThatComesTwiceNorAWholeListTakesAFurtherPartsNeighbour) {
  Lister lister;
  EXPECT_EQ(lister.people_after(Places{0}, Places{0}), 1);
  EXPECT_EQ(lister.people_after(Places{0}, Places{0.7F}), 2);
  EXPECT_EQ(lister.people_after(Places{0, 4, 8}, Places{0.1F, 4.1F, 8.1F}), 3);
  EXPECT_EQ(lister.people_after(Places{0, 4, 8}, Places{0.7F, 12}), 5);
}

// Nothing can be right about both, and a missing person is the worse error.
TEST(Parts, TwoWhoWalkTogetherInTwoPartsAndOneWhoIsFirstListedAgainFarOffAreTheSameMessages) {
  const auto sent_of = [](const Places& people, const Places& errors) {
    return Places{people.front() + errors.front(), people.back() + errors.back()};
  };
  const Places sent = sent_of({0, 0.5F}, {0, 0});
  ASSERT_EQ(sent, sent_of({0.25F}, {-0.25F, 0.25F}));
  for (Lister lister : {Lister{std::nullopt, 100ms}, Lister{7, 0ms}})
    EXPECT_EQ(lister.people_after(std::span(sent).first(1), std::span(sent).last(1)), 2);
}

TEST(Parts, AShortListMayLackAPartUntilOneMessageHasHeldAsMuchAsTwo) {
  Splitter sender;
  sender.send(0, 30);
  sender.send(30, 40);
  sender.lists.clear();
  const auto send_short_lists = [&] {
    for (int list = 0; list < 100; ++list) {
      sender.wait(1s);
      sender.send(0, 39);
    }
    sender.wait(100ms);
  };
  send_short_lists();
  EXPECT_EQ(sender.lists.size(), 100);
  EXPECT_EQ(sender.taken_for_whole_with_under(40), 0);
  sender.send(0, 40);
  send_short_lists();
  EXPECT_EQ(sender.taken_for_whole_with_under(40), 100);
}

}  // namespace
}  // namespace harborline::v2x
