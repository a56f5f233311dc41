#pragma once

#include "bench/faults/lineage.h"
#include "custody/custody.h"
#include "judge/dossier.h"
#include "replica/registers.h"

namespace harborline::faults {

// What the whole city has committed. After every commit, it checks that each vehicle has exactly one dossier,
// and that the dossier has not gone back.
class Ledger {
 public:
  // What one host was last seen doing in one region.
  struct Seat {
    std::optional<Epoch> epoch;
    bool pending = false;
    Lineage::Hashes state;
    Duration since{};
    State draft;
  };

  struct Record {
    judge::Dossier dossier;                 // As synced.
    judge::Dossier working;                 // With the evidence that a quorum holds since.
    RegionId place{};                       // Where it is held or parked, or is going.
    std::map<std::uint64_t, Stamp> stamps;  // Recent committed ones, by version.
    std::uint64_t version_on_arrival = 0;   // At that place.
    std::set<std::uint64_t> clears;         // The first committed version after each.
    std::map<RegionId, Duration> left;      // When it last left each region.
  };

  Ledger(World& world, std::size_t regions);

  void synced(int machine, RegionId region, const State& state);
  void lost_disk(int machine);
  // Call it after every call of a host. `seats` is that host's own, by region.
  void watch(int machine, const replica::Registers& registers, std::vector<Seat>& seats, Instant its_now);
  // A message from one node to another, as it is sent.
  void check_message(ByteView message) const;

  // An operator has vouched for it, so it may put what it has on probation.
  void vouched(RegionId region) { regions_.at(raw(region)).may_doubt = true; }
  // An operator has been told that the vehicle's decisions are on the record, as they stand in that region.
  void confirm_decisions(RegionId region, VehicleId vehicle);

  // False once a commit that bore on the vehicle's dossier has been lost.
  bool follows(VehicleId vehicle) const { return !world_.has_lost_commits && !unfollowed_.contains(vehicle); }
  bool may_any_doubt() const { return std::ranges::any_of(regions_, &Region::may_doubt); }
  // Null until the vehicle's dossier is first committed.
  const Record* find(VehicleId vehicle) const;
  // When the latest commit that this leader knows to have succeeded was begun, or later.
  Duration confirmed_at(RegionId region, Epoch epoch) const;
  // When a quorum last confirmed this leader, by a commit or a poll, and no successor had begun.
  Duration led_at(RegionId region, Epoch epoch) const;
  Duration took_over_at(RegionId region, Epoch epoch) const;
  // Whether that leader's latest commit has saved tracks, and none of that class.
  bool has_saved_no(ObjectClass kind, RegionId region, Epoch epoch) const;
  // Since the last call.
  Duration take_slowest_commit() { return std::exchange(slowest_commit_, {}); }
  bool lost_working_state_since(RegionId region, Duration time) const {
    return regions_.at(raw(region)).lineage.working_state_lost_at() >= time;
  }
  // Every outbox entry: its region, the one that it is for, and its number.
  std::set<std::tuple<std::size_t, RegionId, custody::Sequence>> transfers() const;
  std::size_t region_count() const { return regions_.size(); }
  std::size_t committed_bytes() const;

 private:
  struct Copy {
    VehicleId vehicle{};
    judge::Dossier dossier;
    RegionId place{};
    custody::Sequence sequence = 0;  // In an outbox, and otherwise 0.
  };

  struct Term {
    Duration began{};
    Duration led{};  // When the latest question that a quorum has answered was sent.
    Instant led_by_its_clock;
    Bytes tracks;  // As last committed.
  };

  struct Region {
    Lineage lineage;
    std::vector<Copy> copies;
    std::map<RegionId, custody::Sequence> accepted;
    std::map<Epoch, Duration> confirmed;
    std::map<Epoch, Term> terms;
    std::size_t bytes = 0;
    State state;  // As last committed.
    std::set<Key> confirmed_decisions;
    Epoch restarted_in{};  // By a bare majority.
    bool may_doubt = false;
  };

  void note_restart(RegionId id, Epoch by_majority, const State& state);
  void unfollow(const Key& key, ByteView value);
  void follow_draft(RegionId id, const replica::Registers& registers, Seat& seat);
  void commit(RegionId id, const State& state);
  void read(RegionId id, const State& state);
  void check_dossiers(RegionId changed);
  void check_progress(const Copy& copy, const Region& region);
  void follow_evidence(const Copy& copy, Record& record) const;

  World& world_;
  std::vector<Region> regions_;
  std::map<VehicleId, Record> records_;
  std::set<VehicleId> unfollowed_;
  std::map<VehicleId, custody::Hop> home_hops_;
  std::map<Bytes, Bytes> parked_by_stub_;
  Duration slowest_commit_{};
};

}  // namespace harborline::faults
