// The product's evidence and broad Beta, with one stage for pairs in place of screening and a second tier.
#pragma once

#include "trust/two_tier.h"
#include "trust/weighing.h"

namespace harborline::variants {

enum class Stage : std::uint8_t {
  kNone,         // The broad Beta alone.
  kSums,         // No second tier: a pair's cumulative sum convicts by itself.
  kBetaForEach,  // No screening: every pair in view has a Beta from its first look.
};

class OneStage final : public trust::Examiner {
 public:
  explicit OneStage(Stage stage) : stage_(stage) {}

  void examine(const trust::Examination& examination, trust::Dossier& dossier,
               std::vector<trust::Conviction>& convictions) override;

 private:
  void charge(const trust::Examination& examination, const trust::Look& look, const trust::Weighed& weighed,
              trust::Pair& pair) const;
  void hear(const trust::Examination& examination, const trust::Look& look,
            std::vector<trust::Pair>& pairs) const;

  Stage stage_;
};

}  // namespace harborline::variants
