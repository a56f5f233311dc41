#include "variants/contender.h"

#include "variants/one_stage.h"
#include "variants/own_witness.h"
#include "variants/pooled.h"

namespace harborline::variants {

std::string_view Contender::name() const {
  constexpr std::array kNames{"two tiers",      "pooled (MATE)", "broad Beta alone",
                              "no second tier", "no screening",  "no leave-one-out"};
  return kNames.at(raw(method));
}

std::unique_ptr<trust::Examiner> Contender::examiner() const {
  switch (method) {
    case Method::kPooled:
      return std::make_unique<Pooled>(setting);
    case Method::kBroadOnly:
      return std::make_unique<OneStage>(Stage::kNone);
    case Method::kNoSecondTier:
      return std::make_unique<OneStage>(Stage::kSums);
    case Method::kNoScreening:
      return std::make_unique<OneStage>(Stage::kBetaForEach);
    case Method::kNoLeaveOneOut:
      return std::make_unique<OwnWitness>();
    case Method::kProduct:
      break;
  }
  return std::make_unique<trust::TwoTier>();
}

trust::SensorModel Contender::adjust(trust::SensorModel model) const {
  if (method == Method::kPooled) return model;
  for (trust::FamilyModel& family : model.families) {
    for (float& limit_s : family.miss_limit_s) limit_s *= setting;
    family.ghost_limit_s *= setting;
  }
  model.moved_limit_s *= setting;
  model.mislabel_limit_s *= setting;
  return model;
}

std::vector<Contender> all_contenders() {
  std::vector<Contender> contenders;
  for (const Method method :
       {Method::kProduct, Method::kNoSecondTier, Method::kNoScreening, Method::kNoLeaveOneOut})
    for (const float factor : {0.5F, 1.0F, 1.4F}) contenders.push_back({method, factor});
  for (const float threshold : {0.5F, 0.7F, 0.8F}) contenders.push_back({Method::kPooled, threshold});
  contenders.push_back({Method::kBroadOnly});
  return contenders;
}

}  // namespace harborline::variants
