#include "sight/poll.h"

#include <tuple>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "sight/poll.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harborline::sight::HWY_NAMESPACE {

int count_above(const std::uint8_t* values, const Poll::Asked& asked, int bar) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<std::uint8_t, Poll::kLanes> tag;
  std::size_t count = 0;
  for (std::size_t seat = 0; seat < asked.size(); seat += hn::Lanes(tag))
    count += hn::CountTrue(
        tag, (hn::LoadU(tag, values + seat) & hn::LoadU(tag, &asked[seat])) > hn::Set(tag, bar));
  return static_cast<int>(count);
}

}  // namespace harborline::sight::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harborline::sight {
namespace {

HWY_EXPORT(count_above);

// The test must hold for every later step too, and is taken to hold for the last.
int first_step(int last, auto holds) {
  for (int first = 0; first < last;) {
    const int middle = (first + last) / 2;
    std::tie(first, last) = holds(middle) ? std::pair(first, middle) : std::pair(middle + 1, last);
  }
  return last;
}

}  // namespace

void Poll::resize(std::size_t seats) {
  seen_.resize(seats);
  blind_.resize(seats);
}

float Poll::shown_m(const Asked& asked) const {
  const auto count = HWY_DYNAMIC_DISPATCH(count_above);
  return kStepM * static_cast<float>(
                      first_step(kSteps, [&](int step) { return count(seen_.data(), asked, step + 1) < 2; }));
}

float Poll::lost_m(const Asked& asked, int least_blind, int sighted_per_blind) const {
  const auto count = HWY_DYNAMIC_DISPATCH(count_above);
  const auto is_lost = [&](int step) {
    const int blind = count(blind_.data(), asked, kSteps - 1 - step);
    return blind >= least_blind && sighted_per_blind * blind >= count(seen_.data(), asked, step);
  };
  return is_lost(kSteps - 1) ? kStepM * static_cast<float>(first_step(kSteps - 1, is_lost)) : INFINITY;
}

}  // namespace harborline::sight
#endif
