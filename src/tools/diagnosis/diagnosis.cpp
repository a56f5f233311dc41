#include "diagnosis/diagnosis.h"

#include <algorithm>

namespace harborline::diagnosis {
namespace {

// A farther sender sees too little of the same. It is the side of a cell too.
constexpr float kNeighbourM = 70;
constexpr std::size_t kLeastReportsASweep = 1024;

std::pair<int, int> cell_of(Vec2 place) {
  return {static_cast<int>(std::floor(place.x / kNeighbourM)),
          static_cast<int>(std::floor(place.y / kNeighbourM))};
}

}  // namespace

void Diagnosis::add(const RecordedReport& recorded) {
  const Plane& plane = plane_ ? *plane_ : plane_.emplace(recorded.report.position);
  Examination*& known = by_name_[recorded.vehicle];
  if (known == nullptr) known = &examinations_.emplace_back(recorded.station, recorded.thinned);
  Examination& examination = *known;
  const Vec2 position = plane.to_plane(recorded.report.position);
  if (!(norm(position) <= kPlaneReachM)) return;
  if (until_sweep_-- == 0) forget_the_silent(recorded.arrives);

  const Sender& sender = examination.sender();
  const auto before = sender.recent.empty() ? std::nullopt : std::optional(cell_of(sender.latest().position));
  const bool is_due = examination.add(recorded, position, plane.north_heading_deg(position));
  if (const Cell cell = cell_of(sender.latest().position); cell != before) {
    if (before) std::erase(by_place_[*before], &examination);
    by_place_[cell].push_back(&examination);
  }
  if (is_due) examination.compare_with(neighbours_of(sender));
}

std::vector<const Sender*> Diagnosis::neighbours_of(const Sender& sender) const {
  const Fix& own = sender.latest();
  const auto distance = [&](const Sender* other) { return norm(other->latest().position - own.position); };
  std::vector<const Sender*> neighbours;
  const auto [column, row] = cell_of(own.position);
  for (int around = 0; around < 9; ++around) {
    const auto cell = by_place_.find(Cell{column + around % 3 - 1, row + around / 3 - 1});
    if (cell == by_place_.end()) continue;
    for (const Examination* examination : cell->second) {
      const Sender* other = &examination->sender();
      if (other != &sender && abs(other->latest().report.measured - own.report.measured) <= kMemory &&
          distance(other) < kNeighbourM)
        neighbours.push_back(other);
    }
  }
  const auto kept = static_cast<std::ptrdiff_t>(std::min(neighbours.size(), kMostNeighbours));
  std::ranges::partial_sort(neighbours, neighbours.begin() + kept, {}, distance);
  neighbours.erase(neighbours.begin() + kept, neighbours.end());
  return neighbours;
}

void Diagnosis::forget_the_silent(WallTime now) {
  until_sweep_ = kLeastReportsASweep;
  for (auto& [cell, examinations] : by_place_) {
    std::erase_if(examinations, [&](Examination* examination) { return examination->forget_if_silent(now); });
    until_sweep_ += examinations.size();
  }
  absl::erase_if(by_place_, [](const auto& cell) { return cell.second.empty(); });
}

std::map<std::string, std::vector<Check>> Diagnosis::results() const {
  std::map<std::string, std::vector<Check>> results;
  for (const auto& [vehicle, examination] : by_name_) results[vehicle] = examination->checks();
  return results;
}

}  // namespace harborline::diagnosis
