// What a dossier's holder does with orders that are stale, late or repeated.
#include "judge/decisions.h"

#include <gmock/gmock.h>

#include "judge/merging.h"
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
  const judge::Dossier& dossier() { return holder().region->holdings().all().at(liar).dossier; }
  // As an operator would write it now.
  Bytes order(FlagEventKind kind, const std::string& by, std::uint32_t serial = 1) {
    return inquiry(liar, {}, FlagEvent{liar, serial, now.wall, by, "why", kind}, judge::seen_in(dossier()));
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
  for (std::size_t other = 0; other < judge::kDecisionsRemembered; ++other)
    ASSERT_EQ(deliver(order(kHeld, std::to_string(other))), "");
  EXPECT_NE(deliver(first), "");
  EXPECT_EQ(recorded(), 1 + judge::kDecisionsRemembered);
}

TEST(Decisions, AHeldFlagIsClearedBehindOneThatWasWorkedOff) {
  judge::Dossier dossier{.flags_raised = 2, .open_flags = {{.serial = 1, .hold = HoldCause::kOperator}}};
  EXPECT_TRUE(judge::carry_out({.serial = 1}, judge::seen_in(dossier), dossier).carried_out);
  EXPECT_TRUE(dossier.open_flags.empty());
}

TEST(Decisions, MergingTwoCopiesKeepsAConfirmationOfEither) {
  judge::Dossier plain{.flags_raised = 1, .open_flags = {{.serial = 1, .hold = HoldCause::kDuration}}};
  judge::Dossier confirmed = plain;
  judge::carry_out({.serial = 1, .kind = kConfirmed}, {}, confirmed);
  plain.merge_flags(confirmed);
  EXPECT_EQ(judge::firmness_of(plain.open_flags.at(0)), judge::Firmness::kConfirmed);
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

record::Row row_with(std::uint32_t serial, record::Firmness firmness) {
  return record::Row({{.key = {serial}, .firmness = firmness}});
}

TEST(LostFlags, ALostConfirmationIsMergedBackOnce) {
  judge::Dossier dossier{.flags_raised = 1, .open_flags = {{.serial = 1}}};
  EXPECT_TRUE(judge::absorb(row_with(1, record::Firmness::kConfirmed), dossier));
  EXPECT_FALSE(judge::absorb(row_with(1, record::Firmness::kConfirmed), dossier));
  EXPECT_TRUE(dossier.stamp().held);
  EXPECT_EQ(judge::firmness_of(dossier.open_flags.front()), judge::Firmness::kConfirmed);
}

TEST(LostFlags, AVeryOldDossiersNewFlagOutlastsARowOfManyLaterClosings) {
  record::Row row;
  for (std::uint32_t serial = 5; serial < 5 + record::Row::kMostClosed; ++serial)
    row.close({{.key = {serial}, .firmness = record::Firmness::kOpen}});
  judge::Dossier dossier{.flags_raised = 3, .open_flags = {{.serial = 3, .tag = FlagTag{7}}}};
  EXPECT_TRUE(judge::absorb(row, dossier));
  row.merge(judge::row_of(dossier));
  EXPECT_EQ(row.open_count(), 1U);
  EXPECT_FALSE(judge::absorb(row, dossier));
  EXPECT_EQ(dossier.stamp().flags, 1U);
}

TEST(LostFlags, TheRowOutlastsADossiersMemoryOfAClear) {
  judge::Dossier dossier;
  judge::absorb(row_with(1, record::Firmness::kConfirmed), dossier);
  judge::Dossier old = dossier;
  record::Row row;
  for (std::uint32_t serial = 2; serial < 50; ++serial) {
    dossier.clear_flags();
    row.merge(judge::row_of(dossier));
    ASSERT_FALSE(judge::absorb(row, dossier));
    ASSERT_LE(dossier.closed_flags.entries().size(), record::Row::kMostClosed);
    judge::absorb(row_with(serial, record::Firmness::kHeld), dossier);
  }
  EXPECT_FALSE(row.merge(judge::row_of(old)));
  EXPECT_TRUE(judge::absorb(row, old));
  EXPECT_EQ(old.stamp().flags, 0U);
  EXPECT_FALSE(judge::absorb(row, old));
}

TEST(LostFlags, EachIsMergedBackOnceInAnyOrderAndNeverAfterItsClear) {
  judge::Dossier dossier;
  const auto merge_back = [&](std::uint32_t serial) {
    return judge::absorb(
        row_with(serial, serial == 3 ? record::Firmness::kConfirmed : record::Firmness::kOpen), dossier);
  };
  EXPECT_TRUE(merge_back(3) && merge_back(1));
  EXPECT_FALSE(merge_back(3));
  ASSERT_EQ(dossier.stamp().flags, 2);
  EXPECT_TRUE(dossier.stamp().down_weighted() && dossier.stamp().held);
  EXPECT_EQ(judge::firmness_of(dossier.open_flags.back()), judge::Firmness::kConfirmed);
  dossier.clear_flags();
  EXPECT_FALSE(merge_back(3) || merge_back(1));
}

}  // namespace
}  // namespace harborline::region
