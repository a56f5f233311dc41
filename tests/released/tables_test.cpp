#include "released/tables.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "region/keys.h"
#include "released/stored.pb.h"
#include "schema/message.h"

namespace harborline::released {
namespace {

// The record is of hop 4, epoch 2 and round 10.
Bytes held_after(std::uint64_t hop, std::uint32_t epoch, std::uint64_t round) {
  pb::SavedDossier record;
  record.set_dossier("r");
  record.set_hop(4);
  record.set_epoch(2);
  record.set_round(10);
  Bytes rows;
  Writer{rows}(std::uint64_t{7}, Varint{hop}, Bytes{'w'});
  pb::WorkingCopies working;
  working.set_epoch(epoch);
  working.set_round(round);
  working.set_rows(schema::field_of(rows));
  State state{{region::kFormatKey, encode(kTwoCopyFormat)},
              {{Table::kDossier, 7}, schema::serialize(record)},
              {{Table::kWorking, 3}, schema::serialize(working)}};
  convert_two_copy_tables(state);
  EXPECT_EQ(state.size(), 2);
  return state.at({Table::kDossier, 7});
}

TEST(ReleasedTables, AWorkingCopyReplacesTheRecordOnlyIfItIsLaterAndOfTheSameVisit) {
  EXPECT_EQ(held_after(4, 2, 11), Bytes{'w'});
  EXPECT_EQ(held_after(4, 3, 0), Bytes{'w'});
  EXPECT_EQ(held_after(4, 2, 9), Bytes{'r'});
  EXPECT_EQ(held_after(4, 1, 99), Bytes{'r'});
  EXPECT_EQ(held_after(2, 2, 11), Bytes{'r'});
}

}  // namespace
}  // namespace harborline::released
