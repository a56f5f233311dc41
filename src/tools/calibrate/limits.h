// Spends a make's budget of false flags.
#pragma once

#include "calibrate/record.h"
#include "calibrate/sweep.h"

namespace harborline::calibrate {

struct PromisedLie {
  judge::Lie lie;
  Family family;
  std::string_view name;
};

// These do most harm, so they have most of the budget.
inline constexpr PromisedLie kPromisedLies[]{
    {judge::Lie::kHidden, Family::kLarge, "a hidden truck"},
    {judge::Lie::kPhantom, Family::kPedestrian, "a phantom pedestrian"},
    {judge::Lie::kMoved, Family::kCar, "a moved car"}};

// A make's trees for trucks are surer of their own recording than of other streets, so their bar is no lower.
inline constexpr float kLeastBarNats = 3;

// The median odds of seeing in a make's open views.
sight::ByFamily<float> open_view_nats(std::span<const Sample> samples, const sight::Forest& forest);

// Takes the recording's rates as the make's own. Lies that aren't promised keep the limits that the built-in
// model would have given them at those rates.
// The dimmest makes get a floor under their promised limits. One that `spares_trucks` keeps the built-in
// limit for a hidden truck, here and below, and its fitted limit binds only the rule for plain view.
void suit_to_rates(const sight::Rates& rates, judge::MakeModel& model, bool spares_trucks = false);

// Sets each threshold so that honest vehicles pass it no more often than its share of the budget allows. The
// fleet was swept with `model`. No limit is shortened.
void fit_thresholds(std::span<const Reached> fleet, judge::MakeModel& model, bool spares_trucks = false);

// Whether its limit lets a truck be hidden for over the promised time.
bool is_slow_on_trucks(const judge::MakeModel& model);

}  // namespace harborline::calibrate
