// Sets one report beside the other vehicles' votes, object by object.
#pragma once

#include "fusion/voters.h"
#include "trust/examiner.h"

namespace harborline::trust {

// One report in this many teaches the region's conditions. Fewer learns faster, and costs a sight test for
// each object that was seen.
inline constexpr int kSampleEvery = 4;

// A vehicle's unbroken run of misses of a well-seen object in its sight.
struct MissRun {
  ObjectId track{};
  fusion::Family family{};
  bool abrupt = false;  // It began in good view, straight after a sighting.
  bool goes_on = false;
  std::uint16_t reports = 0;
  std::uint16_t plain_reports = 0;  // Those in which the view was clear.
  Vec2 bearing;                     // A unit vector from the vehicle.
  // The late looks in the run, by sight. They teach the region only once the run has ended or outlasted a
  // conviction, so that a liar's own lie can't excuse it.
  std::array<std::uint8_t, fusion::kSightCount> blind{};
};
using MissRuns = std::vector<MissRun>;

// A report that has been aligned and matched, and whose sender's votes are out of the tallies.
struct Matched {
  const Report& report;
  const SensorProfile& profile;
  const fusion::Voter& voter;
  MissRuns& miss_runs;
  const fusion::Associator& matches;
  const fusion::Forecast& forecast;
  std::span<const fusion::Glimpse> glimpses;
  bool paced = false;    // It is no extra report of a flood, so it lengthens runs of misses.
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
  bool blind_alone(const Matched& matched, const Fit& fit) const;
  bool in_crowd(const Matched& matched, fusion::Slot subject) const;
  void look_at_glimpse(const Matched& matched, const fusion::Glimpse& glimpse, fusion::View& view,
                       std::vector<fusion::Slot>& slots);
  fusion::Slot nearest_unreported(const Matched& matched, const fusion::Claim& claim) const;
  void settle_runs(const Matched& matched);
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
