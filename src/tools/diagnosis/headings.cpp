#include "diagnosis/headings.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/geometry.h"

namespace harborline::diagnosis {
namespace {

// A lane change and a drifting position stay within this.
constexpr int kToleranceDeg = 12;
constexpr float kLeastSamples = 4;
// No noise takes a heading from one of two such readings to the other.
constexpr float kFarApartDeg = 4 * kToleranceDeg;
// In samples. A bend or a change of lane keeps a heading a little off the course for no longer.
constexpr float kLongestSwerve = 16;
// An honest detector gives a few boxes back to front.
constexpr float kOdds = 3;

// course = scale * stated + offset
struct Convention {
  const char* name;
  float scale;
  float offset_deg;
};
constexpr std::array<Convention, HeadingCheck::kConventions> kKnown{{
    {"", 1, 0},
    {"counter-clockwise from east", -1, 90},
    {"counter-clockwise from north", -1, 0},
    {"clockwise from east", 1, 90},
    {"pointing backwards", 1, 180},
    {"in radians", 1 / kRadiansPerDegree, 0},
    {"in radians counter-clockwise from east", -1 / kRadiansPerDegree, 90},
}};

}  // namespace

void HeadingCheck::add(float stated, float course_deg) {
  errors_deg_.add(stated - course_deg);
  for (std::size_t index = 0; index < kKnown.size(); ++index) {
    const Convention& convention = kKnown[index];
    if (std::abs(convention.scale * stated) > 720) continue;
    const float meant_deg = convention.scale * stated + convention.offset_deg;
    const float error_deg = std::abs(signed_deg(meant_deg - course_deg));
    fits_[index] += error_deg <= kToleranceDeg ? 1 : 0;
    if (std::abs(signed_deg(meant_deg - stated)) < kFarApartDeg) continue;
    contests_[index].won += error_deg <= kToleranceDeg ? 1 : 0;
    contests_[index].lost += std::abs(signed_deg(stated - course_deg)) <= 2 * kToleranceDeg ? 1 : 0;
  }
}

// Two conventions may agree on most traffic, as mirrored ones do due south, so only the rest can choose
// between them.
Verdict HeadingCheck::verdict() const {
  const float total = errors_deg_.total();
  if (total < kLeastSamples) return Verdict::unknown();
  const float best = std::ranges::max(fits_);
  const bool is_mostly_right = fits_[0] >= total / 2;
  bool is_undecided = false;
  // On one straight road, several conventions fit alike.
  std::vector<const char*> names;
  for (std::size_t index = 1; index < kKnown.size(); ++index) {
    if (fits_[index] < std::max(total / 2, best * 0.9F)) continue;
    const auto [won, lost] = contests_[index];
    if (!is_mostly_right || won >= std::max(kLeastSamples, kOdds * lost)) names.push_back(kKnown[index].name);
    is_undecided |= lost <= won;
  }
  if (is_mostly_right && names.empty()) return is_undecided ? Verdict::unknown() : Verdict::sound();
  if (!names.empty()) {
    return Verdict::faulty(
        fmt::format("it is {}. Send degrees clockwise from true north", fmt::join(names, ", or ")));
  }
  const Votes::Peak error = errors_deg_.peak(kToleranceDeg);
  if (total < kLongestSwerve && std::abs(error.value) <= 2 * kToleranceDeg && error.votes >= total / 2)
    return Verdict::doubtful();
  return Verdict::faulty(error.votes >= total / 2
                             ? fmt::format("it is {:+.0f} degrees off the direction of travel", error.value)
                             : "it does not follow the direction of travel");
}

}  // namespace harborline::diagnosis
