#pragma once

#include "city/city.h"
#include "fusion/clips.h"
#include "fusion/looks.h"
#include "fusion/rumours.h"
#include "intake/intake.h"
#include "judge/court.h"
#include "witnesses/witnesses.h"

namespace harborline::fusion {

using intake::Arrival;

struct Judgement {
  // The stamp that the report carries: the one passed in, or nothing if the report has no weight.
  std::optional<Stamp> stamp;
  // From just now. The region dates them, and publishes them once they are committed.
  std::vector<FlagEvidence> flags;
  std::vector<FlagEvent> events;
};

struct Load {
  std::uint32_t pairs = 0;
  std::uint32_t sums = 0;
  std::uint32_t second_tier = 0;
};

// Joins the tracker and the judge for one region: no I/O, no clock, and the same calls give the same results.
//
// A vehicle's weight is the stamp passed in with its report, which is committed and never the dossier's own.
class Engine {
 public:
  // The city and the model must outlive it. The observer is for calibration.
  Engine(const City& city, RegionId region, const judge::SensorModel& model,
         std::unique_ptr<judge::Observer> observer = nullptr);

  // Starts to fetch what is known of a vehicle whose report or view is about to be fused.
  void expect(VehicleId vehicle);
  // Puts a report back by the delay that its sender's fast clock hides, unless the tracks show it to be
  // prompt.
  void date(Arrival& arrival, const judge::Dossier& dossier, Now now);
  // Fuses a report from a vehicle whose dossier is held here, and judges it.
  Judgement judge(const Arrival& arrival, const Stamp& committed, judge::Dossier& dossier, Instant now);
  // Fuses a report that nobody here can judge. It has no weight, and its objects still show.
  void fuse_unjudged(const Arrival& arrival, Instant now);
  // Only makes sure that a report's objects show, at a third of the cost. Its vehicle's last votes stand.
  // True if it keeps alive an object that no report with votes has had of late.
  bool show(const Arrival& arrival, Instant now);
  // The same for an unbound sender's, which touches no track. False if a limit left some of it out.
  bool hear_rumours(const Arrival& arrival, Instant now);
  void hear_rumours(VehicleId sender, ByteView view, Instant measured, Instant now);

  // How far from the vehicle the latest report of those calls says anything.
  float last_reach_m() const;
  // Whether it lists an object that is too far from every road for any scene.
  bool last_lists_off_map() const;
  Duration last_interval() const { return last_view_.interval; }
  // Appends the part of that report that falls in `area`, as a view for a neighbour. False if none does.
  bool write_last_view(const Area& area, Bytes& out) const;
  // Fuses a neighbour's view. It replaces the vehicle's last, even one of the same instant. False if
  // malformed. `holder` is the region that judged it, if one did, and `late` says that only time has cost it
  // its weight.
  bool fuse_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured,
                 const std::optional<Stamp>& committed, Instant now, std::optional<RegionId> holder = {},
                 bool late = false, Cause withheld = {});
  // The `sight` of that view, if it had weight. Fog and dusk don't stop at a boundary.
  void hear_of_sight(VehicleId vehicle, ByteView word);
  sight::Weather& weather() { return court_.weather(); }
  // That view came from another of this region's engines.
  void count_as_own(VehicleId vehicle) { tracker_.voters().find(vehicle)->judged_here = true; }
  // What witnesses here deny in that view, where its holder has no votes. Each is for the holder's
  // hear_denial.
  std::span<const Bytes> last_denials() const { return last_denials_; }
  void hear_denial(VehicleId vehicle, ByteView denial, Instant now);
  // Sees that the next scenes show the sightings of a view that casts no votes.
  void show_view(VehicleId vehicle, GroupId group, ByteView view, Instant measured, Instant now);

