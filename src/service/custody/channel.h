#pragma once

#include <deque>

#include "base/time.h"
#include "custody/formats.h"

namespace harborline::custody {

// Exactly-once, ordered transfers to and from one other region, by go-back-N over durable sequence numbers.
// Transfers and receipts only ever state committed numbers.
class Channel {
 public:
  Channel(RegionId peer, Sequences committed);

  // Adds a committed outbox entry, in rising order.
  void restore(Parcel parcel) { outbox_.push_back(std::move(parcel)); }

  void push(Parcel parcel, Writes& writes);
  // True for the one transfer that is next. A repeat draws another receipt.
  bool accept(const Transfer& transfer, Writes& writes, std::vector<Letter>& out);
  void acknowledge(Sequence through, Instant now, Writes& writes, std::vector<Letter>& out);
  void tick(Instant now, std::vector<Letter>& out);

  void prepare_commit() { pending_ = open_; }
  void committed(Instant now, std::vector<Letter>& out);

  // Nothing to send or commit, so it needs no calls until the next push or letter.
  bool idle() const { return outbox_.empty() && open_ == committed_; }

 private:
  Sequence acknowledged() const { return open_.issued - outbox_.size(); }
  Key outbox_key(Sequence sequence) const { return {Table::kOutbox, raw(peer_), sequence}; }
  void store_sequences(Writes& writes) const;
  Parcel pop(Writes& writes);
  void renumber_above(Sequence used, Writes& writes);
  void send_window(Instant now, std::vector<Letter>& out);

  RegionId peer_;
  Sequences open_;
  Sequences pending_;
  Sequences committed_;
  std::deque<Parcel> outbox_;  // The last has the sequence open_.issued. At most one for each vehicle's move.
  Sequence sent_ = 0;
  Instant resend_at_{};
  bool probing_ = false;
};

}  // namespace harborline::custody
