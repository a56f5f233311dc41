// Quarters the plane until each square is wholly in or out, or is one cell. Each square hands its quarters
// only the stretches that may still matter there, so the cost follows the length of the outline.
#include "city/territory.h"

#include <array>
#include <bit>

namespace harborline {
namespace {

// Finer cells overreach less, and take more memory. A power of two keeps every corner exact.
constexpr float kLeastCellM = 4;
// Cells grow for a very long line, which keeps an area under 512 KiB.
constexpr std::uint32_t kMostCellsASide = 2048;
// Covers the rounding of distances in single precision.
constexpr float kRoundingM = 0.05F;
// How far from its lines a territory is sought, in turn. Among dense streets the first is enough, and spares
// comparing with the thousands of stretches that the last would.
constexpr std::array kReachesM{125.0F, 350.0F, kOffMapM};

struct Square {
  Vec2 centre;
  float half_m = 0;

  float radius_m() const { return half_m * std::numbers::sqrt2_v<float> + kRoundingM; }
  std::array<Vec2, 4> corners(float scale = 1) const {
    const float d = half_m * scale;
    return {centre + Vec2{-d, -d}, centre + Vec2{d, -d}, centre + Vec2{-d, d}, centre + Vec2{d, d}};
  }
};

struct Candidate {
  const Stretch* stretch = nullptr;
  bool own = false;
  bool contends = true;  // It may be the nearest somewhere in the square.
  Vec2 offset;           // From its nearest point to the square's centre.
  float distance_m = 0;
};
using Candidates = std::vector<Candidate>;

// The distance to a stretch is convex, so its tangent plane at the centre is a lower bound. That plane less
// the distance to one point of `best` is concave, so it is least at a corner.
bool is_beaten_everywhere(const Candidate& candidate, const Candidate& best, const Square& square,
                          float by_m) {
  if (candidate.distance_m <= best.distance_m + by_m) return false;
  const Vec2 gradient = candidate.offset * (1 / candidate.distance_m);
  return std::ranges::all_of(square.corners(), [&](Vec2 corner) {
    const Vec2 step = corner - square.centre;
    return candidate.distance_m + dot(gradient, step) > norm(best.offset + step) + by_m + kRoundingM;
  });
}

class Survey {
 public:
  Survey(const Fringe& fringe, float reach_m, float cell_m)
      : fringe_(fringe), reach_m_(reach_m), cell_m_(cell_m) {}

  void visit(const Square& square, Candidates candidates) {
    if (fell_short_) return;
    narrow(square, candidates);
    if (std::ranges::none_of(candidates, &Candidate::own)) return;
    if (square.half_m * 2 <= cell_m_ || is_inside(square, candidates)) {
      inside_.push_back(Bounds::around(square.centre, square.half_m));
      fell_short_ = reach_m_ < kOffMapM && !is_within(reach_m_, square, candidates);
      return;
    }
    for (const Vec2 centre : square.corners(0.5F)) visit({centre, square.half_m / 2}, candidates);
  }

  // What belongs to a line is star-shaped about it, so it can't pass the reach without touching it.
  std::optional<Area> area() const {
    return fell_short_ ? std::nullopt : std::optional(Area(inside_, cell_m_));
  }

 private:
  void narrow(const Square& square, Candidates& candidates) const {
    for (Candidate& candidate : candidates) {
      candidate.offset = square.centre - candidate.stretch->nearest_to(square.centre);
      candidate.distance_m = norm(candidate.offset);
    }
    const Candidate best = std::ranges::min(candidates, {}, &Candidate::distance_m);
    const Square overlapping{square.centre, square.half_m + fringe_.overlap_m};
    for (Candidate& candidate : candidates) {
      const bool kept = candidate.own && candidate.distance_m - square.radius_m() <= fringe_.kept_within_m;
      candidate.contends = candidate.contends && candidate.distance_m - square.radius_m() <= reach_m_ &&
                           !is_beaten_everywhere(candidate, best, candidate.own ? overlapping : square,
                                                 kept ? fringe_.hysteresis_m : 0);
    }
    std::erase_if(candidates, [&](const Candidate& candidate) {
      return !candidate.contends &&
             !(candidate.own && candidate.distance_m - square.radius_m() <= fringe_.margin_m);
    });
  }

  bool is_inside(const Square& square, const Candidates& candidates) const {
    return is_within(std::ranges::all_of(candidates, &Candidate::own) ? reach_m_ : fringe_.margin_m, square,
                     candidates);
  }

  static bool is_within(float reach_m, const Square& square, const Candidates& candidates) {
    return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
      return candidate.own && candidate.distance_m + square.radius_m() <= reach_m;
    });
  }

  Fringe fringe_;
  float reach_m_;
  float cell_m_;
  bool fell_short_ = false;
  std::vector<Bounds> inside_;
};

// Nothing if the territory may reach farther than `reach_m` from its lines.
std::optional<Area> territory_within(float reach_m, std::span<const SegmentId> own, const Bounds& lines,
                                     const Fringe& fringe, const RoadIndex& roads) {
  Candidates candidates;
  roads.stretches().each_in(lines.widened(2 * reach_m), [&](const Stretch& stretch) {
    candidates.push_back({.stretch = &stretch, .own = std::ranges::binary_search(own, stretch.segment)});
  });
  const Vec2 extent = lines.widened(reach_m + kLeastCellM).extent();
  const auto side_m =
      static_cast<float>(std::bit_ceil(static_cast<std::uint32_t>(std::max(extent.x, extent.y))));
  // Every usual area shares one lattice, so a region's holds all of its segments'.
  const Vec2 cell = lines.centre() * (1 / kLeastCellM);
  Survey survey(fringe, reach_m, std::max(kLeastCellM, side_m / kMostCellsASide));
  survey.visit({Vec2{std::round(cell.x), std::round(cell.y)} * kLeastCellM, side_m / 2},
               std::move(candidates));
  return survey.area();
}

}  // namespace

Area territory_of(std::span<const SegmentId> own, const Fringe& fringe, std::span<const Segment> segments,
                  const RoadIndex& roads) {
  Bounds lines;
  for (const SegmentId id : own) {
    for (const Vec2 point : segments[raw(id)].line) lines.add(point);
  }
  if (lines.empty()) return {};
  for (const float reach_m : kReachesM) {
    if (auto area = territory_within(reach_m, own, lines, fringe, roads)) return std::move(*area);
  }
  return {};
}

}  // namespace harborline
