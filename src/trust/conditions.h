// How the sensors in a region are doing now. It only ever makes judgement more cautious than the model.
#pragma once

#include "fusion/cover.h"
#include "trust/sensor_model.h"

namespace harborline::trust {

// The mean of some recent samples, which fade by the count of newer ones.
struct Rate {
  float samples = 0;
  float total = 0;

  void add(float value, float memory) {
    const float kept = samples < memory ? 1 : 1 - 1 / memory;
    samples = samples * kept + 1;
    total = total * kept + value;
  }
  void operator+=(const Rate& other) {
    samples += other.samples;
    total += other.total;
  }
  float mean(float prior, float prior_samples) const {
    return (total + prior * prior_samples) / (samples + prior_samples);
  }
  void fields(auto& io) { io(samples, total); }
};

// What a miss is worth, for one family, range and kind of sight.
struct MissWorth {
  float miss_rate = 1;
  float clarity = 0;          // Scales it as evidence of hiding.
  std::uint8_t surprise = 0;  // As a vote, in kStrengthPerNat. Zero is no vote.
  bool clear = false;         // The vehicle is a witness.
};

class Conditions {
 public:
  explicit Conditions(const SensorModel& model);

  // Each of these records one look by a witness at an object that two others see.
  void note_look(fusion::Family family, const fusion::Glimpse& glimpse, bool missed);
  // Some of the looks already noted, in samples, turn out to have been deep in a run of misses.
  void note_blindness(fusion::Family family, fusion::Sight sight, float samples);
  void note_connected(bool missed);
  void note_box(bool measured);
  void note_offset(fusion::Family family, float squared_m);
  void note_size(fusion::Family family, float error);
  void note_label(fusion::Family family, bool wrong);
  // A ghost has gone without being flagged.
  void note_ghost(bool returned, bool lasted);
  bool is_long_ghost(float run_s) const;
  // A vehicle's reports have been judged for this long.
  void note_exposure(float judged_s) { long_ghosts_.samples += judged_s; }
  // Works what has been noted into the answers below.
  void refresh();

  const MissWorth& miss_worth(fusion::Family family, const fusion::Glimpse& glimpse) const {
    return worth_[cell(family, glimpse)];
  }
  // Whether vehicles list the connected vehicles that they see.
  bool connected_are_listed() const;
  float position_sigma_m(fusion::Family family) const { return position_sigma_m_[raw(family)]; }
  float size_sigma(fusion::Family family) const { return size_sigma_[raw(family)]; }
  float reclassify_clarity(fusion::Family family) const;
  float ghost_return_nats() const;
  // At least 1: what to multiply the model's limits for ghosts by.
  float ghost_stretch() const { return ghost_stretch_; }
  // What the length of honest misses in open view calls for, whatever the model says.
  float least_miss_limit_s() const { return least_miss_limit_s_; }
  const Rate& open_misses(fusion::Family family, std::uint8_t band) const {
    return misses_[cell(family, {.sight = fusion::Sight::kOpen, .band = band})];
  }
  const Rate& ghost_returns() const { return ghost_returns_; }

  void fields(auto& io) {
    io(misses_, blind_, connected_, unmeasured_, offsets_, sizes_, labels_, ghost_returns_, long_ghosts_);
  }

 private:
  template <class T>
  using ByFamily = std::array<T, fusion::kFamilyCount>;
  static constexpr std::size_t kCells = fusion::kFamilyCount * fusion::kBandCount * fusion::kSightCount;

  static std::size_t cell(fusion::Family family, const fusion::Glimpse& glimpse) {
    return (raw(family) * fusion::kBandCount + glimpse.band) * fusion::kSightCount + raw(glimpse.sight);
  }

  float pooled_miss_rate(fusion::Family family, fusion::Sight sight, float prior, float prior_samples) const;
  MissWorth worth_of(fusion::Family family, const fusion::Glimpse& glimpse) const;

  const SensorModel* model_;
  std::array<Rate, kCells> misses_{};
  // The share of looks that lie deep in a run of misses, at any range. It shows a kind of sight that is
  // sometimes no sight at all.
  ByFamily<std::array<Rate, fusion::kSightCount>> blind_{};
  Rate connected_;
  Rate unmeasured_;  // The share of objects whose box nobody gives.
  ByFamily<Rate> offsets_{};
  ByFamily<Rate> sizes_{};
  ByFamily<Rate> labels_{};
  Rate ghost_returns_;
  Rate long_ghosts_;  // For each second judged.

  std::array<MissWorth, kCells> worth_{};
  ByFamily<float> position_sigma_m_{};
  ByFamily<float> size_sigma_{};
  float ghost_stretch_ = 1;
  float least_miss_limit_s_ = 0;
};

}  // namespace harborline::trust
