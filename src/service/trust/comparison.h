// Sets one report beside the other vehicles' votes, object by object.
#pragma once

#include "trust/examiner.h"
#include "trust/lone_runs.h"
#include "trust/miss_runs.h"

namespace harborline::trust {

// The object that a vehicle was last seen to move, and by how much.
struct Displacement {
  ObjectId track{};
  Vec2 offset;
};

// A report that has been aligned and matched, and whose sender's votes are out of the tallies.
struct Matched {
  const Report& report;
  const SensorProfile& profile;
  const fusion::Voter& voter;
  MissRuns& miss_runs;
  LoneRuns& lone_runs;
  Displacement& displacement;
  std::span<const Pair> pairs;
  const fusion::Associator& matches;
  const fusion::Forecast& forecast;
  std::span<const fusion::Glimpse> glimpses;
  bool hemmed_in = false;  // Others see another vehicle where its own body is.
  float step_s = 0;        // The time that it stands for.
  float unjudged_s = 0;    // The rest of the time since the last that was judged. Pairs' places are that old.
  bool paced = false;      // It is no extra report of a flood, so it lengthens runs of misses.
  bool sampled = false;  // The glimpses include what it saw, and the report teaches the region's conditions.
  float trust = 0;
  Instant now;

  // A vehicle with half the evidence that convicts teaches nothing, or a liar could make its lie look common.
  bool teaches() const { return sampled && trust >= kSuspectBelow; }
  static constexpr float kSuspectBelow = 0.7F;
};

// How well a report as a whole lies on the objects that two witnesses see.
struct Fit {
  int close = 0;
  int astray = 0;
  bool blinded = false;  // Another vehicle stands where its sensor is, and it errs in what is in plain view.
};

class Comparison {
 public:
  Comparison(const Area& judged, const SensorModel& model, fusion::Tracks& tracks, fusion::Voters& voters,
             Conditions& conditions)
      : judged_(judged), model_(model), tracks_(tracks), voters_(voters), conditions_(conditions) {}

  // Works out the looks, marks the view's outliers, and appends its misses to it. `slots` gets each claim's
  // track.
  Fit compare(const Matched& matched, fusion::View& view, std::vector<fusion::Slot>& slots);

  std::span<const Look> looks() const { return looks_; }

 private:
  void look_again(const Matched& matched);
  bool blinded(const Matched& matched, const fusion::View& view, const Fit& fit) const;
  void follow_lone(const Matched& matched, const fusion::View& view);
  void look_at_sighting(const Matched& matched, std::size_t index, fusion::Claim& claim, Fit& fit);
  float moved_distance_m(const Matched& matched, std::size_t claim, fusion::Family family,
                         float growth) const;
  void blame_move(const Matched& matched, const fusion::Claim& claim, float moved_m, float likeness,
                  Look& look) const;
  void check_details(const Matched& matched, const fusion::Tally& others, fusion::Claim& claim, Look& look,
                     Fit& fit);
  bool may_be_another(const Matched& matched, const fusion::Claim& claim, fusion::Slot subject) const;
  bool blind_alone(const Matched& matched, const Fit& fit) const;
  std::optional<int> neighbours_witnesses(const Matched& matched, fusion::Slot subject) const;
  bool should_list(const Matched& matched, const fusion::Glimpse& glimpse, bool missed);
  void follow_miss(const Matched& matched, const fusion::Glimpse& glimpse, const MissWorth& worth,
                   const Fit& fit, Look& look);
  void learn_from_sighting(const Matched& matched, const fusion::Glimpse& glimpse);
  void look_at_glimpse(const Matched& matched, const fusion::Glimpse& glimpse, const Fit& fit,
                       fusion::View& view, std::vector<fusion::Slot>& slots);
  fusion::Slot nearest_unreported(const Matched& matched, const fusion::Claim& claim) const;
  bool join_renamed(const Matched& matched, const fusion::View& view, Look& lone);
  void join_moved(const Matched& matched, const fusion::View& view, Look& lone);

  const Area& judged_;
  const SensorModel& model_;
  fusion::Tracks& tracks_;
  fusion::Voters& voters_;
  Conditions& conditions_;
  std::vector<Look> looks_;
  mutable std::vector<fusion::Slot> nearby_;  // Scratch.
  std::size_t plainly_missed_ = 0;            // Well-seen objects in clear view that the report lacks.

  std::vector<std::uint16_t> lone_;  // Indexes of the looks at sightings that no witness shares.
};

}  // namespace harborline::trust
