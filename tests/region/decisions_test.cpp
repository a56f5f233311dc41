// What a dossier's holder does with orders that are stale, late or repeated.
#include "trust/decisions.h"

#include <gmock/gmock.h>

#include "tests/region/street.h"

namespace harborline::region {
namespace {

using enum FlagEventKind;
using testing::HasSubstr;

class DecisionsTest : public testing::Test, protected Street {
 protected:
  DecisionsTest() {
    gather(east_m, 2s);
    gather(east_m, 3500ms, true);
  }

  Site& holder() { return sites[east_m < 0 ? 0 : 1]; }
  const trust::Dossier& dossier() { return holder().region->holdings().all().at(liar).dossier; }
  // As an operator would write it now.
  Bytes order(FlagEventKind kind, const std::string& by, std::uint32_t serial = 1) {
    return inquiry(liar, {}, FlagEvent{liar, serial, now.wall, by, "why", kind}, trust::seen_in(dossier()));
  }
  // Returns the refusal.
  std::string deliver(const Bytes& message) {
    holder().findings.clear();
    holder().region->receive(RegionId{}, message, now);
    gather(east_m, 300ms);
    return holder().findings.at(0).refusal;
  }
  void move_on_and_fail() {
    east_m = 250;
    gather(east_m, 2s);
    cut_power(1);
    gather(east_m, 1s);
  }
  std::size_t recorded() const {
    return std::ranges::count_if(sites[0].events, [](const FlagEvent& event) { return !event.by.empty(); }) +
           std::ranges::count_if(sites[1].events, [](const FlagEvent& event) { return !event.by.empty(); });
  }

