// A region's weather, by what its groups of every make have lost sight of. Four makes leave too few of each
// to agree on a range, but anybody can show that there is haze, and any one make where a low sun stands.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <cmath>
#include <cstdint>

#include "base/bytes.h"
#include "model/report.h"
#include "sight/reach.h"

namespace harborline::sight {

inline constexpr std::uint64_t kVoiceRounds = 20;  // Longer than the slowest sender's interval.

class Weather {
 public:
  static constexpr std::size_t kPoints = std::tuple_size_v<Sun>;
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
  void count(GroupId id, const Signs& group, MakeId make);
  // The same for a group that a neighbour judges, which has a say on the sun alone.
  void count_sides(const Signs& group, MakeId make);
  void end_count(float step_s);

  // The sun stands on one bearing for the whole city, so vehicles carry it from judge to judge.
  const Sun& sun() const { return sun_; }
  void hear(const Sun& sun, float ago_s);

  // Haze does not stop at a boundary either, and those that show it may be too far off to send views. So a
  // region names a few of its groups that are in haze, if enough of them are. Otherwise this is empty.
  const Bytes& word_on_haze() const { return word_on_haze_; }
  // A malformed one is left out.
  void hear_of_haze(ByteView word);

  // Up to which all see, by the word of the other groups. It is infinite in clear air.
  float haze_m(const Signs& own) const;
  bool is_sunward(Bearing bearing) const;
  // The strongest say for a sun in the last count, of a group that is judged here.
  float most_dazzle() const { return counted_.most_dazzle; }

 private:
  struct Count {
    float most_dazzle = 0;
    float groups = 0, hazy = 0, reaches_m = 0;
  };

  struct Told {
    float reach_m = 0;
    float left_s = 0;
  };

  Count counting_, counted_, with_told_;
  absl::btree_map<GroupId, std::uint8_t> hazy_;  // The reaches of the count so far.
  absl::btree_map<GroupId, Told> told_;          // By neighbours. A group counts once, wherever it is heard.
  Bytes word_on_haze_;
  absl::flat_hash_map<MakeId, ByPoint> dazzle_;      // Of the count so far.
  absl::flat_hash_map<MakeId, ByPoint> own_dazzle_;  // The same, of those that are judged here.
  ByPoint sun_s_{};
  Sun sun_{};  // The same, rounded down.
};

}  // namespace harborline::sight
