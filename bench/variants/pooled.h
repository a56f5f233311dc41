// One pooled score for each vehicle, with the update of MATE (arXiv 2503.04954).
#pragma once

#include "trust/examiner.h"

namespace harborline::variants {

// What has been added to a prior of Beta(0.5, 0.5).
struct Beta {
  float gained_alpha = 0;
  float gained_beta = 0;

  float mean() const { return (0.5F + gained_alpha) / (1 + gained_alpha + gained_beta); }
  float deviation() const { return std::sqrt(mean() * (1 - mean()) / (2 + gained_alpha + gained_beta)); }
  void decay(float elapsed_s);
  void observe(float value, float confidence, float negativity_bias);
};

class Pooled final : public trust::Examiner {
 public:
  // A vehicle is down-weighted while the mean of its Beta is below `threshold`.
  explicit Pooled(float threshold) : threshold_(threshold) {}

  void examine(const trust::Examination& examination, trust::Dossier& dossier,
               std::vector<trust::Conviction>& convictions) override;

 private:
  const Beta& update_track(const trust::Look& look, float own_weight, float step_s);

  float threshold_;
  std::vector<std::pair<ObjectId, Beta>> tracks_;  // By slot.
};

}  // namespace harborline::variants
