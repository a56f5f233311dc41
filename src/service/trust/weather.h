// A region's weather, by what its groups of every make have lost sight of. Four makes leave too few of each
// to agree on a range, but anybody can show that there is haze, and any one make where a low sun stands.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cmath>
#include <cstdint>

#include "model/report.h"
#include "sight/reach.h"

namespace harborline::trust {

class Weather {
 public:
  static constexpr std::size_t kPoints = std::tuple_size_v<sight::Sun>;
  using ByPoint = std::array<float, kPoints>;

  // One group's word.
  struct Signs {
    // `seen_m` is to its farthest confirmed sighting, and with `lacks` it has a lapse for vehicles.
    void note(float seen_m, float claimed_m, std::size_t listed, bool lacks, float step_s);
    // `usual_m` is kept in the vehicle's dossier, so that a judge who comes later knows a lowered range too.
    void note_claim(float claimed_m, float step_s, float& usual_m);
    // The ranges are to the farthest known objects that it lists and lacks, between each point and the next.
    void note_sides(std::span<const float, kPoints> seen_m, const ByPoint& lacked_m, float step_s);

    float best_m = 0;  // That it usually claims, or has shown here.
    float reach_m = 0;
    float hazy_s = 0;  // For which it is still taken to be in haze.
    ByPoint dazzle{};  // Its say for a low sun on each point, up to 1. It is negative where it sees far.
  };

  // A count takes each group that has a say, and then ends.
  void count(const Signs& group, MakeId make);
  // The same for a group that a neighbour judges, which has a say on the sun alone.
  void count_sides(const Signs& group, MakeId make);
  void end_count(float step_s);

  // The sun stands on one bearing for the whole city, so vehicles carry it from judge to judge.
  const sight::Sun& sun() const { return sun_; }
  void hear(const sight::Sun& sun, float ago_s);

  // Up to which all see, by the word of the other groups. It is infinite in clear air.
  float haze_m(const Signs& own) const;
  bool is_sunward(sight::Bearing bearing) const;
  // The strongest say for a sun in the last count, of a group that is judged here.
  float most_dazzle() const { return counted_.most_dazzle; }

 private:
  struct Count {
    float most_dazzle = 0;
    float groups = 0, hazy = 0, reaches_m = 0;
  };

  Count counting_, counted_;
  absl::flat_hash_map<MakeId, ByPoint> dazzle_;      // Of the count so far.
  absl::flat_hash_map<MakeId, ByPoint> own_dazzle_;  // The same, of those that are judged here.
  ByPoint sun_s_{};
  sight::Sun sun_{};  // The same, rounded down.
};

}  // namespace harborline::trust
