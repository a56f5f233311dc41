// What a region's sensors can see round and over, learned from objects that two other vehicles see.
//
// Views stand on two ladders, from the best to the worst. The worst views fail often or never, so they soon
// show which account of a lower object holds here, and how little of an object a sensor needs.
#pragma once

#include "fusion/cover.h"
#include "trust/rate.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

// What a miss is worth in one view.
struct MissWorth {
  float miss_rate = 1;
  float quality = 0;  // About the share of the object that shows, less what such views have lost in trust.
  float pace = 0;     // From 0 to 1: how far the time in this view lengthens a run.
  float clarity = 0;  // From 0 to 1: how plain the miss is by itself.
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
    float doubt = 0;  // What its own blind looks take off a view's quality.
  };
  using Ladder = std::array<Lessons, kRungs>;
  using Rungs = std::array<Rung, kRungs>;
  // What is added to the share of an object that shows past everything, to give a view's quality.
  struct Grading {
    float over = 0;     // For each share that shows over lower objects.
    float past = 0;     // For each share that only lower objects hide.
    float peeping = 0;  // The same again, if some of the object shows over them.
    float tolerance = 0;
    float broken = 0;  // Taken off any view but a roomy one.
  };

  static Rungs climb(const Ladder& ladder, const std::array<float, kRungs>& priors);
  Grading grade(std::size_t family) const;
  float shown_share(const fusion::Glimpse& glimpse, bool height_known) const;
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
  ByFamily<Grading> gradings_{};
};

}  // namespace harborline::trust
