// What an Engine holds, and the steps that a report takes through it.
#pragma once

#include "fusion/inheritance.h"
#include "fusion/owed.h"
#include "trust/clips.h"
#include "trust/comparison.h"
#include "trust/engine.h"

namespace harborline::trust {

// What is kept beside a held dossier. Losing it loses no evidence.
struct Case {
  Instant measured;
  Vec2 position;
  Instant paced;  // The last report that counted in `reports`.
  std::uint32_t reports = 0;
  fusion::Precedent precedent;
  Load load;
  MissRuns miss_runs;
  LoneRuns lone_runs;
  Displacement displacement;
  Clips clips;
};

struct Engine::State {
  State(const City& map, RegionId region, const SensorModel& sensors, std::unique_ptr<Examiner> judge)
      : city(map), area(map.tracked_area(region)), model(sensors), examiner(std::move(judge)) {}

  void match(const fusion::Voter& voter, Instant measured, float slack_m, Instant now);
  void match_as_sensed(const fusion::Voter& voter, Instant measured, float lead_s, Instant now, auto then);
  void refit(fusion::Alignment& alignment, float tolerance_m);

  // Gives a sighting with no velocity its track's, which learns from the step since the voter's last report.
  void borrow_velocities(const fusion::Voter& voter, Instant measured, float lead_s);
  void start_tracks(const fusion::Voter& voter, Instant measured, Instant now);

  // A wrong lead puts all that moves beyond its gate, where no refit could find it. This takes the lead that
  // most witnesses bear out.
  void try_other_clocks(const Arrival& arrival, const fusion::Voter& voter, fusion::Alignment& alignment,
                        Instant now);

  // Places, aligns and matches a report. With `searching`, the alignment may be far out.
  void locate(const Arrival& arrival, const fusion::Voter& voter, fusion::Alignment& alignment,
              bool searching, Instant now);

  // Alignment and a gate together may put an object far from where it was reported. The scene then shows it
  // at both places, so that nothing reported is ever missing.
  void echo_strays(const fusion::Alignment& alignment, std::size_t sightings, Instant measured);

  // Owes scenes each sighting of the report where it was reported, and keeps in `last_moved` those that
  // alignment moved far.
  void owe_report(const fusion::Alignment& alignment, std::size_t sightings, Instant measured, Instant now);
  // Owes scenes each sighting of a neighbour's view, whose tracks are `slots`.
  void owe_view(Placing placing, Instant measured, Instant now);
  void settle_owed(Instant now);

  // Replaces the voter's votes with the view's claims on `slots`.
  void vote(fusion::Voter& voter, const std::optional<Stamp>& stamp, Instant measured);
  void take_matched_slots();
  void mark_unwitnessed(fusion::Voter& voter) const;
  std::vector<FlagEvidence> examine(const fusion::Voter& voter, float elapsed_s, Dossier& dossier, Case& file,
                                    Instant now);

  const City& city;
  const Area& area;
  const SensorModel model;
  std::unique_ptr<Examiner> examiner;
  fusion::Tracks tracks;
  fusion::Voters voters{tracks};
  fusion::Owed owed{tracks};
  fusion::Inheritance inheritance;
  Conditions conditions{model};
  absl::flat_hash_map<VehicleId, Case> cases;
  Instant overflow_until;
  Instant weighed;

  // Buffers that hold nothing from one call to the next. A thread's regions share them, so they stay cached.
  static inline thread_local fusion::View foreign_view;
  static inline thread_local fusion::Forecast forecast;
  static inline thread_local fusion::Associator matches;
  static inline thread_local fusion::Cover cover;

  fusion::View last_view;
  fusion::View last_moved;
  fusion::View* view = &last_view;  // The one being fused.
  Comparison comparison{area, model, tracks, voters, conditions};
  std::vector<fusion::Slot> slots;
  std::vector<Conviction> convictions;
};

}  // namespace harborline::trust
