#include "link/receipt_book.h"

#include "replica/messages.pb.h"
#include "schema/message.h"
#include "tests/backup/site.h"

namespace harborline::backup {
namespace {

constexpr RegionId kOne{0};
constexpr RegionId kOther{1};

// Commands that run at once in one directory.
class ReceiptBooks : public testing::Test, protected Site {
 protected:
  static Bytes receipt(std::uint64_t sequence) {
    replica::pb::Receipt receipt;
    receipt.mutable_committed()->mutable_version()->set_epoch(1);
    receipt.mutable_committed()->mutable_version()->set_sequence(sequence);
    return schema::serialize(receipt);
  }
  static Bytes flagged(std::uint64_t sequence) {
    auto with_flag = schema::parse<replica::pb::Receipt>(receipt(sequence)).value();
    *with_flag.mutable_flags_by() = with_flag.committed().version();
    return schema::serialize(with_flag);
  }
  // From a leader that was vouched for with the copy of that sequence.
  static Bytes after_vouch(std::uint64_t sequence) {
    replica::pb::Receipt receipt;
    receipt.mutable_committed()->mutable_version()->set_epoch(1001);
    replica::pb::Lineage::Takeover& vouch = *receipt.mutable_lineage()->add_takeovers();
    vouch.set_epoch(1001);
    vouch.set_ground(replica::pb::Lineage::VOUCHED);
    vouch.mutable_adopted()->set_epoch(1);
    vouch.mutable_adopted()->set_sequence(sequence);
    return schema::serialize(receipt);
  }
  std::size_t count_shown(const host::Receipts& given) const {
    return link::ReceiptBook(directory()).take(given).size();
  }
  host::Receipts stored() const {
    const std::string content = InputFile(directory().receipts_path()).read_all(INT32_MAX);
    return host::unpack_receipts(
        std::get<1>(decode<std::tuple<wire::PublicKey, Bytes, Bytes>>(schema::bytes_in(content)).value()));
  }
};

TEST_F(ReceiptBooks, TheOneThatEndsLastUndoesNoLaterReceiptOfAnother) {
  link::ReceiptBook(directory()).take({{kOne, receipt(1)}, {kOther, receipt(1)}});
  {
    link::ReceiptBook slow(directory());
    slow.take({{kOne, receipt(2)}, {RegionId{2}, receipt(7)}});
    link::ReceiptBook(directory())
        .take({{kOne, receipt(3)}, {kOther, receipt(3)}, {RegionId{2}, receipt(3)}});
  }
  EXPECT_EQ(stored(), (host::Receipts{{kOne, receipt(3)}, {kOther, receipt(3)}, {RegionId{2}, receipt(7)}}));
}

TEST_F(ReceiptBooks, AVouchThatLostRoundsIsNewsOnceALaterOneHasLostAFlag) {
  count_shown({{kOne, flagged(9)}, {kOther, receipt(9)}});
  EXPECT_EQ(count_shown({{kOther, after_vouch(5)}}), 0);
  EXPECT_EQ(count_shown({{kOne, after_vouch(5)}, {kOther, after_vouch(5)}}), 2);
}

TEST_F(ReceiptBooks, ButNotIfEveryRegionWasSoundInBetween) {
  count_shown({{kOne, flagged(9)}, {kOther, receipt(9)}});
  EXPECT_EQ(count_shown({{kOther, after_vouch(5)}}), 0);
  EXPECT_EQ(count_shown({{kOne, flagged(9)}, {kOther, after_vouch(5)}}), 0);
  EXPECT_EQ(count_shown({{kOne, after_vouch(5)}, {kOther, after_vouch(5)}}), 1);
}

TEST_F(ReceiptBooks, SoIsAVouchThatMayHaveLostWhatNoCommandSaw) {
  count_shown({{kOne, flagged(9)}, {kOther, receipt(9)}});
  EXPECT_EQ(count_shown({{kOne, after_vouch(5)}, {kOther, after_vouch(9)}}), 2);
}

TEST_F(ReceiptBooks, OneThatEndsAfterAVouchKeepsTheReceiptThatShowsItsLoss) {
  count_shown({{kOne, receipt(1)}});
  {
    link::ReceiptBook slow(directory());
    slow.take({{kOne, flagged(9)}});
    EXPECT_EQ(count_shown({{kOne, after_vouch(5)}}), 0);
  }
  EXPECT_EQ(count_shown({{kOne, after_vouch(5)}}), 1);
}

}  // namespace
}  // namespace harborline::backup
