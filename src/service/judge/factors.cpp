#include "judge/factors.h"

#include "ratio/model.h"

namespace harborline::judge {

std::vector<Factor> factors_of(const Pair& pair, const Scales& scales) {
  constexpr std::size_t kMostFactors = 4;
  if (pair.run_guilt() < kConvicting || scales.learnt_strength(pair) < 1) {
    const Factor cause = pair.guilt() < kConvicting       ? Factor{"slow_sum", 1}
                         : pair.run_guilt() < kConvicting ? Factor{"kept", pair.kept}
                                                          : Factor{"plain_strength", pair.strength};
    return {cause, {"length_s", pair.length_s}, {"evidence", pair.cues[kEvidence]}};
  }
  const ratio::Features features = scales.features_of(pair);
  const auto traits = ratio::traits_of(pair.lie);
  const Shares shares =
      shares_of(ratio::built_in_model().trees_of(ratio::head_of(pair.lie, pair.family)), features);
  std::vector<Factor> factors(traits.size());
  for (std::size_t index = 0; index < traits.size(); ++index)
    factors[index] = {std::string(traits[index].name), features[index], shares[index]};
  std::ranges::stable_sort(factors, std::greater{}, &Factor::nats);
  factors.resize(kMostFactors);
  return factors;
}

}  // namespace harborline::judge
