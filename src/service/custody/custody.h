#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "custody/channel.h"
#include "custody/departures.h"

namespace harborline::custody {

// A cluster's count of regions must never change, or a vehicle's new home would take it for a newcomer.
RegionId home_of(VehicleId vehicle, std::size_t region_count);

// A dossier that this region now holds. The region must store it in the commit that takes the same changes.
struct Received {
  VehicleId vehicle{};
  Bytes dossier;  // Empty for a newcomer.
};

// Who holds each dossier, for one region under one leader. No I/O. Dossiers are opaque bytes, and the region
// stores those that it holds. Letters may be lost, delayed, repeated and reordered.
class Custody {
 public:
  // `committed` is the state that the leader took over. Custody reads its own tables, and keeps no reference.
  // Throws Error if they can't be read.
  Custody(RegionId self, std::size_t region_count, const State& committed, Instant now);

  // Hands a held dossier to another region.
  void release(VehicleId vehicle, Bytes dossier, RegionId to, Instant now);
  // Sends a held dossier home to rest. The home may be this region.
  void park(VehicleId vehicle, Bytes dossier, Instant now);
  // At the vehicle's home, takes up its parked dossier or, with `create`, makes a newcomer's. Nothing if this
  // is not the home or the dossier is elsewhere.
  std::optional<Received> wake(VehicleId vehicle, bool create);
  // Where to pass something meant for the holder of a dossier that is not held here. Nothing when this is the
  // home, and the dossier is parked or has never existed.
  std::optional<RegionId> towards_holder(VehicleId vehicle) const;

  std::optional<Received> receive(RegionId from, ByteView letter, Instant now);
  // Resends what is unacknowledged. Call it about every 100 ms.
  void tick(Instant now);

  // Appends all that changed since the last call. At most one commit is pending.
  void prepare_commit(Changes& out);
  void committed(Instant now);
  // Letters that are safe to send: all that they rest on is committed.
  std::vector<Letter> take_letters();

 private:
  // Claims by the other region that they concern, in the order that they are sent.
  using ClaimBook = absl::btree_map<std::pair<RegionId, VehicleId>, Hop>;

  // What a commit lets this region say, besides transfers and receipts.
  struct Announcements {
    ClaimBook notices;
    ClaimBook noted;
  };

  struct Unanswered {
    Hop hop = 0;
    Instant send_at;
  };

  void restore(const Key& key, ByteView value, Instant now);
  void stagger_notices();
  RegionId home(VehicleId vehicle) const { return home_of(vehicle, region_count_); }
  bool is_peer(std::uint64_t region) const { return region < region_count_ && region != raw(self_); }
  Channel& channel(RegionId peer);

  void hold(VehicleId vehicle, Hop hop);
  Hop let_go(VehicleId vehicle);
  void send(Parcel parcel, RegionId to, Instant now);
  void record_at_home(VehicleId vehicle, HomeRecord record);

  std::optional<Received> on_transfer(RegionId from, Transfer transfer);
  void on_notice(RegionId from, const Notice& notice);
  void on_noted(RegionId from, const Noted& noted);
  void send_due_notices(Instant now);

  RegionId self_;
  std::size_t region_count_;
  absl::flat_hash_map<VehicleId, Hop> held_;
  absl::flat_hash_map<VehicleId, HomeRecord> homes_;
  std::map<RegionId, Channel> channels_;
  absl::btree_set<RegionId> busy_;  // Channels that may not be idle. The rest cost nothing in a round.
  absl::btree_map<VehicleId, Unanswered> unanswered_;  // Held, committed, and not yet noted by the home.
  Departures departures_;

  Writes writes_;
  Announcements open_;
  Announcements pending_;
  std::vector<Letter> letters_;
};

}  // namespace harborline::custody
