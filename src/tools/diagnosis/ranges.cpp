#include "diagnosis/ranges.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "diagnosis/surroundings.h"

namespace harborline::diagnosis {
namespace {

// Nearer, an error of position is a large share of the range.
constexpr float kNearestM = 20;
constexpr float kAsideM = 1.5F;
constexpr int kToleranceSteps = 4;
constexpr float kLeastVotes = 12;
// Of the looks. The vehicles before and behind a neighbour get votes too, which scatter.
constexpr float kLeastShare = 0.4F;
constexpr std::size_t kLeastVehicles = 4;
constexpr float kSameScale = 0.05F;

}  // namespace

std::string scale_fault(float scale) {
  const float ratio = std::exp(scale);
  if (std::abs(ratio / 3.28F - 1) < 0.05F) return "they are in feet. Send metres";
  return fmt::format("they are {:.0f}% too {}", std::abs(ratio - 1) * 100, ratio > 1 ? "long" : "short");
}

void RangeCheck::add(const Sender& sender, std::span<const Sender* const> neighbours) {
  for (const Sender* neighbour : neighbours) {
    const Vec2 place = place_of(*neighbour, sender.latest());
    const float range_m = norm(place);
    if (neighbour->station != Station::kVehicle || range_m < kNearestM) continue;
    bool is_in_line = false;
    for (const Detection& object : sender.latest().report.objects) {
      if (!is_road_vehicle(object) || dot(object.offset, place) <= 0 ||
          std::abs(cross(object.offset, place)) > kAsideM * norm(object.offset))
        continue;
      is_in_line = true;
      scales_.add_if_in_range(std::log(norm(object.offset) / range_m));
    }
    looks_ += is_in_line ? 1 : 0;
  }
}

std::optional<float> RangeCheck::scale() const {
  const Votes::Peak peak = scales_.peak(kToleranceSteps);
  return peak.votes >= std::max(kLeastVotes, kLeastShare * looks_) ? std::optional(peak.value) : std::nullopt;
}

std::optional<float> RangeCheck::shared_fault(std::vector<float> scales) {
  if (scales.size() < kLeastVehicles) return std::nullopt;
  std::ranges::sort(scales);
  const float median = scales[scales.size() / 2];
  const auto sharing = std::ranges::count_if(scales, [&](float scale) {
    return std::abs(scale - median) < std::min(kSameScale, std::abs(median) / 2);
  });
  const bool is_shared = 2 * sharing > std::ssize(scales) && std::cmp_greater_equal(sharing, kLeastVehicles);
  return is_shared && std::abs(median) >= kLeastScale ? std::optional(median) : std::nullopt;
}

Verdict RangeCheck::verdict(float shared_scale) const {
  const std::optional<float> own = scale();
  if (!own) return Verdict::unknown();
  if (std::abs(*own) < std::min(kLeastScale, std::abs(*own - shared_scale))) return Verdict::sound();
  return std::abs(*own - shared_scale) < kSameScale ? Verdict::faulty(scale_fault(shared_scale))
                                                    : Verdict::unknown();
}

}  // namespace harborline::diagnosis
