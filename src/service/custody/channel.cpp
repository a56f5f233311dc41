#include "custody/channel.h"

#include "custody/limits.h"

namespace harborline::custody {

Channel::Channel(RegionId peer, Sequences committed)
    : peer_(peer), open_(committed), pending_(committed), committed_(committed) {}

void Channel::push(Parcel parcel, Writes& writes) {
  writes[outbox_key(++open_.issued)] = pack(parcel);
  outbox_.push_back(std::move(parcel));
  store_sequences(writes);
}

bool Channel::accept(const Transfer& transfer, Writes& writes, std::vector<Letter>& out) {
  if (transfer.sequence <= committed_.accepted) out.push_back(letter_to(peer_, Receipt{committed_.accepted}));
  // The sender is ahead of `accepted` only if an operator vouched for an old disk here. Without this, the
  // channel would wait for ever for transfers that the sender has dropped.
  const Sequence next = std::max(open_.accepted, transfer.acknowledged) + 1;
  if (transfer.sequence != next) return false;
  open_.accepted = next;
  store_sequences(writes);
  return true;
}

void Channel::acknowledge(Sequence through, Instant now, Writes& writes, std::vector<Letter>& out) {
  if (through <= acknowledged()) return;
  if (through > committed_.issued) {
    renumber_above(through, writes);
    return;
  }
  while (acknowledged() < through) pop(writes);
  probing_ = false;
  resend_at_ = now + kResendAfter;
  send_window(now, out);
}

void Channel::tick(Instant now, std::vector<Letter>& out) {
  if (sent_ > acknowledged() && now >= resend_at_) {
    sent_ = acknowledged();
    probing_ = true;
  }
  send_window(now, out);
}

void Channel::committed(Instant now, std::vector<Letter>& out) {
  if (pending_.accepted != committed_.accepted) out.push_back(letter_to(peer_, Receipt{pending_.accepted}));
  committed_ = pending_;
  send_window(now, out);
}

void Channel::store_sequences(Writes& writes) const { writes[{Table::kChannel, raw(peer_)}] = pack(open_); }

Parcel Channel::pop(Writes& writes) {
  Parcel oldest = std::move(outbox_.front());
  outbox_.pop_front();
  writes[outbox_key(acknowledged())] = std::nullopt;
  return oldest;
}

// The peer has accepted numbers that this leader never sent. Either it is deposed, and will never commit
// this, or an operator vouched for an old disk here, and the peer would take each new transfer for a repeat.
void Channel::renumber_above(Sequence used, Writes& writes) {
  std::vector<Parcel> waiting;
  while (!outbox_.empty()) waiting.push_back(pop(writes));
  open_.issued = std::max(open_.issued, used);
  store_sequences(writes);
  for (Parcel& parcel : waiting) push(std::move(parcel), writes);
}

void Channel::send_window(Instant now, std::vector<Letter>& out) {
  const Sequence base = acknowledged();
  if (sent_ <= base) {
    sent_ = base;
    resend_at_ = now + kResendAfter;
  }
  const Sequence last = std::min(committed_.issued, base + (probing_ ? kProbeWindow : kWindow));
  for (; sent_ < last; ++sent_)
    out.push_back(letter_to(peer_, Transfer{sent_ + 1, base, outbox_[sent_ - base]}));
}

}  // namespace harborline::custody
