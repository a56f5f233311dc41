// A vehicle's view of a truck or bus, for a make that has trees of its own for those.
#pragma once

#include <absl/functional/function_ref.h>

#include "sight/examination.h"
#include "sight/skyline.h"

namespace harborline::sight {

// A closer look makes a miss at most this much more surprising, since its trees know nothing of today's
// weather.
inline constexpr float kMostCloserNats = 3;

// The roof's height is by the vehicle's own word, if it gives one. `matter_of` says what shadow each look, by
// its index, was allowed to cast in `view`.
CloseView close_view_of(const Examination& examination, const Look& truck, const View& view, float roof_m,
                        absl::FunctionRef<Matter(std::size_t)> matter_of);

}  // namespace harborline::sight
