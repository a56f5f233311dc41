#include "diagnosis/axes.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace harborline::diagnosis {
namespace {

// Honest bearings scatter about this much. A smaller turn is not reported.
constexpr int kToleranceDeg = 4;
constexpr float kLeastVotes = 10;
// Of the things voted on. Chance gives a few percent, and more along a street or in a crowd.
constexpr float kLeastShare = 0.5F;

constexpr std::size_t kMirrored = 1;
constexpr std::size_t kTurnsWithVehicle = 2;

struct Mistake {
  const char* name;
  std::size_t family;
  int turn_deg;
};
constexpr std::array<Mistake, 7> kKnown{{
    {"east and north are swapped", kMirrored, 90},
    {"east has the wrong sign", kMirrored, 0},
    {"north has the wrong sign", kMirrored, 180},
    {"east and north both have the wrong sign", 0, 180},
    {"east and north are the vehicle's own forward and left", kTurnsWithVehicle, -90},
    {"east and north are the vehicle's own right and forward", kTurnsWithVehicle, 0},
    {"east and north are the vehicle's own forward and right", kTurnsWithVehicle | kMirrored, 90},
}};

}  // namespace

void AxesCheck::add(std::span<const float> stated_deg, float true_deg, float heading_deg) {
  things_ += stated_deg.empty() ? 0 : 1;
  for (const float stated : stated_deg) {
    for (std::size_t family = 0; family < turns_deg_.size(); ++family) {
      turns_deg_[family].add(true_deg - ((family & kMirrored) != 0 ? -stated : stated) -
                             ((family & kTurnsWithVehicle) != 0 ? heading_deg : 0));
    }
  }
}

Verdict AxesCheck::verdict() const {
  const auto votes_for = [&](const Mistake& mistake) {
    return turns_deg_[mistake.family].near(static_cast<float>(mistake.turn_deg), kToleranceDeg);
  };
  const Votes& plain = turns_deg_[0];
  const Votes::Peak turn = plain.peak(kToleranceDeg);
  const float best = std::max(turn.votes, votes_for(std::ranges::max(kKnown, {}, votes_for)));
  if (best < std::max(kLeastVotes, things_ * kLeastShare)) return Verdict::unknown();
  if (plain.near(0, kToleranceDeg) >= best * 0.6F) return Verdict::sound();

  // On one straight road, several mistakes fit alike.
  std::vector<std::string> names;
  bool is_turn_named = false;
  for (const Mistake& mistake : kKnown) {
    if (votes_for(mistake) < best * 0.9F) continue;
    names.emplace_back(mistake.name);
    is_turn_named |= mistake.family == 0;
  }
  if (turn.votes >= best * 0.9F && !is_turn_named) {
    names.push_back(fmt::format(
        "objects are turned {:.0f} degrees {} about the vehicle, as by a sensor mounted at an angle",
        std::abs(turn.value), turn.value < 0 ? "clockwise" : "counter-clockwise"));
  }
  return Verdict::faulty(fmt::to_string(fmt::join(names, ", or ")), Fault::kTurned);
}

}  // namespace harborline::diagnosis
