#include <gtest/gtest.h>

#include <random>

#include "record/shared_rows.h"

namespace harborline::record {
namespace {

constexpr FlagKey kFirst{1, FlagTag{7}};
constexpr int kTrials = 2000;

Row open(FlagKey flag, Firmness firmness = Firmness::kOpen) {
  return Row({{flag, firmness, 0, firmness >= Firmness::kHeld ? HoldCause::kOperator : HoldCause::kNone}});
}

Row cleared(Row row) {
  std::vector<Entry> taken;
  std::ranges::copy_if(row.entries(), std::back_inserter(taken), &Entry::is_open);
  row.close(taken);
  return row;
}

Row merged(Row one, const Row& other) {
  one.merge(other);
  return one;
}

Row random_row(std::mt19937& dice, std::uint32_t serials) {
  const auto below = [&](std::uint32_t bound) { return static_cast<std::uint32_t>(dice() % bound); };
  std::vector<Entry> entries(below(2 * serials));
  for (Entry& entry : entries) {
    entry = {{1 + below(serials), FlagTag{below(2)}},
             static_cast<Firmness>(below(4)),
             below(2) * below(40),
             static_cast<HoldCause>(below(3)),
             static_cast<FlagKind>(below(3))};
  }
  return Row(entries);
}

Row after_flags_worked_off(Row row, std::uint32_t first, std::uint32_t count) {
  for (std::uint32_t serial = first; serial < first + count; ++serial)
    row.close({{{serial}, Firmness::kOpen}});
  return row;
}

TEST(Row, MergingGivesOneResultInAnyOrderAndAnyNumberOfTimes) {
  std::mt19937 dice(1);
  for (int trial = 0; trial < kTrials; ++trial) {
    const Row a = random_row(dice, 7), b = random_row(dice, 7), c = random_row(dice, 7);
    ASSERT_EQ(merged(a, b), merged(b, a));
    ASSERT_EQ(merged(merged(a, b), c), merged(a, merged(b, c)));
    ASSERT_TRUE(merged(a, b).includes(a) && merged(a, b).includes(b));
  }
}

TEST(Row, StaysBoundedAndCopiesThatOverflowStillComeToAgree) {
  std::mt19937 dice(2);
  for (int trial = 0; trial < kTrials / 4; ++trial) {
    std::array<Row, 4> copies;
    for (Row& copy : copies) copy = random_row(dice, 40);
    ASSERT_EQ(merged(copies[0], copies[1]), merged(copies[1], copies[0]));
    for (int step = 0; step < 200; ++step) copies.at(dice() % 4).merge(Row(copies.at(dice() % 4)));
    ASSERT_EQ(std::ranges::count(copies, copies[0]), 4);
    ASSERT_LE(copies[0].open_count(), Row::kMostOpen);
    copies[0].forget_earlier_closings();
    ASSERT_LE(copies[0].entries().size() - copies[0].open_count(), Row::kMostClosed + Row::kMostOpen);
  }
}

TEST(Row, AHeldFlagEndsOnlyByAClosingThatSawItAsFirm) {
  std::mt19937 dice(3);
  for (int trial = 0; trial < kTrials; ++trial) {
    const Row own = random_row(dice, 30), other = random_row(dice, 30), both = merged(own, other);
    for (const Entry& entry : own.entries()) {
      const Entry* rival = other.find(entry.key);
      if (!entry.is_open() || entry.firmness < Firmness::kHeld ||
          (rival != nullptr && !rival->is_open() && rival->firmness >= entry.firmness))
        continue;
      const Entry* kept = both.find(entry.key);
      ASSERT_TRUE(kept != nullptr ? kept->is_open() : both.open_count() == Row::kMostOpen);
    }
  }
}

TEST(Row, AHoldOrAConfirmationBeatsAClearThatDidNotSeeIt) {
  const Row held = open(kFirst, Firmness::kHeld), confirmed = open(kFirst, Firmness::kConfirmed);
  EXPECT_EQ(merged(cleared(open(kFirst)), held), held);
  EXPECT_EQ(merged(cleared(held), confirmed), confirmed);
  EXPECT_TRUE(merged(cleared(confirmed), held).has_closed(kFirst));
  EXPECT_TRUE(merged(cleared(held), held).has_closed(kFirst));
}

TEST(Row, AnOldHeldFlagThatIsClearedAfterManyLaterOnesStaysCleared) {
  const Row before = after_flags_worked_off(open(kFirst, Firmness::kHeld), 2, 40);
  ASSERT_EQ(before.open_count(), 1U);
  EXPECT_EQ(merged(before, cleared(before)).open_count(), 0U);
}

TEST(Row, AVeryOldCopyReopensOnlyAFlagThatWasHeld) {
  const Row today = after_flags_worked_off({}, 2, Row::kMostClosed);
  EXPECT_TRUE(today.has_closed(kFirst));
  EXPECT_EQ(merged(today, open(kFirst)), today);
  EXPECT_EQ(merged(today, open(kFirst, Firmness::kHeld)).open_count(), 1U);
  EXPECT_EQ(merged(after_flags_worked_off({}, 2, Row::kMostClosed - 1), open(kFirst)).open_count(), 1U);
}

TEST(Row, ButNotOneThatWasClearedHoweverManyClosingsItHasMissed) {
  std::mt19937 dice(5);
  std::vector<Row> copies{Row{}};
  for (std::uint32_t serial = 1; serial <= 300; ++serial) {
    Row next = merged(copies.back(), open({serial}, static_cast<Firmness>(1 + dice() % 3)));
    copies.push_back(next);
    if (next.find({serial})->firmness == Firmness::kOpen) next = after_flags_worked_off(next, serial, 1);
    copies.push_back(dice() % 4 == 0 ? cleared(next) : next);
    for (const Row& old : copies) ASSERT_EQ(merged(copies.back(), old), copies.back()) << serial;
  }
}

TEST(Row, KeepsOnlyTheClosingsThatAnOldCopyCouldUndoAndBoundsThose) {
  Row row = after_flags_worked_off({}, 1, 100);
  EXPECT_EQ(row.entries().size(), Row::kMostClosed);
  for (std::uint32_t count = 0; count <= Row::kMostCleared; ++count)
    row = cleared(merged(row, open({101 + count}, Firmness::kHeld)));
  EXPECT_EQ(row.entries().size(), Row::kMostCleared);
  EXPECT_LT(pack(row).size(), 11 * Row::kMostCleared);
}

TEST(Rows, ComeBackAsTheyWerePackedAndRefuseDamage) {
  std::mt19937 dice(4);
  const Rows rows{{VehicleId{5}, random_row(dice, 30)}, {VehicleId{UINT64_MAX}, open(kFirst)}};
  Bytes packed = pack(rows);
  EXPECT_EQ(unpack_rows(packed), rows);
  EXPECT_EQ(unpack_row(pack(rows.begin()->second)), rows.begin()->second);
  for (std::size_t size = 0; size < packed.size(); ++size)
    EXPECT_FALSE(unpack_rows(ByteView(packed).first(size)));
  ++packed.front();
  EXPECT_FALSE(unpack_rows(packed));
}

TEST(Rows, TheLaterSuspicionWinsInEitherOrderAndIsStored) {
  const Row many({}, {1, Lapses::kMany});
  const Row few_again({}, {2, Lapses::kFew});
  for (auto [first, second] : {std::pair(many, few_again), std::pair(few_again, many)}) {
    first.merge(open(kFirst));
    first.merge(second);
    EXPECT_EQ(first.suspicion(), few_again.suspicion());
    EXPECT_EQ(first.open_count(), 1U);
  }
  EXPECT_FALSE(many.empty());
  EXPECT_EQ(unpack_row(pack(many)), many);
}

TEST(Rows, TheStoredFormStaysAsItIs) {
  const Bytes stored{2, 1, 5, 0, 0, 0, 0, 0, 0, 0, 1, 1, 7, 0, 0, 0, 2, 0, 4, 0, 0, 0};
  EXPECT_EQ(pack(Rows{{VehicleId{5}, open(kFirst, Firmness::kHeld)}}), stored);
}

TEST(RowTable, TwoTablesSendOnlyTheSlicesThatDifferAndThenAgree) {
  RowTable one;
  for (std::uint64_t vehicle = 0; vehicle < 4 * kSlices; ++vehicle)
    one.merge(VehicleId{vehicle}, open(kFirst));
  RowTable other = one;
  for (std::uint64_t vehicle = 0; vehicle < 20; ++vehicle)
    (vehicle % 2 == 0 ? one : other).merge(VehicleId{vehicle}, cleared(open(kFirst)));
  ASSERT_NE(one.digest(), other.digest());
  std::size_t sent = 0;
  for (const auto& [from, to] : {std::pair(&one, &other), std::pair(&other, &one)}) {
    for (Page page{.next = 0}; page.next; sent += page.rows.size()) {
      page = from->page(to->hashes(), *page.next, 100);
      to->merge(page.rows);
    }
  }
  EXPECT_EQ(one.all(), other.all());
  EXPECT_EQ(one.digest(), other.digest());
  EXPECT_EQ(sent, 4U * (20 + 10));
}

TEST(Rows, AreSpreadOnceTwoNodesOfEachRunningZoneHaveThem) {
  using Zones = std::vector<std::string>;
  const Zones running{"a", "a", "a", "b", "b", "c"};
  EXPECT_TRUE(is_spread(Zones{"a", "a", "b", "b", "c"}, running));
  EXPECT_FALSE(is_spread(Zones{"a", "a", "a", "b", "c"}, running));
  EXPECT_FALSE(is_spread({}, {}));
}

TEST(SharedRows, ARowThatChangesDuringASyncIsStillUnstoredAfterIt) {
  SharedRows rows;
  rows.merge({{VehicleId{1}, open(kFirst)}, {VehicleId{2}, open(kFirst)}});
  const SharedRows::Unstored syncing = rows.unstored();
  rows.merge({{VehicleId{2}, cleared(open(kFirst))}});
  rows.note_stored(syncing.revision);
  EXPECT_FALSE(rows.has_stored(rows.revision()));
  EXPECT_EQ(rows.unstored().rows, (Rows{{VehicleId{2}, cleared(open(kFirst))}}));
}

}  // namespace
}  // namespace harborline::record
