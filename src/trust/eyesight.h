// What a region's sensors can see round and over, learned from objects that two other vehicles see.
//
// Views stand on two ladders, from the best to the worst. A rung earns blame only while it is seldom blind
// and the rungs below are not much worse, so that an error in the geometry still falls on safe ground.
#pragma once

#include "fusion/cover.h"
#include "trust/rate.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

// What a miss is worth in one view.
struct MissWorth {
  float miss_rate = 1;
  float clarity = 0;          // Scales it as evidence of hiding.
  std::uint8_t surprise = 0;  // As a vote, in kStrengthPerNat. Zero is no vote.
  bool clear = false;         // The vehicle is a witness.
  bool steady = false;        // Honest sensors flicker no more than in the open.
};

// A blind look is a miss in a run too long for an everyday lapse.
enum class Outcome : std::uint8_t { kSeen, kMissed, kBlind };

// Whether nothing is in the way, by any account.
bool is_open(const fusion::Glimpse& glimpse);

class Eyesight {
 public:
  static constexpr std::size_t kRungs = 5;
  template <class T>
  using ByFamily = std::array<T, fusion::kFamilyCount>;
  using OpenMisses = ByFamily<std::array<Rate, fusion::kBandCount>>;

  explicit Eyesight(const SensorModel& model, const OpenMisses& open_misses = {});

  void note(const fusion::Glimpse& glimpse, Outcome outcome);
  // Works what has been noted into the answers below.
  void refresh();

  fusion::Optics optics() const { return optics_; }
  // Unless two vehicles agree on its height, an object is not taken to show over others.
  MissWorth worth(const fusion::Glimpse& glimpse, bool height_known) const;
  // From 0 to 1: how far both pedestrians and cars are missed in the open more often than the model says.
  float dimness() const;
  const OpenMisses& open_misses() const { return open_misses_; }

  // The open misses are saved with the conditions.
  void fields(auto& io) { io(round_, over_, wide_shadows_, people_hide_); }

 private:
  struct Lessons {
    Rate excess;  // Of misses, beyond those expected in an open view.
    Rate blind;

    void fields(auto& io) { io(excess, blind); }
  };
  struct Rung {
    float excess = 1;
    float blind = 1;  // Beyond the share in an open view.
    float clarity = 0;
  };
  using Ladder = std::array<Lessons, kRungs>;
  using Rungs = std::array<Rung, kRungs>;

  static Rungs climb(const Ladder& ladder, const std::array<float, kRungs>& priors, float open_blind);
  void grade_round(std::size_t family);
  void grade_over(std::size_t family);
  Lessons* lessons_of(const fusion::Glimpse& glimpse);
  Rung rung_of(const fusion::Glimpse& glimpse, bool height_known) const;

  const SensorModel* model_;
  OpenMisses open_misses_;
  ByFamily<Ladder> round_{};  // By the share of its width that is free.
  ByFamily<Ladder> over_{};   // By the share of its area that shows over lower objects.
  Lessons wide_shadows_;
  Lessons people_hide_;

  fusion::Optics optics_;
  ByFamily<std::array<float, fusion::kBandCount>> open_rates_{};
  ByFamily<Rungs> round_rungs_{};
  ByFamily<Rungs> over_rungs_{};
};

}  // namespace harborline::trust
