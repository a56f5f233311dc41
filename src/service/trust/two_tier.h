// Selective two-tier trust: a broad Beta for the vehicle, a cumulative sum for each object that it disagrees
// about, and a Beta of its own for each pair whose sum grows large.
#pragma once

#include "trust/weighing.h"

namespace harborline::trust {

// A sum this large earns its pair a Beta. Less means more pairs in the second tier, and more of each lie
// weighed there.
inline constexpr float kPromotionNats = 4;

// A report stands for the time since the last, up to this.
inline constexpr float kLongestStepS = 0.3F;

// How one report agreed with the others, each disagreeing look counted by its clarity.
struct Agreement {
  float agreeing = 0;
  float disagreeing = 0;
};

Agreement agreement_of(std::span<const Look> looks);

// Tier 1. `step_s` is the time that the report stands for.
void update_broad(const Agreement& agreement, float step_s, BroadBeta& broad);

// The time that a report stands for. Sending faster adds no evidence, and silence fades none.
float step_of(const Examination& examination);

// Moves the stored trust to `target`: down at once, and up only as fast as witnessed agreement allows.
void move_trust(float target, const Agreement& agreement, float step_s, Dossier& dossier);

class TwoTier final : public Examiner {
 public:
  void examine(const Examination& examination, Dossier& dossier,
               std::vector<Conviction>& convictions) override;
};

}  // namespace harborline::trust
