// Each vehicle's current votes, and the rules on who counts as an independent witness.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fusion/tracks.h"
#include "model/records.h"

namespace harborline::fusion {

// A report's votes stand this long after it arrives. More rides out a lost report, and counts a witness
// that has gone.
inline constexpr Duration kVoteLifetime = 260ms;

struct Voter {
  VehicleId vehicle{};
  GroupId group{};
  std::optional<Stamp> stamp;
  Vec2 standpoint;
  Instant measured;
  Instant heard;
  bool displaced = false;
  bool counted = false;  // Its votes are in the tallies.
  bool grouped = false;  // Another voter here is of its group.
  std::vector<Vote> votes;
  std::vector<Slot> slots;  // Those of its votes, where a search for one has a twentieth as much to fetch.

  bool saw(ObjectId object) const {
    return std::ranges::any_of(
        votes, [&](const Vote& vote) { return vote.object == object && affirms(vote.claim.stance); });
  }
  // Zero if it is no witness.
  std::uint8_t weight() const {
    return stamp && !stamp->down_weighted() && !displaced ? quantise<std::uint8_t>(stamp->trust, kFullWeight)
                                                          : 0;
  }
};

class Voters {
 public:
  explicit Voters(Tracks& tracks) : tracks_(tracks) {}

  std::span<const Voter> all() const { return voters_; }
  Voter* find(VehicleId vehicle);
  // The vehicle's entry, with its votes out of the tallies. Valid until the next enter() or end_round().
  Voter& enter(VehicleId vehicle, GroupId group);

  // Takes or is refused the spot that the voter claims for itself, and counts its votes.
  void cast(Voter& voter, Instant now);
  // Gaining or losing the standing of a witness acts at once. A finer change waits for the next report.
  void restamp(Voter& voter, const Stamp& stamp);

  // The votes on a track without those of the voter's group. The voter's own must be out. Valid until the
  // next call.
  const Tally& others(const Voter& voter, Slot slot) {
    return voter.grouped ? without_group(voter.group, slot) : tracks_[slot].tally;
  }

  // The voter's current votes are too old from this instant, if not before.
  void expire_by(Voter& voter, Instant latest);
  // Takes out the votes that are too old.
  void expire(Instant now);
  // Forgets the vehicles that have long been silent.
  void end_round(Instant now);
  // Forgets every vote without taking it out, for when the tracks are replaced.
  void clear();

 private:
  // A group has one voice on an object: that of the member whose vote holds the seat.
  struct Seat {
    Vote vote;
    Instant measured;
  };

  void count(Voter& voter);
  void withdraw(Voter& voter);
  void recount(Voter& voter, auto change);
  void join(Voter& voter, GroupId group);
  void leave(const Voter& voter);
  const Tally& without_group(GroupId group, Slot slot);

  Tracks& tracks_;
  std::vector<Voter> voters_;
  absl::flat_hash_map<VehicleId, std::uint32_t> index_;
  absl::flat_hash_map<GroupId, std::uint32_t> members_;
  absl::flat_hash_map<std::pair<GroupId, ObjectId>, Seat> seats_;
  Tally scratch_;
  Instant earliest_heard_ = Instant::max();  // No counted voter was last heard before it.
};

}  // namespace harborline::fusion
