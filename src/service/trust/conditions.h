// How the sensors in a region are doing now. It only ever makes judgement more cautious than the model.
#pragma once

#include "base/codec.h"
#include "trust/eyesight.h"

namespace harborline::trust {

// One report in this many teaches the region's conditions. Fewer learns faster, and costs a sight test for
// each object that was seen.
inline constexpr int kSampleEvery = 4;

class Conditions {
 public:
  explicit Conditions(const SensorModel& model);

  Eyesight& eyesight() { return eyesight_; }
  const Eyesight& eyesight() const { return eyesight_; }

  // Each of these records one look by a witness at an object that two others see.
  void note_open_look(fusion::Family family) { blind_[is_small(family)].add(0); }
  // Some of the looks in the open, in samples, turn out to have been deep in a run of misses.
  void note_blindness(fusion::Family family, float samples) { blind_[is_small(family)].total += samples; }
  void note_connected(bool missed);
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

  // Whether vehicles list the connected vehicles that they see.
  bool connected_are_listed() const;
  float position_sigma_m(fusion::Family family) const { return position_sigma_m_[raw(family)]; }
  float size_sigma(fusion::Family family) const { return size_sigma_[raw(family)]; }
  float reclassify_clarity(fusion::Family family) const;
  float ghost_return_nats() const;
  // At least 1: what to multiply the model's limits for ghosts by.
  float ghost_stretch() const { return ghost_stretch_; }
  // What the length of honest misses in open view calls for, whatever the model says.
  float least_miss_limit_s(fusion::Family family) const { return least_miss_limit_s_[is_small(family)]; }
  // At least 1: what to multiply every limit by. Sensors that miss often also err for long.
  float stretch() const { return stretch_; }
  // At least 1: how many times as long as a production tracker's the sensors' misses or ghosts may last.
  float coarseness() const;
  const Rate& ghost_returns() const { return ghost_returns_; }

  // All but the eyesight's ladders, in a layout that a node of 0.1.0 can take over in a rolling upgrade.
  void write(Writer& writer) const;
  void read(Reader& reader);

 private:
  template <class T>
  using ByFamily = std::array<T, fusion::kFamilyCount>;

  const SensorModel* model_;
  Eyesight eyesight_;
  std::array<Rate, 2> blind_{};  // For vehicles, and for smaller objects.
  Rate connected_;
  ByFamily<Rate> offsets_{};
  ByFamily<Rate> sizes_{};
  ByFamily<Rate> labels_{};
  Rate ghost_returns_;
  Rate long_ghosts_;  // For each second judged.

  ByFamily<float> position_sigma_m_{};
  ByFamily<float> size_sigma_{};
  float stretch_ = 1;
  float ghost_stretch_ = 1;
  std::array<float, 2> least_miss_limit_s_{};
};

}  // namespace harborline::trust
