#include "diagnosis/freezing.h"

#include <algorithm>

#include "city/plane.h"
#include "diagnosis/surroundings.h"

namespace harborline::diagnosis {
namespace {

// Places are sent in centimetres, and a working sensor's scatter by more.
constexpr float kUnmovedM = 0.03F;
// A walker gets this far between the lists that are compared.
constexpr float kLeastMoveM = 0.4F;
// Of looks, at two a second. Fewer name a sensor that only stalls.
constexpr float kLeastRepeats = 6;

// Whether the list is the earlier one, as seen by an observer who has moved by `moved`, while its own
// velocities say that it must have changed.
bool repeats(const Report& earlier, const Report& later, Vec2 moved, Vec2 observers_velocity) {
  const auto span_s = static_cast<float>(seconds(later.measured - earlier.measured));
  const auto is_same = [&](const Detection& before, const Detection& after) {
    return is_within(kUnmovedM, before.offset, after.offset + moved);
  };
  const auto should_move = [&](const Detection& object) {
    // With no velocity, a vehicle may be keeping pace.
    return (object.velocity || object.kind == ObjectClass::kPedestrian) &&
           norm(object.velocity.value_or(Vec2{}) - observers_velocity) * span_s > kLeastMoveM;
  };
  return std::ranges::equal(earlier.objects, later.objects, is_same) &&
         std::ranges::any_of(later.objects, should_move);
}

}  // namespace

bool FreezeCheck::add(const Sender& sender) {
  const Fix& earlier = sender.recent.front();
  const Fix& now = sender.latest();
  const Vec2 driven = turned_clockwise(now.position - earlier.position, -now.north_deg);
  // The list may be stuck to the vehicle, or to the ground.
  const bool is_repeat = repeats(earlier.report, now.report, {}, sender.velocity) ||
                         repeats(earlier.report, now.report, driven, {});
  looks_ += now.report.objects.empty() ? 0 : 1;
  repeats_ = is_repeat ? repeats_ + 1 : 0;
  most_repeats_ = std::max(most_repeats_, repeats_);
  return is_repeat;
}

Verdict FreezeCheck::verdict() const {
  if (most_repeats_ >= kLeastRepeats)
    return Verdict::faulty("it repeats one list, whose objects should have moved", Fault::kFrozen);
  return looks_ < kLeastRepeats ? Verdict::unknown() : Verdict::sound();
}

}  // namespace harborline::diagnosis
