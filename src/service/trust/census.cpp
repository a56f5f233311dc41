#include "trust/census.h"

namespace harborline::trust {
namespace {

constexpr std::uint64_t kCountEveryRounds = 5;
constexpr std::uint64_t kVoiceRounds = 100;  // A group that has left still counts for this long.

}  // namespace

void Census::note(const Identity& sender, const Tallies& tallies) {
  makes_[sender.make].groups[sender.group] = {tallies, round_};
}

void Census::end_round() {
  if (++round_ % kCountEveryRounds != 0) return;
  for (auto& [id, make] : makes_) {
    absl::erase_if(make.groups,
                   [&](const auto& entry) { return round_ - entry.second.round > kVoiceRounds; });
    make.count();
  }
  absl::erase_if(makes_, [](const auto& entry) { return entry.second.groups.empty(); });
}

// A trimmed mean of the groups' rates, each weighted by its samples up to a full say.
void Census::Make::count() {
  std::vector<std::pair<float, float>> voices;
  voices.reserve(groups.size());
  for (std::size_t rate = 0; rate < kRateCount; ++rate) {
    voices.clear();
    float total = 0;
    for (const auto& [group, voice] : groups) {
      const Tally& tally = voice.tallies[rate];
      if (tally.samples <= 0) continue;
      voices.emplace_back(tally.sum / tally.samples,
                          std::min(tally.samples / kRateTraits[rate].enough, 1.0F));
      total += voices.back().second;
    }
    std::ranges::sort(voices);
    const float trimmed = std::max(kTrimmedShare * total, kTrimmedGroups);
    const float kept = total - 2 * trimmed;
    says[rate] = std::max(kept, 0.0F);
    if (kept <= 0) continue;
    float below = 0;
    float sum = 0;
    for (const auto& [value, weight] : voices) {
      sum += value * (std::clamp(below + weight, trimmed, total - trimmed) -
                      std::clamp(below, trimmed, total - trimmed));
      below += weight;
    }
    rates[rate] = sum / kept;
  }
}

Rates Census::rates_for(const Identity& sender, const MakeModel& model, Dossier& dossier) const {
  const auto make = makes_.find(sender.make);
  Rates rates;
  for (std::size_t rate = 0; rate < kRateCount; ++rate) {
    float& remembered = dossier.make_rates[rate];
    const float says = make == makes_.end() ? 0 : make->second.says[rate];
    const float usual = model.usual[rate];
    const float learnt =
        says > 0 ? std::lerp(usual, make->second.rates[rate], says / (says + kPriorGroups)) : usual;
    rates[rate] = std::max(says < 1 && remembered > 0 ? remembered : learnt, model.least[rate]);
    if (says >= 1) remembered = rates[rate];
  }
  return rates;
}

}  // namespace harborline::trust
