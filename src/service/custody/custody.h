#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <utility>

#include "custody/channel.h"
#include "custody/departures.h"
#include "custody/shelf.h"

namespace harborline::custody {

using Hop = std::uint64_t;

// A cluster's count of regions must never change, or a vehicle's new home would take it for a newcomer.
RegionId home_of(VehicleId vehicle, std::size_t region_count);

// The later of two copies of a dossier, with the other's flags added.
using Merge = std::function<Bytes(ByteView later, ByteView earlier)>;

// A dossier that this region now holds. The region must store it in the commit that takes the same changes.
// If the region holds a copy already, it merges the two.
struct Received {
  VehicleId vehicle{};
  Bytes dossier;            // Empty for a newcomer.
  bool is_later = true;     // Than the copy that is held.
  bool may_be_old = false;  // It was parked, or unknown, when its home came to doubt its state.
};

// Signs that some region has lost state that it had synced. There are none while the disks keep their word.
struct Rollback {
  // Held dossiers of which the home knows a later state, with that state's version where it is known.
  std::vector<std::pair<VehicleId, std::uint64_t>> behind;
  // Dossiers that no region had any more, which the home now holds afresh. They are among those behind.
  std::vector<Received> lost;
};

// Who holds each dossier, for one region under one leader. No I/O. Dossiers are opaque bytes, and the region
// stores those that it holds. Letters may be lost, delayed, repeated and reordered.
class Custody {
 public:
  // With no shelf, it keeps all its parked dossiers in memory.
  Custody(RegionId self, std::size_t region_count, Merge merge, Shelf shelf = {})
      : self_(self), region_count_(region_count), merge_(std::move(merge)), shelf_(std::move(shelf)) {}
  // Reads custody's own tables of the state that the leader took over. Throws Error if they can't be read.
  void restore(const State& synced, Instant now);

  // The state may be an old one, so the homes' answers that it has stored may be out of date.
  void ask_homes_again(Instant now);
  // This home may have gone back, and have confirmed or handed out old copies. So whenever it hears of a
  // later one, it tells the region that it pointed to until that has none. So does each later leader, if the
  // state has a doubt.
  void doubt_pointers() { doubts_pointers_ = true; }
  // Changes the dossiers that are on their way out, before any is sent again.
  void amend_outboxes(const std::function<Bytes(ByteView)>& amend);
  // For a peer that runs 0.7.0, and whose state may be old.
  pb::Sequences settled_with(RegionId peer) const;
  pb::Letter claims_for(RegionId peer) const;

  // Hands a held dossier to another region.
  void release(VehicleId vehicle, ByteView dossier, RegionId to, Instant now);
  // Sends a held dossier home to rest. The home may be this region.
  void park(VehicleId vehicle, ByteView dossier, Instant now);
  // False while the vehicle's dossier is parked here, and not at hand. The next two need it to be.
  bool fetch(VehicleId vehicle);
  // At the vehicle's home, takes up its parked dossier or, with `create`, makes a newcomer's. Nothing if this
  // is not the home or the dossier is elsewhere.
  std::optional<Received> wake(VehicleId vehicle, bool create, Epoch enrolled_in = {});
  // Empty unless this is the home, and has a copy.
  ByteView parked(VehicleId vehicle) const;
  // A held dossier has an open flag at this version. Its home is told, so that two regions know.
  void note_flagged(VehicleId vehicle, std::uint64_t version);
  // What that would store.
  Change as_flagged(VehicleId vehicle, std::uint64_t version) const;
  // Nothing unless the dossier is held here.
  std::optional<Hop> hop_of(VehicleId vehicle) const;
  // The home knows of a later holder than this region. Its copy must be parked, which merges it.
  bool is_superseded(VehicleId vehicle) const;
  RegionId home(VehicleId vehicle) const { return home_of(vehicle, region_count_); }
  bool is_home(VehicleId vehicle) const { return home(vehicle) == self_; }
  // Where to pass something meant for the holder of a dossier that is not held here. Nothing when this is the
  // home, and the dossier is parked or has never existed.
  std::optional<RegionId> towards_holder(VehicleId vehicle) const;
  // A message did not find the dossier where its home points. Nothing unless this is the home.
  void search_for(VehicleId vehicle, Instant now);

  std::optional<Received> receive(RegionId from, const pb::Letter& letter, Instant now);
  // Resends what is unacknowledged. Call it about every 100 ms or, while idle, every second.
  void tick(Instant now);
  bool idle() const {
    return busy_.empty() && unanswered_.empty() && displaced_.empty() && searches_.empty();
  }

  // Whether a letter, or the end of a transfer, is waiting for a sync.
  bool awaits_sync() const;
  // Changes that no letter waits for can ride on any later sync.
  bool has_changes() const { return !writes_.empty(); }
  // Appends all that changed since the last call. At most one sync is pending.
  void prepare_sync(Changes& out);
  void synced(Instant now);
  // Letters that are safe to send: all that they rest on is synced.
  std::vector<Letter> take_letters() { return std::exchange(letters_, {}); }
  std::optional<Rollback> take_rollback() { return std::exchange(rollback_, std::nullopt); }

