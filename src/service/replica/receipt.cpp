#include "replica/receipt.h"

#include "base/contains.h"
#include "model/incarnation.h"
#include "replica/replica.h"

namespace harborline::replica {
namespace {

using Takeover = pb::Lineage::Takeover;

std::uint64_t nonce_of(Epoch epoch, const pb::Lineage& lineage) {
  const auto found = std::ranges::find(lineage.takeovers(), raw(epoch), &Takeover::epoch);
  return found != lineage.takeovers().end() ? found->nonce() : 0;
}

bool has_vouch(const pb::Lineage& one, const pb::Lineage& but_not_in, const auto& is_such) {
  return std::ranges::any_of(one.takeovers(), [&](const Takeover& takeover) {
    return takeover.ground() == pb::Lineage::VOUCHED &&
           !contains(but_not_in.takeovers(), takeover.nonce(), &Takeover::nonce) && is_such(takeover);
  });
}

Loss loss_shown(const pb::Receipt& given, pb::Receipt known) {
  const Version seen = version_in(known.committed()).value_or(Version{});
  const auto any = [](const Takeover&) { return true; };
  const Epoch epoch = read(given.committed().version()).epoch;
  const bool is_vouched_for = has_vouch(given.lineage(), known.lineage(), any);
  // A restore says what it loses, and a leader that has missed a vouch is fenced, unless it has had a later
  // one.
  if (incarnation_of(epoch) != incarnation_of(seen.epoch) ||
      (has_vouch(known.lineage(), given.lineage(), any) && !(is_vouched_for && epoch > seen.epoch)))
    return Loss::kNone;
  // A vouch often loses the last rounds, as its operator is told. That it has lost a flag is news.
  if (is_vouched_for) {
    const auto lacks_flags = [&](const Takeover& vouch) {
      return read(vouch.adopted()) < read(known.flags_by());
    };
    if (!has_vouch(given.lineage(), known.lineage(), lacks_flags)) return Loss::kNone;
    return raw(seen.epoch) < given.lineage().forgiven_below() ? Loss::kForgiven : Loss::kAlarming;
  }
  if (known.committed().nonce() == 0)
    known.mutable_committed()->set_nonce(nonce_of(seen.epoch, given.lineage()));
  return loss_in(given.lineage(), {known.lineage(), known.committed()});
}

}  // namespace

ReceiptNews news_in(ByteView receipt, ByteView kept) {
  const auto given = schema::parse<pb::Receipt>(receipt).value_or(pb::Receipt{});
  const auto known = schema::parse<pb::Receipt>(kept).value_or(pb::Receipt{});
  const Loss loss = loss_shown(given, known);
  if (loss == Loss::kAlarming && !given.lacks_commits()) return ReceiptNews::kShowsLoss;
  const bool is_further = read(given.committed().version()) > read(known.committed().version());
  return loss != Loss::kNone || is_further ? ReceiptNews::kReplaces : ReceiptNews::kNone;
}

bool owns_to_loss(ByteView receipt) {
  return schema::parse<pb::Receipt>(receipt).value_or(pb::Receipt{}).lacks_commits();
}

Bytes as_if_flagged(ByteView receipt) {
  auto widened = schema::parse<pb::Receipt>(receipt).value_or(pb::Receipt{});
  widened.mutable_flags_by()->set_epoch(UINT32_MAX);
  return schema::serialize(widened);
}

// A commit that only opened an epoch is nothing to lose.
Bytes Replica::receipt() const {
  if (!serving_epoch()) return {};
  pb::Receipt receipt;
  *receipt.mutable_lineage() = lineage_;
  const Version changed = std::min(unchanged_since_, read(committed_.version()));
  write(changed, *receipt.mutable_committed()->mutable_version());
  receipt.mutable_committed()->set_nonce(nonce_of(changed.epoch, lineage_));
  write(std::min(std::get<Leading>(role_).flags_by, changed), *receipt.mutable_flags_by());
  receipt.set_lacks_commits(state().contains({Table::kLoss}));
  return schema::serialize(receipt);
}

void Replica::check_against(ByteView kept, const std::string& keeper) {
  if (news_in(receipt(), kept) == ReceiptNews::kShowsLoss) own_to_loss(keeper);
}

}  // namespace harborline::replica
