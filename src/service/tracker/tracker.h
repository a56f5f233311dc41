// One region's objects, from many vehicles' views. It has no I/O and no clock, and knows of trust only a
// stamp.
#pragma once

#include "base/bytes.h"
#include "tracker/accounts.h"
#include "tracker/align.h"
#include "tracker/parties.h"
#include "tracker/saved_tracks.h"

namespace harborline::tracker {

// A view goes through locate() and then update(), with no other call that changes the tracker between them.
// Meanwhile the tracks are as the other vehicles see them, which is what a judge needs.
class Tracker {
 public:
  // The roll call must outlive it.
  Tracker(RegionId region, std::size_t regions, RollCall& roll);

  // Aligns a vehicle's own report, starting from the view's alignment, and gives each claim a track.
  void locate(View& view, bool searching, Instant now, const Recall& recall = {});
  // The same for a view that its holder has aligned, whose misses also find their tracks.
  void locate_aligned(View& view, Instant now);
  // Makes the view its sender's votes. With no stamp, or a down-weighted one, they have no weight.
  void update(View& view, const std::optional<Stamp>& stamp, Instant now);
  // Sees that the next scenes show the sightings of a view that casts no votes. True if it keeps alive
  // an object that no report with votes has had of late.
  bool show(View& view, Instant now);
  // The objects in `area`, among which is one for each recent sighting. False if some found no room.
  bool cut(const Area& area, Instant now, bool degraded, std::vector<SceneObject>& objects);

  // Witnesses bear out both on one spot. They merge as the round ends, whatever a report once listed apart.
  void note_twins(std::array<ObjectId, 2> ids) { duplicates_.push_back({ids, true}); }
  // Merges, prunes and ages the tracks, about every 100 ms.
  void end_round(Instant now);
  // Adopts an earlier leader's tracks in place of all that it has. False, with no change, if malformed.
  bool restore(ByteView saved, Duration age, Instant now, bool is_sure = false);
  void distrust_restored_age();
  // Before any restore: so many leaders since the save may have given ids that nothing records.
  void skip_ids_of(std::uint32_t leaders) { tracks_.ids().skip_leaders(unsaved_leaders_ = leaders); }
  // Every sighting so far was made this much later than it was taken to be.
  void retime(Duration later);
  // How often a restored belief has been found again that the next leader might miss, unless it is saved
  // anew.
  std::uint32_t hard_finds() const { return hard_finds_; }
  // Whether a sighting has lately found no room.
  bool overflows(Instant now) const { return now < overflow_until_; }

  Tracks& tracks() { return tracks_; }
  const Tracks& tracks() const { return tracks_; }
  Voters& voters() { return voters_; }
  const Voters& voters() const { return voters_; }
  const Accounts& accounts() const { return accounts_; }
  // These are of the view that was located last.
  const Voter& voter() const { return *voter_; }
  Associator& matches() { return associator_; }
  const Associator& matches() const { return associator_; }

 private:
  // A sighting as it was reported, whose track may yet stray from it.
  struct Watched {
    Watched(const Claim& sighting, Vec2 place, const View& view)
        : measured(view.measured), claim(sighting), vehicle(view.sender.vehicle) {
      claim.position = place;
    }

    Instant measured;
    float radius_m = 0;  // Other sightings that it stands for lie within this.
    Claim claim;         // Its slot is of the track that shows it, or none if there was no room for one.
    VehicleId vehicle{};
    std::uint8_t rounds = kRoundsToShow;
    bool has_course = false;  // Its claim's velocity says where it has gone since.
  };
  struct Duplicates {
    std::array<ObjectId, 2> ids;
    bool are_twins = false;
  };

  void begin(const View& view, const Recall& recall, Instant now);
  void spawn_unmatched(View& view, Instant now);
  void note_found(Slot slot, Instant now);
  Slot spawn(const Claim& claim, Heading ahead, Instant time, Voter* sender, Instant now);
  void note_rivals(const View& view);
  void join_parts(View& view);
  void locate_misses(View& view);
  void take_spot(View& view, const std::optional<Stamp>& stamp, Instant now);
  bool stands_for(Slot slot, const Watched& sighting, float within_m) const;
  bool keeps_up_with(Slot slot, const Watched& sighting, float within_m, Instant now) const;
  // If it cast votes, there is one for each claim with a track.
  void keep_shown(const View& view, std::span<const SeenVote> votes, Instant now);
  bool is_owed(const Watched& sighting);
  bool pool(const Claim& claim, Vec2 place, const View& view);
  void show_strays(Instant now);
  void show_as_reported(Watched& sighting, Instant now);

  RegionId region_;
  std::size_t regions_;
  std::uint32_t unsaved_leaders_ = 0;
  Tracks tracks_;
  RollCall& roll_;
  Voters voters_{tracks_, roll_};
  Accounts accounts_;
  Parties parties_;
  RestoredPlaces restored_places_;
  Associator associator_{tracks_};
  Aligner aligner_{tracks_, associator_};
  Voter* voter_ = nullptr;
  std::vector<Duplicates> duplicates_;
  std::vector<Watched> watched_;
  std::vector<std::uint32_t> pools_;  // By slot: the index of this round's disc in `watched_`.
  Instant strays_shown_ = kLongAgo;   // Unless a view has come since.
  Instant overflow_until_ = kLongAgo;
  Instant dating_until_ = kLongAgo;
  bool some_are_misdated_ = false;  // Of the restored tracks.
  bool save_is_fresh_ = false;      // So the next leader would find in it whatever this one does.
  int views_to_date_ = 0;
  std::uint32_t hard_finds_ = 0;

  std::vector<Rivals> rivals_;
  std::vector<Claim> parts_;
  std::vector<Slot> near_;
};

}  // namespace harborline::tracker
