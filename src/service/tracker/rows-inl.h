// What the tracker's rules share when they take a vector of claims at once.
#include "base/rows-inl.h"
#include "tracker/view.h"

HWY_BEFORE_NAMESPACE();
namespace harborline::tracker::HWY_NAMESPACE {

using namespace harborline::HWY_NAMESPACE;

inline Counts family_of(Counts kind) {
  int families = 0;
  for (std::size_t one = 0; one < kFamilies.size(); ++one) families |= raw(kFamilies[one]) << 4 * one;
  return families >> 4 * kind & 15;
}
inline Sizes size_or_typical(Sizes given, Counts kind) {
  const auto fill = [&](Reals side_m, auto side) {
    return side_m > 0 ? side_m : look_up(kTypicalSizes, kind, side);
  };
  return {fill(given.length, &Size::length), fill(given.width, &Size::width),
          fill(given.height, &Size::height)};
}

// What alignment has added at a place, up to kAnchorReachM.
inline Points bounded_correction(const View& view, Points place, Points velocity) {
  const Points lever = place - each(view.standpoint);
  const auto& [shift, turn_rad, lead_s] = view.alignment;
  const Points correction = each(shift) + Points{lever.y, -lever.x} * turn_rad + velocity * lead_s;
  return correction * (kAnchorReachM / sqrt(max(norm_squared(correction), square(kAnchorReachM))));
}

}  // namespace harborline::tracker::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
