#include "region/stamp_book.h"

#include <gtest/gtest.h>

namespace harborline::region {
namespace {

constexpr VehicleId kVehicle{7};
constexpr Instant kStart{1h};
constexpr Stamp kOld{.version = 3, .trust = 0.93F};
constexpr Stamp kNew{.version = 12, .trust = 0.6F};

bool is_held(VehicleId /*vehicle*/) { return false; }

class StampBookTest : public testing::Test {
 protected:
  StampBookTest() {
    book.see(kVehicle, kOld, kStart);
    book.prepare_commit(kStart, is_held);
    saved = book.save();
    book.committed();
  }

  StampBook book;
  Bytes saved;
};

TEST_F(StampBookTest, TheCommittedStampServesUntilTheNextCommit) {
  EXPECT_EQ(book.see(kVehicle, kNew, kStart + 100ms), kOld);
}

TEST_F(StampBookTest, AStampThatWasOvertakenDuringAnOutageGivesNoWeight) {
  EXPECT_EQ(book.see(kVehicle, kNew, kStart + 3s), std::nullopt);
  book.prepare_commit(kStart + 3s, is_held);
  book.committed();
  EXPECT_EQ(book.usable(kVehicle), kNew);
}

TEST_F(StampBookTest, ANewLeaderUsesAStoredStampOnlyIfItIsStillCurrent) {
  for (const Stamp& heard : {kOld, kNew}) {
    StampBook successor;
    successor.restore(saved, kStart);
    EXPECT_EQ(successor.see(kVehicle, heard, kStart), heard == kOld ? std::optional(kOld) : std::nullopt);
  }
}

}  // namespace
}  // namespace harborline::region
