#include "replica/receipt.h"

#include "base/contains.h"
#include "model/incarnation.h"
#include "replica/replica.h"

namespace harborline::replica {
namespace {

using Takeover = pb::Lineage::Takeover;

bool has_other_vouch(const pb::Lineage& one, const pb::Lineage& other) {
  return std::ranges::any_of(one.takeovers(), [&](const Takeover& takeover) {
    return takeover.ground() == pb::Lineage::VOUCHED &&
           !contains(other.takeovers(), takeover.nonce(), &Takeover::nonce);
  });
}

}  // namespace

ReceiptNews news_in(ByteView receipt, ByteView kept) {
  const auto given = schema::parse<pb::Receipt>(receipt).value_or(pb::Receipt{});
  const auto known = schema::parse<pb::Receipt>(kept).value_or(pb::Receipt{});
  const Version reached = read(given.committed().version());
  const Version seen = read(known.committed().version());
  // A restore or a vouch is an operator's own word on what is lost, and shuts out the nodes before it.
  const bool is_by_order = incarnation_of(reached.epoch) != incarnation_of(seen.epoch) ||
                           has_other_vouch(given.lineage(), known.lineage()) ||
                           has_other_vouch(known.lineage(), given.lineage());
  const Loss loss =
      is_by_order ? Loss::kNone : loss_in(given.lineage(), {known.lineage(), known.committed()});
  if (loss == Loss::kAlarming && !given.lacks_commits()) return ReceiptNews::kShowsLoss;
  return loss != Loss::kNone || reached > seen ? ReceiptNews::kReplaces : ReceiptNews::kNone;
}

Bytes Replica::receipt() const {
  if (!serving_epoch()) return {};
  pb::Receipt receipt;
  *receipt.mutable_lineage() = lineage_;
  *receipt.mutable_committed() = committed_;
  receipt.set_lacks_commits(state().contains({Table::kLoss}));
  return schema::serialize(receipt);
}

void Replica::check_against(ByteView kept, const std::string& keeper) {
  if (news_in(receipt(), kept) == ReceiptNews::kShowsLoss) own_to_loss(keeper);
}

}  // namespace harborline::replica
