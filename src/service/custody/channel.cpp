#include "custody/channel.h"

#include <utility>

#include "custody/limits.h"
#include "schema/message.h"

namespace harborline::custody {

Channel::Channel(RegionId peer, const pb::Sequences& synced)
    : peer_(peer), open_{synced.issued(), synced.accepted()}, pending_(open_), synced_(open_) {}

void Channel::push(pb::Parcel parcel, Writes& writes) {
  writes[outbox_key(++open_.issued)] = schema::serialize(parcel);
  outbox_.push_back(std::move(parcel));
  store_sequences(writes);
}

bool Channel::accept(const pb::Transfer& transfer, Writes& writes, std::vector<Letter>& out) {
  if (transfer.sequence() <= synced_.accepted) send_receipt(out);
  // The sender is ahead of `accepted` only if this region was rolled back. Without this, the
  // channel would wait for ever for transfers that the sender has dropped.
  const Sequence next = std::max(open_.accepted, transfer.acknowledged()) + 1;
  if (transfer.sequence() != next) return false;
  open_.accepted = next;
  store_sequences(writes);
  return true;
}

void Channel::acknowledge(Sequence through, Instant now, Writes& writes, std::vector<Letter>& out) {
  if (through <= acknowledged()) return;
  if (through > synced_.issued) {
    renumber_above(through, writes);
    return;
  }
  while (acknowledged() < through) pop(writes);
  probing_ = false;
  resend_at_ = now + kResendAfter;
  send_window(now, out);
}

pb::Sequences Channel::settled() const {
  pb::Sequences sequences;
  sequences.set_issued(std::min(acknowledged(), synced_.issued));
  sequences.set_accepted(synced_.accepted);
  return sequences;
}

void Channel::amend_outbox(const std::function<Bytes(ByteView)>& amend, Writes& writes) {
  Sequence sequence = acknowledged();
  for (pb::Parcel& parcel : outbox_) {
    const Bytes amended = amend(schema::bytes_in(parcel.dossier()));
    parcel.set_dossier(schema::field_of(amended));
    writes[outbox_key(++sequence)] = schema::serialize(parcel);
  }
}

void Channel::tick(Instant now, std::vector<Letter>& out) {
  if (sent_ > acknowledged() && now >= resend_at_) {
    sent_ = acknowledged();
    probing_ = true;
  }
  send_window(now, out);
}

void Channel::synced(Instant now, std::vector<Letter>& out) {
  if (std::exchange(synced_, pending_).accepted != pending_.accepted) send_receipt(out);
  send_window(now, out);
}

void Channel::store_sequences(Writes& writes) const {
  pb::Sequences sequences;
  sequences.set_issued(open_.issued);
  sequences.set_accepted(open_.accepted);
  writes[{Table::kChannel, raw(peer_)}] = schema::serialize(sequences);
}

pb::Parcel Channel::pop(Writes& writes) {
  pb::Parcel oldest = std::move(outbox_.front());
  outbox_.pop_front();
  ++open_.dropped;
  writes[outbox_key(acknowledged())] = std::nullopt;
  return oldest;
}

// The peer has accepted numbers that this leader never sent. Either it is deposed, and will never commit
// this, or this region was rolled back, and the peer would take each new transfer for a repeat.
void Channel::renumber_above(Sequence used, Writes& writes) {
  std::vector<pb::Parcel> waiting;
  while (!outbox_.empty()) waiting.push_back(pop(writes));
  open_.issued = std::max(open_.issued, used);
  store_sequences(writes);
  for (pb::Parcel& parcel : waiting) push(std::move(parcel), writes);
}

void Channel::send_receipt(std::vector<Letter>& out) const {
  out.emplace_back(Letter{peer_}).body.set_receipt(synced_.accepted);
}

void Channel::send_window(Instant now, std::vector<Letter>& out) {
  const Sequence base = acknowledged();
  if (sent_ <= base) {
    sent_ = base;
    resend_at_ = now + kResendAfter;
  }
  const Sequence last = std::min(synced_.issued, base + (probing_ ? kProbeWindow : kWindow));
  for (; sent_ < last; ++sent_) {
    pb::Transfer& transfer = *out.emplace_back(Letter{peer_}).body.mutable_transfer();
    transfer.set_sequence(sent_ + 1);
    transfer.set_acknowledged(base);
    *transfer.mutable_parcel() = outbox_[sent_ - base];
  }
}

}  // namespace harborline::custody
