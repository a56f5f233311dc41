#include "sight/close_view.h"

#include "sight/occluders.h"
#include "sight/pose.h"

namespace harborline::sight {
namespace {

// The error of a height: of a vehicle's own word, and of its witnesses' in place of that, in metres,
constexpr float kStatedRoofSigmaM = 0.03F;
constexpr float kWitnessedRoofSigmaM = 0.08F;
// and of one sighting's, and of a class's usual one, as shares.
constexpr float kMeasuredSigma = 0.05F;
constexpr float kGuessedSigma = 0.13F;
constexpr float kLongestHalfM = 10;  // What is longer still has its shadow in the view itself.

}  // namespace

CloseView close_view_of(const Examination& examination, const Look& truck, const View& view, float roof_m,
                        absl::FunctionRef<Matter(std::size_t)> matter_of) {
  Skyline skyline(likeliest_box(examination, truck).box, roof_m,
                  examination.report.size.height > 0 ? kStatedRoofSigmaM : kWitnessedRoofSigmaM);
  const auto add = [&](const Look& look, const Box& box) {
    if (box.matter == Matter::kNone || box.matter == Matter::kLonePerson ||
        !skyline.may_meet(box.centre, box.size.length / 2))
      return;
    const bool measured = look.reference.has_height && look.reference.size.height > 0;
    const float sigma =
        measured ? kMeasuredSigma / std::sqrt(std::max<float>(look.others.sized, 1)) : kGuessedSigma;
    skyline.add(box, look.sigma_m, sigma * box.size.height);
  };
  for (const Look& look : examination.looks) {
    if (!skyline.may_meet(look.reference.position - examination.position, kLongestHalfM) || &look == &truck)
      continue;
    Box box = likeliest_box(examination, look).box;
    box.matter = matter_of(&look - examination.looks.data());
    add(look, box);
  }
  const Vec2 road = road_of(examination);
  for (const auto& [position, prop] : examination.looks.scenery) {
    Box box = prop->likeliest;
    box.centre = position - examination.position;
    if (box.axis == Vec2{}) box.axis = road;
    add(prop->look, box);
  }
  return skyline.beside(view);
}

}  // namespace harborline::sight
