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
    fits_[index] +=
        std::abs(signed_deg(convention.scale * stated + convention.offset_deg - course_deg)) <= kToleranceDeg
            ? 1
            : 0;
  }
}

Verdict HeadingCheck::verdict() const {
  const float total = errors_deg_.total();
  if (total < kLeastSamples) return Verdict::unknown();
  const float best = std::ranges::max(fits_);
  // Where two conventions nearly agree, as mirrored ones do due south, noise can favour either.
  const float nearly_right = errors_deg_.near(0, 2 * kToleranceDeg);
  if (fits_[0] >= total / 2 && nearly_right >= best * 0.8F) return Verdict::sound();
  // On one straight road, several conventions fit alike.
  std::vector<const char*> names;
  for (std::size_t index = 1; index < kKnown.size(); ++index) {
    if (fits_[index] >= std::max(total / 2, best * 0.9F)) names.push_back(kKnown[index].name);
  }
  if (!names.empty()) {
    return Verdict::faulty(
        fmt::format("it is {}. Send degrees clockwise from true north", fmt::join(names, ", or ")));
  }
  const Votes::Peak error = errors_deg_.peak(kToleranceDeg);
  return Verdict::faulty(error.votes >= total / 2
                             ? fmt::format("it is {:+.0f} degrees off the direction of travel", error.value)
                             : "it does not follow the direction of travel");
}

}  // namespace harborline::diagnosis
