// A region's weather, by what its groups of every make have lost sight of. Four makes leave too few of each
// to agree on a range, but anybody can show that there is haze, or a low sun.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>

namespace harborline::trust {

class Weather {
 public:
  static constexpr std::size_t kPoints = 16;  // Of the compass.

  // One group's word.
  struct Signs {
    // `seen_m` is to its farthest confirmed sighting, and with `lacks` it has a lapse for vehicles.
    void note(float seen_m, float claimed_m, std::size_t listed, bool lacks, float step_s);

    float best_m = 0;  // That it has claimed or shown here.
    float reach_m = 0;
    float hazy_s = 0;           // For which it is still taken to be in haze.
    std::uint16_t dazzled = 0;  // A bit for each point on which it has a lapse.
  };

  // A count takes each group that has a say, and then ends.
  void count(const Signs& group);
  void end_count();

  // Up to which all see, by the word of the other groups. It is infinite in clear air.
  float haze_m(const Signs& own) const;
  // Whether a low sun stands between this point and the next.
  bool is_sunward(std::size_t point) const { return (sunward_ >> point & 1U) != 0; }

 private:
  struct Count {
    float groups = 0, hazy = 0, reaches_m = 0;
    std::array<float, kPoints> dazzled{};
  };

  Count counting_, counted_;
  unsigned sunward_ = 0;
};

}  // namespace harborline::trust
