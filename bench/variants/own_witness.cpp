#include "variants/own_witness.h"

namespace harborline::variants {

void OwnWitness::examine(const trust::Examination& examination, trust::Dossier& dossier,
                         std::vector<trust::Conviction>& convictions) {
  looks_.assign(examination.looks.begin(), examination.looks.end());
  const auto weight = static_cast<int>(dossier.trust * fusion::kFullWeight);
  for (trust::Look& look : looks_) {
    const bool missed = look.finding == trust::Finding::kMissed;
    if (dossier.stamp().down_weighted() || (missed && look.clarity == 0)) continue;
    look.others.count(missed ? fusion::Stance::kMissed : fusion::Stance::kSaw, weight, 0, 1);
  }
  trust::Examination with_own = examination;
  with_own.looks = looks_;
  two_tier_.examine(with_own, dossier, convictions);
}

}  // namespace harborline::variants
