#pragma once

#include <deque>
#include <functional>

#include "base/contains.h"
#include "base/ids.h"
#include "base/state.h"
#include "base/time.h"
#include "custody/custody.pb.h"

namespace harborline::custody {

using Sequence = std::uint64_t;

struct Letter {
  RegionId to{};
  pb::Letter body;
};

// The latest value of each key that has changed, so that a stalled commit can't make it grow for ever.
using Writes = std::map<Key, std::optional<Bytes>>;

// Exactly-once, ordered transfers to and from one other region, by go-back-N over durable sequence numbers.
// Transfers and receipts only ever state synced numbers.
class Channel {
 public:
  Channel(RegionId peer, const pb::Sequences& synced);

  // Adds a synced outbox entry, in rising order.
  void restore(pb::Parcel parcel) { outbox_.push_back(std::move(parcel)); }

  void push(pb::Parcel parcel, Writes& writes);
  // True for the one transfer that is next. A repeat draws another receipt.
  bool accept(const pb::Transfer& transfer, Writes& writes, std::vector<Letter>& out);
  void acknowledge(Sequence through, Instant now, Writes& writes, std::vector<Letter>& out);
  void tick(Instant now, std::vector<Letter>& out);

  // Whether the peer remembers a number that this end has lost, as only a rolled-back disk does.
  bool is_forgotten(const pb::Transfer& transfer) const { return transfer.acknowledged() > open_.accepted; }
  bool is_forgotten(Sequence receipt) const { return receipt > open_.issued; }

  // The numbers that the peer is sure to have synced: its receipts, and transfers that this end has taken.
  pb::Sequences settled() const;
  void amend_outbox(const std::function<Bytes(ByteView)>& amend, Writes& writes);

  bool carries(VehicleId vehicle) const { return contains(outbox_, raw(vehicle), &pb::Parcel::vehicle); }

  bool awaits_sync() const { return open_ != pending_; }
  void prepare_sync() { pending_ = open_; }
  void synced(Instant now, std::vector<Letter>& out);

  // Nothing to send or sync, so it needs no calls until the next push or letter.
  bool idle() const { return outbox_.empty() && open_ == synced_; }

 private:
  struct Numbers {
    Sequence issued = 0;
    Sequence accepted = 0;
    Sequence dropped = 0;  // From the outbox, by this leader.

    bool operator==(const Numbers&) const = default;
  };

  Sequence acknowledged() const { return open_.issued - outbox_.size(); }
  Key outbox_key(Sequence sequence) const { return {Table::kOutbox, raw(peer_), sequence}; }
  void store_sequences(Writes& writes) const;
  pb::Parcel pop(Writes& writes);
  void renumber_above(Sequence used, Writes& writes);
  void send_receipt(std::vector<Letter>& out) const;
  void send_window(Instant now, std::vector<Letter>& out);

  RegionId peer_;
  Numbers open_;
  Numbers pending_;
  Numbers synced_;
  std::deque<pb::Parcel> outbox_;  // The last has the sequence open_.issued. At most one for each move.
  Sequence sent_ = 0;
  Instant resend_at_{};
  bool probing_ = false;
};

}  // namespace harborline::custody
