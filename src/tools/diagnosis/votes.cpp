#include "diagnosis/votes.h"

#include <algorithm>
#include <array>

namespace harborline::diagnosis {
namespace {

constexpr int kBins = 360;

std::size_t bin_of(int step) { return static_cast<std::size_t>((step % kBins + kBins) % kBins); }
int rounded(float steps) { return static_cast<int>(std::lround(std::remainder(steps, kBins))); }

}  // namespace

void Votes::add(float value) {
  const auto step = static_cast<std::int16_t>(rounded(value / step_));
  auto bin = std::ranges::lower_bound(bins_, step, {}, &Bin::step);
  if (bin == bins_.end() || bin->step != step) bin = bins_.insert(bin, {step});
  ++total_;
  if (++bin->votes < UINT16_MAX) return;
  for (Bin& each : bins_) each.votes /= 2;
  total_ /= 2;
}

void Votes::add_if_in_range(float value) {
  if (2 * std::abs(value / step_) < kBins) add(value);
}

float Votes::near(float value, int reach) const {
  const int middle = rounded(value / step_);
  int votes = 0;
  for (const Bin bin : bins_) votes += bin_of(bin.step - middle + reach) <= bin_of(2 * reach) ? bin.votes : 0;
  return static_cast<float>(votes);
}

Votes::Peak Votes::peak(int reach) const {
  if (bins_.empty()) return {};
  std::array<float, kBins> all{};
  for (const Bin bin : bins_) all[bin_of(bin.step)] += static_cast<float>(bin.votes);
  int best = 0;
  float most = near(0, reach);
  float votes = most;
  for (int step = 1; step < kBins; ++step) {
    votes += all[bin_of(step + reach)] - all[bin_of(step - reach - 1)];
    if (votes > most) {
      best = step;
      most = votes;
    }
  }
  float moment = 0;
  for (int step = best - reach; step <= best + reach; ++step)
    moment += static_cast<float>(step) * all[bin_of(step)];
  return {std::remainder(moment / most, static_cast<float>(kBins)) * step_, most};
}

std::optional<float> Votes::agreed(int reach, float least) const {
  const Peak found = peak(reach);
  return found.votes >= std::max(least, total_ / 2) ? std::optional(found.value) : std::nullopt;
}

}  // namespace harborline::diagnosis