  // Changes the weight of the vehicle's current report, if it has any, without waiting for its next.
  void restamp(VehicleId vehicle, const Stamp& committed);
  // The vehicle's current report loses its weight at this instant, if it hasn't before. Its objects still
  // show.
  void expire_by(VehicleId vehicle, Instant latest);
  // The view just fused has a stamp that is not yet committed here. It gains weight when it is renewed.
  void await_stamp(VehicleId vehicle, const std::optional<Stamp>& newest);
  // Puts that instant off, as far as the report's own interval allows. False if it has no weight to keep.
  bool renew(VehicleId vehicle, const Stamp& committed, Instant latest, Instant now);
  // Whence and how far a slow vehicle sees, if its current report came as a neighbour's view.
  struct Outlook {
    Vec2 standpoint;
    float reach_m = 0;
  };
  std::optional<Outlook> foreign_vote(VehicleId vehicle, Duration slower_than, Instant now);
  // The dossier is leaving, or starting afresh. Drops what is kept beside it.
  void close(VehicleId vehicle);

  const City& city() const { return city_; }
  tracker::Voters& voters() { return tracker_.voters(); }
  const intake::Intake& intake() const { return intake_; }
  witnesses::Witnesses& witnesses() { return witnesses_; }
  tracker::Tracks& tracks() { return tracker_.tracks(); }
  tracker::IdSource& ids() { return tracker_.tracks().ids(); }
  tracker::View& last_view() { return last_view_; }
  const tracker::View& last_view() const { return last_view_; }
  bool has_vote(VehicleId vehicle, Instant now) {
    const tracker::Voter* voter = tracker_.voters().find(vehicle);
    return voter != nullptr && now <= voter->expires;
  }

  // The segment's objects at `now`, in rising order of id, with their committed existence. With `degraded`,
  // all are unverified. False if overload left any out.
  bool cut(SegmentId segment, Instant now, bool degraded, std::vector<SceneObject>& objects);
  // The vehicles whose current reports bear on the segment's scene.
  void contributors(SegmentId segment, Instant now, std::vector<Contributor>& out);

  void hear_judge_of(const Engine& other) { court_.hear(other.court_); }
  // Housekeeping, about every 100 ms, whether or not commits succeed.
  Load end_round(Instant now);
  // The vehicles may be reporting to another node, so their silence says nothing of the tracks.
  void note_outage(Instant now) { tracker_.tracks().note_outage(now); }
  void note_drop(Instant now) { intake_.note_drop(now); }
  // Whether a report of this vehicle was lately accepted.
  bool knows(VehicleId vehicle) { return tracker_.voters().find(vehicle) != nullptr; }

  // Sets aside the existence beliefs for the next commit. At most one commit is pending, and commits may come
  // more often than rounds. Appends the tracks to `out`, unless that is null.
  void prepare_commit(Instant now, Bytes* out);
  // What prepare_commit set aside is now safe to use.
  void committed();
  // Whether the next leader could lose a belief that scenes would show now. The next commit ends that.
  bool has_unsaved_belief() const { return tracker_.hard_finds() != finds_committed_; }
  void retime(Duration later);
  // Adopts the tracks that an earlier leader saved, as committed. `age` is a guess, unless `is_sure`. False
  // if malformed.
  bool restore(ByteView saved, Duration age, Instant now, bool is_sure = false);
  void distrust_restored_age() { tracker_.distrust_restored_age(); }
  void skip_ids_of(std::uint32_t leaders) { tracker_.skip_ids_of(leaders); }

 private:
  // What is kept beside a held dossier. Losing it loses no evidence.
  struct Resident {
    Instant measured;
    Load load;
    Clips clips;
    Denials denials;
    judge::Recollection recollection;
    std::optional<witnesses::Inquest> inquest;  // Into its pending run.
  };

  void place(const Arrival& arrival, const tracker::Alignment& alignment);
  void write_denials(const tracker::View& view, RegionId holder, Instant now);

  const City& city_;
  RegionId region_;
  const Area& area_;
  intake::Intake intake_;
  witnesses::Witnesses witnesses_;
  tracker::Tracker tracker_;
  Backdrop backdrop_;
  judge::Court court_;
  Rumours rumours_;
  absl::flat_hash_map<VehicleId, Resident> residents_;
  Instant weighed_;
  std::uint32_t finds_proposed_ = 0;
  std::uint32_t finds_committed_ = 0;
  tracker::View last_view_;
  std::vector<Bytes> last_denials_;
};

}  // namespace harborline::fusion
