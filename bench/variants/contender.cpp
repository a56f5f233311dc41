#include "variants/contender.h"

namespace harborline::variants {

using judge::Method;

std::string_view Contender::name() const {
  constexpr std::array kNames{"two tiers", "screen alone", "broad Beta alone"};
  return kNames.at(raw(method));
}

judge::SensorModel Contender::adjust(judge::SensorModel model) const {
  model.put(model.of(kDefaultMake));
  model.method = method;
  for (auto& [id, make] : model.makes) {
    for (auto& limits_s : make.limits_s) {
      for (float& limit_s : limits_s) limit_s *= setting;
    }
  }
  return model;
}

std::vector<Contender> all_contenders() {
  std::vector<Contender> contenders;
  for (const Method method : {Method::kTwoTiers, Method::kScreenAlone})
    for (const float factor : {0.7F, 1.0F, 1.4F}) contenders.push_back({method, factor});
  contenders.push_back({Method::kBroadAlone});
  return contenders;
}

}  // namespace harborline::variants
