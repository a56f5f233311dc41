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
  // From disks that were put back, under the alarm until an operator accepts it in that epoch.
  static Bytes from_copies(std::uint64_t nonce, std::optional<std::uint32_t> accepted_in) {
    replica::pb::Receipt receipt;
    const auto take_over = [&](std::uint32_t epoch, replica::pb::Lineage::Ground ground) {
      replica::pb::Lineage::Takeover& takeover = *receipt.mutable_lineage()->add_takeovers();
      takeover.set_epoch(epoch);
      takeover.set_nonce(nonce + epoch);
      takeover.set_ground(ground);
      *takeover.mutable_adopted() = receipt.committed().version();
      receipt.mutable_committed()->mutable_version()->set_epoch(epoch);
      receipt.mutable_committed()->set_nonce(takeover.nonce());
    };
    take_over(2, replica::pb::Lineage::RESTARTED);
    if (accepted_in) take_over(*accepted_in, replica::pb::Lineage::RECOVERED);
    receipt.mutable_lineage()->set_forgiven_below(accepted_in.value_or(0));
    receipt.set_lacks_commits(!accepted_in);
    return schema::serialize(receipt);
  }
  // The same copies are started twice, and each time their loss is accepted.
  std::size_t count_shown_after_accepting(std::uint32_t first_in, std::uint32_t second_in) const {
    count_shown({{kOne, from_copies(10'000, first_in)}});
    {
      link::ReceiptBook vouch(directory());
      vouch.take({{kOther, receipt(1)}});
      vouch.take({{kOne, from_copies(20'000, std::nullopt)}});
      vouch.take({{kOne, from_copies(20'000, second_in)}});
    }
    return count_shown({{kOne, from_copies(20'000, second_in)}});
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

TEST_F(ReceiptBooks, ALossThatWasAcceptedIsNotShownAgain) {
  EXPECT_EQ(count_shown_after_accepting(1004, 1004), 0);
}

TEST_F(ReceiptBooks, NorIfTheLostHistoryHadReachedAHigherEpoch) {
  EXPECT_EQ(count_shown_after_accepting(1005, 1004), 0);
}

}  // namespace
}  // namespace harborline::backup
