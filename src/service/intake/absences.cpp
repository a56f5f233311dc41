#include "intake/absences.h"

#include "intake/last_list.h"
#include "intake/thinning.h"
#include "sight/parameters.h"

namespace harborline::intake {
namespace {

using sight::Look;

// The nearest. More lengthens each round for a second after a takeover in a crowd.
constexpr std::ptrdiff_t kMostAbsences = 48;

bool follows_on(const Absences& last, const Arrival& arrival, float step_s) {
  if (arrival.report.follows_loss || last.places.size() != 2 * last.lasted_cs.size()) return false;
  return 2 * step_s < 3 * kReportS && (!arrival.sequence || last.sequence == *arrival.sequence - 1);
}

// Any that was near may be this object, so it has been absent only for as long as all of them.
std::uint8_t lasted_cs(const Look& look, const Absences& last, float step_s) {
  const sight::Figure& object = look.reference;
  const Places near = places_near(last.places, object.position - object.velocity * step_s, sight::kCrowdM);
  if (!look.may_stand || near.empty()) return 0;
  const auto of = [&](std::size_t index) { return last.lasted_cs[index]; };
  return tracker::quantise<std::uint8_t>(
      static_cast<float>(of(std::ranges::min(near, {}, of))) + 100 * step_s, 1);
}

}  // namespace

void carry_on(Absences& absences, const Arrival& arrival, sight::Examination& examination) {
  Absences last = std::exchange(absences, {});
  if (std::ranges::none_of(examination.looks, &Look::may_stand)) return;
  if (!follows_on(last, arrival, examination.moved_s)) last = {};
  absences.sequence = arrival.sequence;
  std::vector<Look*> nearest(examination.looks.size());
  std::ranges::transform(examination.looks, nearest.begin(), [](Look& look) { return &look; });
  const auto beyond = nearest.begin() + std::min(std::ssize(nearest), kMostAbsences);
  std::ranges::partial_sort(nearest, beyond, {}, [&](const Look* look) {
    return norm_squared(look->reference.position - examination.position);
  });
  for (Look* look : std::span(nearest.begin(), beyond)) {
    add_place(look->reference.position, absences.places);
    if (absences.lasted_cs.emplace_back(lasted_cs(*look, last, examination.moved_s)) * 10ms > kSightingStands)
      std::tie(look->listing, look->may_stand) = std::pair(sight::Listing::kNone, false);
  }
}

}  // namespace harborline::intake