 private:
  // Claims by the other region that they concern, in the order that they are sent.
  using ClaimBook = absl::btree_map<std::pair<RegionId, VehicleId>, pb::Claim>;

  // What a sync lets this region say, besides transfers and receipts.
  struct Announcements {
    ClaimBook notices;
    ClaimBook noted;
    std::map<RegionId, pb::Search> absent;
  };

  struct Unanswered {
    pb::Claim claim;
    Instant send_at;
  };

  struct Search {
    // The last is only an answer, from a new leader that can't tell what has passed since the first.
    enum Stage : std::uint8_t { kAtHolder, kEverywhere, kConfirming, kUnwatched };

    std::uint64_t id = 0;
    Hop hop = 0;
    Stage stage = kAtHolder;
    absl::btree_set<RegionId> awaited;
    Instant ask_at;
    Instant ends_at;
  };

  // A search in which this region has said that it lacks the dossier.
  struct Watch {
    std::uint64_t search = 0;
    Instant since;
    bool has_come = false;
  };

  // custody.cpp: as a holder.
  void restore(const Key& key, ByteView value, Instant now);
  bool is_peer(std::uint64_t region) const { return region < region_count_ && region != raw(self_); }
  Channel& channel(RegionId peer);
  Rollback& note_rollback() { return rollback_ ? *rollback_ : rollback_.emplace(); }
  void hold(VehicleId vehicle, Hop hop, bool home_knows);
  void store_holding(VehicleId vehicle);
  Hop let_go(VehicleId vehicle);
  void send(VehicleId vehicle, Hop hop, pb::Parcel::Purpose purpose, ByteView dossier, RegionId to);
  std::optional<Received> on_transfer(RegionId from, const pb::Transfer& transfer);
  void on_homes_word(RegionId from, const pb::Claim& claim, bool is_reminder);
  void on_displaced(RegionId from, const pb::Claims& claims);
  void send_due_notices(Instant now);
  void remind_homes();
  void send_claims(const ClaimBook& book, pb::Claims* (pb::Letter::*kind)());
  static pb::Claim claim_of(VehicleId vehicle, Hop hop, std::uint64_t flagged_version);

  // home.cpp: as a home.
  Received take_up(VehicleId vehicle, Epoch enrolled_in = {});
  void point_to(RegionId holder, VehicleId vehicle, Hop hop);
  void keep_parked(VehicleId vehicle, Hop hop, ByteView dossier);
  void store_home(VehicleId vehicle);
  void leave_parked_to_shelf();
  bool is_rival(RegionId from, const pb::Claim& claim) const;
  void recall_rival(RegionId from, VehicleId vehicle);
  void on_notice(RegionId from, const pb::Claim& claim);
  void on_still_resident(RegionId from, const pb::Claim& claim);
  void send_reminders();
  void restore_displaced(const State& synced);
  void note_displaced(VehicleId vehicle, Hop later);
  void tell_displaced(Instant now);
  void on_given_up(RegionId from, const pb::Claim& claim);

  // search.cpp
  bool has_any_copy(VehicleId vehicle) const;
  void continue_searches(Instant now);
  void on_search(RegionId from, const pb::Search::Sought& sought, Instant now);
  void ask_all(Search& search, Search::Stage stage, Instant now) const;
  void on_absent(RegionId from, const pb::Search::Sought& sought, Instant now);

  RegionId self_;
  std::size_t region_count_;
  Merge merge_;
  Shelf shelf_;
  Epoch doubt_{};
  absl::flat_hash_map<VehicleId, pb::Holding> residents_;
  absl::btree_set<VehicleId> superseded_;  // Of those, by the word of another region that is their home.
  absl::flat_hash_map<VehicleId, pb::Home> homes_;  // All pointers, and the parked dossiers that are at hand.
  absl::btree_set<VehicleId> parked_;               // Which those are.
  std::map<RegionId, Channel> channels_;
  absl::btree_set<RegionId> busy_;  // Channels that may not be idle. The rest cost nothing in a round.
  absl::btree_map<VehicleId, Unanswered> unanswered_;  // Held, synced, and not yet noted by the home.
  bool doubts_pointers_ = false;
  absl::btree_map<std::pair<RegionId, VehicleId>, Unanswered> displaced_;
  Departures departures_;
  Instant next_reminders_;
  absl::btree_map<VehicleId, Search> searches_;
  absl::btree_map<VehicleId, Watch> watches_;

  Writes writes_;
  Announcements open_;
  Announcements pending_;
  std::vector<Letter> letters_;
  std::optional<Rollback> rollback_;
};

}  // namespace harborline::custody
