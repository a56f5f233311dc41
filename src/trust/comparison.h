// Sets one report beside the other vehicles' votes, object by object.
#pragma once

#include "fusion/voters.h"
#include "trust/examiner.h"

namespace harborline::trust {

// For each well-seen track in sight that a vehicle's last report missed, how many reports in a row have.
using MissRuns = std::vector<std::pair<ObjectId, int>>;

// A report that has been aligned and matched, and whose sender's votes are out of the tallies.
struct Matched {
  const Report& report;
  const SensorProfile& profile;
  const fusion::Voter& voter;
  MissRuns& miss_runs;
  const fusion::Associator& matches;
  const fusion::Forecast& forecast;
  std::span<const fusion::Glimpse> glimpses;
  bool sampled = false;  // The glimpses include what it saw, and the report teaches the region's conditions.
  Instant now;
};

// How well a report as a whole lies on the objects that two witnesses see.
struct Fit {
  int close = 0;
  int astray = 0;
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
  void look_at_sighting(const Matched& matched, std::size_t index, fusion::Claim& claim, Fit& fit);
  float moved_distance_m(const Matched& matched, std::size_t claim, fusion::Family family,
                         float growth) const;
  void blame_move(const Matched& matched, const fusion::Claim& claim, float moved_m, float likeness,
                  Look& look) const;
  void check_details(const Matched& matched, const fusion::Tally& others, fusion::Claim& claim, Look& look,
                     Fit& fit);
  void look_at_glimpse(const Matched& matched, const fusion::Glimpse& glimpse, fusion::View& view,
                       std::vector<fusion::Slot>& slots);
  fusion::Slot nearest_unreported(const Matched& matched, const fusion::Claim& claim) const;
  void join_moved(const Matched& matched, const fusion::View& view, Look& lone);

  const Area& judged_;
  const SensorModel& model_;
  fusion::Tracks& tracks_;
  fusion::Voters& voters_;
  Conditions& conditions_;
  std::vector<Look> looks_;
  MissRuns miss_runs_;
  std::vector<std::uint16_t> lone_;  // Indexes of the looks at sightings that no witness shares.
};

}  // namespace harborline::trust
