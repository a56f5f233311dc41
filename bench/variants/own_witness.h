// No leave-one-out: the two tiers, with the vehicle's own vote in the reference that it is judged by.
#pragma once

#include "trust/two_tier.h"

namespace harborline::variants {

class OwnWitness final : public trust::Examiner {
 public:
  void examine(const trust::Examination& examination, trust::Dossier& dossier,
               std::vector<trust::Conviction>& convictions) override;

 private:
  trust::TwoTier two_tier_;
  std::vector<trust::Look> looks_;
};

}  // namespace harborline::variants