  const VehicleId liar = vehicle_id("liar");
  float east_m = -250;
};

TEST_F(DecisionsTest, AClearFromBeforeAConfirmationIsRefusedWhereverTheDossierHasGone) {
  ASSERT_EQ(deliver(order(kHeld, "ada")), "");
  const Bytes stale = order(kCleared, "ada");
  ASSERT_EQ(deliver(order(kConfirmed, "bo")), "");
  EXPECT_THAT(deliver(stale), HasSubstr("confirmed as a real lie"));
  move_on_and_fail();
  EXPECT_THAT(deliver(stale), HasSubstr("confirmed as a real lie"));
  EXPECT_EQ(dossier().stamp().flags, 1U);
  EXPECT_EQ(deliver(order(kCleared, "ada")), "");
  EXPECT_EQ(dossier().stamp().flags, 0U);
}

TEST_F(DecisionsTest, ALateClearYieldsToADecisionThatLeftTheStateAsItWas) {
  ASSERT_EQ(deliver(order(kConfirmed, "bo")), "");
  const Bytes late = order(kCleared, "ada");
  ASSERT_EQ(deliver(order(kConfirmed, "cy")), "");
  EXPECT_THAT(deliver(late), HasSubstr("came first"));
  EXPECT_EQ(dossier().stamp().flags, 1U);
}

TEST_F(DecisionsTest, AClearTakesNoFlagThatItDoesNotList) {
  const FlagEvent clear{liar, 1, now.wall, "ada", "why"};
  EXPECT_THAT(deliver(inquiry(liar, {}, clear, {})), HasSubstr("number 1 is open too"));
  EXPECT_THAT(deliver(order(kCleared, "ada", 2)), HasSubstr("number 1, not 2"));
  EXPECT_EQ(dossier().stamp().flags, 1U);
}

TEST_F(DecisionsTest, EveryCopyOfAnOrderIsAnsweredAndOneIsRecorded) {
  const Bytes first = order(kConfirmed, "ada");
  const Bytes second = order(kConfirmed, "bo");
  for (const Bytes& copy : {first, first, second, first}) EXPECT_EQ(deliver(copy), "");
  move_on_and_fail();
  for (const Bytes& copy : {second, first, order(kConfirmed, "ada")}) EXPECT_EQ(deliver(copy), "");
  EXPECT_EQ(recorded(), 2U);

  const Bytes clear = order(kCleared, "ada");
  EXPECT_EQ(deliver(clear), "");
  gather(east_m, 2s);
  gather(east_m, 3500ms, true);
  ASSERT_EQ(dossier().stamp().flags, 1U);
  EXPECT_EQ(deliver(clear), "");
  EXPECT_EQ(dossier().stamp().flags, 1U);
  EXPECT_EQ(recorded(), 3U);
}

TEST_F(DecisionsTest, ACopyThatIsTooOldToBeKnownIsRefused) {
  const Bytes first = order(kHeld, "ada");
  ASSERT_EQ(deliver(first), "");
  for (std::size_t other = 0; other < trust::kDecisionsRemembered; ++other)
    ASSERT_EQ(deliver(order(kHeld, std::to_string(other))), "");
  EXPECT_NE(deliver(first), "");
  EXPECT_EQ(recorded(), 1 + trust::kDecisionsRemembered);
}

TEST(Decisions, AHeldFlagIsClearedBehindOneThatWasWorkedOff) {
  trust::Dossier dossier{.flags_raised = 2, .open_flags = {{.serial = 1, .hold = HoldCause::kOperator}}};
  EXPECT_TRUE(trust::carry_out({.serial = 1}, trust::seen_in(dossier), dossier).carried_out);
  EXPECT_TRUE(dossier.open_flags.empty());
}

TEST(Decisions, MergingTwoCopiesKeepsAConfirmationOfEither) {
  trust::Dossier plain{.flags_raised = 1, .open_flags = {{.serial = 1, .hold = HoldCause::kDuration}}};
  trust::Dossier confirmed = plain;
  trust::carry_out({.serial = 1, .kind = kConfirmed}, {}, confirmed);
  plain.merge_flags(confirmed);
  EXPECT_EQ(trust::firmness_of(plain.open_flags.at(0)), trust::Firmness::kConfirmed);
}

TEST(Archive, AnEventThatIsDroppedLeavesItsOutcomeOnce) {
  Archive archive;
  State state;
  const auto sync = [&] {
    Changes changes;
    archive.prepare_sync([](const FlagRecord&) { return false; }, changes);
    apply_changes(std::move(changes), state);
    archive.synced();
  };
  archive.add(FlagEvent{.vehicle = VehicleId{1}, .serial = 1, .kind = kConfirmed});
  archive.add(FlagEvent{.vehicle = VehicleId{1}, .serial = 1, .kind = kConfirmed});
  archive.add(FlagEvent{.vehicle = VehicleId{2}, .serial = 3, .kind = kCleared});
  for (std::uint32_t serial = 1; serial <= 8192; ++serial)
    archive.add(FlagEvent{.vehicle = VehicleId{3}, .serial = serial, .time = WallTime{1s}, .kind = kHeld});
  sync();
  sync();
  const Archive successor(state);
  EXPECT_EQ(successor.events().size(), 8192U);
  using testing::ElementsAre, testing::FieldsAre, testing::Pair;
  EXPECT_THAT(
      successor.outcomes(),
      ElementsAre(Pair(VehicleId{1}, ElementsAre(FieldsAre(1, kConfirmed, HoldCause::kNone, FlagTag::kNone))),
                  Pair(VehicleId{2}, ElementsAre(FieldsAre(3, kCleared, HoldCause::kNone, FlagTag::kNone)))));
}

TEST(LostFlags, ALostConfirmationIsPutBackOnce) {
  trust::Dossier dossier{.flags_raised = 1, .open_flags = {{.serial = 1}}};
  const FlagEvent order{.serial = 1, .kind = FlagEventKind::kHeld};
  const trust::Seen seen{.lost = trust::LostFlag{.confirmed = true}};
  EXPECT_TRUE(trust::carry_out(order, seen, dossier).carried_out);
  EXPECT_FALSE(trust::carry_out(order, seen, dossier).carried_out);
  EXPECT_TRUE(dossier.stamp().held);
  EXPECT_EQ(trust::firmness_of(dossier.open_flags.front()), trust::Firmness::kConfirmed);
}

TEST(LostFlags, EachIsPutBackOnceInAnyOrderAndNeverAfterItsClear) {
  trust::Dossier dossier;
  const auto put_back = [&](std::uint32_t serial) {
    const trust::Seen seen{.lost = trust::LostFlag{FlagKind::kPhantom, serial == 3}};
    return trust::carry_out({.serial = serial, .kind = FlagEventKind::kHeld}, seen, dossier).carried_out;
  };
  EXPECT_TRUE(put_back(3) && put_back(1));
  EXPECT_FALSE(put_back(3));
  ASSERT_EQ(dossier.stamp().flags, 2);
  EXPECT_TRUE(dossier.stamp().down_weighted() && dossier.stamp().held);
  EXPECT_EQ(trust::firmness_of(dossier.open_flags.back()), trust::Firmness::kConfirmed);
  dossier.clear_flags();
  EXPECT_FALSE(put_back(3) || put_back(1));
}

}  // namespace
}  // namespace harborline::region
