#include "sim/street_plan.h"

#include <numeric>

#include "sim/random.h"

namespace harborline::sim {
namespace {

// The through phases are long enough to walk across eight lanes.
constexpr std::array<float, 4> kJunctionPhasesS{38, 14, 38, 14};
// Wider than any sensor's range, so that districts never see each other.
constexpr float kDistrictGapM = 400;

// Districts stand in a block that is about square, centred on the origin.
Vec2 centre_of_district(const GridSpec& grid, int district) {
  const int across = static_cast<int>(std::ceil(std::sqrt(grid.districts)));
  const int down = (grid.districts + across - 1) / across;
  const auto place = [&](int index, int count, int junctions) {
    const float pitch_m = grid.spacing_m * static_cast<float>(junctions) + kDistrictGapM;
    return pitch_m * static_cast<float>(2 * index - count + 1) / 2;
  };
  return {place(district % across, across, grid.columns), place(district / across, down, grid.rows)};
}

}  // namespace

SignalTiming::State SignalTiming::at(double time_s) const {
  const double cycle_s = std::accumulate(phases_s.begin(), phases_s.end(), 0.0);
  State state{.elapsed_s = static_cast<float>(std::fmod(time_s + offset_s, cycle_s))};
  while (state.phase + 1 < std::ssize(phases_s) && state.elapsed_s >= phases_s[state.phase]) {
    state.elapsed_s -= phases_s[state.phase++];
  }
  state.remaining_s = phases_s[state.phase] - state.elapsed_s;
  return state;
}

StreetPlan::StreetPlan(const GridSpec& spec, Vec2 origin, int district, std::uint64_t seed)
    : grid(spec),
      section{spec.lanes},
      centre(origin + centre_of_district(spec, district)),
      middle_junction(spec.rows / 2 * spec.columns + spec.columns / 2) {
  const Vec2 extent = Vec2{static_cast<float>(grid.columns), static_cast<float>(grid.rows)} * grid.spacing_m;
  const Vec2 corner = centre - extent * 0.5F;
  for (int row = 0; row < grid.rows; ++row) {
    streets.push_back({Axis::kEastWest, corner + Vec2{0, junction_along_m(row)}, {1, 0}, extent.x});
  }
  for (int column = 0; column < grid.columns; ++column) {
    streets.push_back({Axis::kNorthSouth, corner + Vec2{junction_along_m(column), 0}, {0, 1}, extent.y});
  }
  Random random(seed, Stream::kSignals, district);
  for (int row = 0; row < grid.rows; ++row) {
    for (int column = 0; column < grid.columns; ++column) {
      streets[row].junctions.push_back(static_cast<int>(junctions.size()));
      streets[grid.rows + column].junctions.push_back(static_cast<int>(junctions.size()));
      junctions.push_back({corner + Vec2{junction_along_m(column), junction_along_m(row)},
                           {kJunctionPhasesS, random.uniform(0, 1000)}});
    }
  }
}

std::vector<float> StreetPlan::cuts_m(const Street& street) const {
  const long pieces = std::max(1L, std::lround(street.length_m / grid.segment_m));
  std::vector<float> cuts;
  for (long piece = 0; piece <= pieces; ++piece) {
    cuts.push_back(street.length_m * static_cast<float>(piece) / static_cast<float>(pieces));
  }
  return cuts;
}

}  // namespace harborline::sim
