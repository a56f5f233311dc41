#include "gateway/lacks.h"

#include "city/city.h"

namespace harborline::gateway {

Lacks::Lacks(std::span<const roster::Road> roads) : plane_(roads.empty() ? LatLon{} : roads.front().post) {
  for (const roster::Road& road : roads) {
    Line& line = lines_.emplace_back();
    line.centre = plane_.to_plane(road.post);
    for (const LatLon corner : road.line) {
      line.corners.push_back(plane_.to_plane(corner));
      line.radius_m = std::max(line.radius_m, norm(line.corners.back() - line.centre));
    }
  }
}

void Lacks::note(LatLon place, float within_m, Instant now) {
  const Vec2 centre = plane_.to_plane(place);
  std::vector<std::pair<float, std::size_t>> near;
  float nearest_m = kOffMapM;
  // An object is in the scenes of the roads beside it, and of the one that is nearest to it.
  const auto reach_m = [&] { return within_m + std::max(kSceneMarginM, nearest_m + within_m); };
  for (std::size_t road = 0; road < lines_.size(); ++road) {
    const Line& line = lines_[road];
    if (!(norm(line.centre - centre) - line.radius_m <= reach_m())) continue;
    float apart_m = INFINITY;
    for (std::size_t end = 1; end < line.corners.size(); ++end)
      apart_m =
          std::min(apart_m, norm(nearest_between(line.corners[end - 1], line.corners[end], centre) - centre));
    near.emplace_back(apart_m, road);
    nearest_m = std::min(nearest_m, apart_m);
  }
  if (nearest_m == kOffMapM) return;
  for (const auto& [apart_m, road] : near) {
    if (apart_m <= reach_m()) note_on(road, now);
  }
}

void Lacks::note_anywhere(Instant now) {
  for (std::size_t road = 0; road < lines_.size(); ++road) note_on(road, now);
}

void Lacks::note_on(std::size_t road, Instant now) {
  Lack& lack = lacks_.try_emplace(road, Lack{now}).first->second;
  lack.times = 2;
  next_due_ = std::min(next_due_, lack.tell_at);
}

std::vector<std::size_t> Lacks::take_due(Instant now) {
  std::vector<std::size_t> due;
  if (now < next_due_) return due;
  next_due_ = Instant::max();
  for (auto& [road, lack] : lacks_) {
    if (lack.tell_at <= now) {
      due.push_back(road);
      lack = {now + kTellEvery, lack.times - 1};
    }
    if (lack.times > 0) next_due_ = std::min(next_due_, lack.tell_at);
  }
  std::erase_if(lacks_, [](const auto& entry) { return entry.second.times == 0; });
  return due;
}

}  // namespace harborline::gateway
