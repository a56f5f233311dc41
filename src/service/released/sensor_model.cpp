#include "released/sensor_model.h"

namespace harborline::released {

using namespace judge;
using namespace model_fields;

MakeModel read_model_of_format_1(Fields& fields, MakeModel model) {
  constexpr ByFamily<float> kMissLimitsS{2.75F, 6, 2.7F, 2};
  constexpr ByFamily<float> kGhostLimitsS{2.4F, 2.6F, 2.8F, 2.8F};
  const auto ratio = [](Fields& from, std::string_view key, Bounds bounds, float usual) {
    float value = usual;
    from.number(key, bounds, value);
    return value / usual;
  };
  const auto nearest_band = [](Fields& from, std::string_view key, Bounds bounds) -> std::optional<float> {
    const Json* list = from.find(key);
    if (list == nullptr || (list->is_array() && list->empty())) return std::nullopt;
    if (!list->is_array()) throw Error("{} must be a list", from.path(key));
    for (const Json& value : *list) Fields::number_of(value, from.path(key), bounds);
    return list->front().get<float>();
  };
  const auto scale = [&](Lie lie, std::size_t family, float by) {
    float& limit_s = model.limits_s[raw(lie)][family];
    limit_s = std::clamp(limit_s * by, kSeconds.low, kSeconds.high);
  };
  const float moved = ratio(fields, "moved_limit_s", kSeconds, 1.8F);
  const float mislabelled = ratio(fields, "mislabel_limit_s", kSeconds, 2.5F);
  for (const auto& [rate, key, usual] : {std::tuple(kPlaceVariance, "position_sigma_m", 0.33F),
                                         std::tuple(kSizeVariance, "size_sigma", 0.075F)}) {
    const float sigmas = ratio(fields, key, {0.01F, 10}, usual);
    for (Rates* rates : {&model.usual, &model.least})
      (*rates)[rate] = std::clamp((*rates)[rate] * sigmas * sigmas, kRate.low, kRate.high);
  }
  ratio(fields, "ghost_recurrence", kRate, 1);
  for (std::size_t family = 0; family < kFamilyCount; ++family) {
    scale(Lie::kMoved, family, moved);
    scale(Lie::kResized, family, mislabelled);
    scale(Lie::kReclassified, family, mislabelled);
    fields.object(kFamilyNames[family], [&](Fields& inner) {
      nearest_band(inner, "miss_rate", kRate);
      scale(Lie::kHidden, family,
            nearest_band(inner, "miss_limit_s", kSeconds).value_or(kMissLimitsS[family]) /
                kMissLimitsS[family]);
      scale(Lie::kPhantom, family, ratio(inner, "ghost_limit_s", kSeconds, kGhostLimitsS[family]));
    });
  }
  return model;
}

MakeModel earlier_built_in_model() {
  MakeModel model = built_in_model();
  model.limits_s = {{{2.7F, 4, 2.7F, 2.3F},
                     {2.55F, 2.8F, 2.8F, 3.5F},
                     {4, 4, 2.25F, 2.6F},
                     {6, 6, 2.9F, 2.9F},
                     {3.2F, 3.2F, 2.8F, 2.8F},
                     {2.8F, 2.8F, 2.6F, 2.6F},
                     {8, 8, 8, 8}}};
  model.usual[kLongGhosts] = model.least[kLongGhosts] = 0.007F;
  return model;
}

}  // namespace harborline::released
