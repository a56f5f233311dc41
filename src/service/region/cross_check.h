// Disks that all go back together look sound to their own region. Other regions still have the flags of its
// vehicles on record, so after a takeover that rested on disks in doubt, a home asks every one of them.
// Nothing waits for every answer, or one dead region would keep weight from every vehicle that starts up.
#pragma once

#include <absl/container/btree_map.h>

#include "model/restart.h"
#include "region/archive.h"
#include "region/region.pb.h"
#include "trust/dossier.h"
#include "trust/seen.h"

namespace harborline::region {

// What the archive has on record about the flags of that home's vehicles.
pb::CrossCheckAnswer answer_for(RegionId home, std::size_t region_count, const Archive& archive);

// Whether the dossier has lost a flag or a decision that is on record. With sound disks none ever has.
bool has_lost(const trust::Dossier& dossier, const pb::OnRecord& on_record);

// The home's side. It goes on until every region has answered, and every dossier has been compared.
class CrossCheck {
 public:
  CrossCheck() = default;
  // There is nothing to do if `state` says that a leader has finished since the restart.
  CrossCheck(RegionId self, std::size_t region_count, const Restart& restart, const State& state);

  bool is_open() const { return is_open_; }
  // That takeover, or one since, rested on a vouch. So any pointer to a holder may be an old one.
  bool follows_vouch() const { return follows_vouch_; }
  // An operator has accepted a loss since that takeover, so the loss itself is no news.
  bool loss_is_accepted() const { return loss_is_accepted_; }
  // Whether the home must keep weight from a dossier of its own state, because an accepted loss may have left
  // it without a flag. It ends once the regions that are up have answered.
  bool withholds(VehicleId vehicle) const;
  // Whether a region that has yet to answer may hold a later copy of a dossier of the home's own state.
  bool awaits_holders() const { return !awaited_.empty(); }
  // No such copy has a flag that this leader has raised.
  void note_raised(const FlagRecord& flag);
  bool were_raised_meanwhile(VehicleId vehicle, std::span<const trust::SeenFlag> flags) const;
  // One of those regions, once every one of them is silent.
  std::optional<RegionId> silent_holder() const;
  // Asks them again at once.
  void hurry(Instant now);

  // In a large city, a region that has just been founded begins only at a sign that it had a past.
  void begin_if_due();
  std::vector<RegionId> regions_to_ask(Instant now);
  // It is up, so it is worth asking again at once.
  void heard_from(RegionId region, Instant now);
  void take_answer(RegionId from, const pb::CrossCheckAnswer& answer);
  // For the dossiers' holders. Each is repeated until it is settled.
  std::vector<pb::ForHolder> comparisons_due(Instant now);
  void settle(VehicleId vehicle, const pb::OnRecord& compared_with);

  bool is_finished() const { return is_open_ && awaited_.empty() && unsettled_.empty(); }
  // Its mark is working state. In the record, it would make a restart look like a change that can be lost.
  // Only the end of the check that follows an accepted loss is in the record.
  void prepare_commit(Changes& out);

 private:
  struct Retry {
    Instant at = Instant::min();
    Duration gap{};
    std::size_t tries = 0;
  };

  template <class Id>
  static std::vector<Id> take_due(absl::btree_map<Id, Retry>& retries, std::size_t most, Instant now);
  bool are_all_silent() const;
  void stop_waiting();
  pb::OnRecord on_record(VehicleId vehicle) const;

  RegionId self_{};
  std::size_t region_count_ = 0;
  Epoch restarted_in_{};
  bool is_due_ = false;
  bool is_open_ = false;
  bool follows_vouch_ = false;
  bool loss_is_accepted_ = false;
  Bytes unchecked_loss_;  // When it was accepted, if no check has finished since.
  bool has_stopped_waiting_ = false;
  absl::btree_map<RegionId, Retry> awaited_;
  std::set<std::pair<VehicleId, FlagKey>> raised_;
  FlagOutcomes decided_here_;  // They join what another region tells of that vehicle.
  FlagOutcomes known_;
  absl::btree_map<VehicleId, Retry> unsettled_;
};

}  // namespace harborline::region
