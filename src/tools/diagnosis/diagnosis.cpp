#include "diagnosis/diagnosis.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>

namespace harborline::diagnosis {
namespace {

// A farther sender sees too little of the same. It is the side of a cell too.
constexpr float kNeighbourM = 70;
constexpr std::size_t kLeastReportsASweep = 1024;
// A report meets its neighbours' latest of the batch, which must be near it in time.
constexpr Duration kLongestBatch = 50ms;
constexpr std::size_t kReportsInATask = 8;

void side_by_side(auto& items, const auto& work) {
  tbb::parallel_for(tbb::blocked_range(items.begin(), items.end(), kReportsInATask),
                    [&](const auto& some) { std::for_each(some.begin(), some.end(), work); });
}

auto cell_of(const Fix& fix) {
  return std::tuple(fix.plane, static_cast<int>(std::floor(fix.position.x / kNeighbourM)),
                    static_cast<int>(std::floor(fix.position.y / kNeighbourM)));
}

}  // namespace

Fix Diagnosis::placed(Report report) {
  for (std::size_t index = 0; index < planes_.size(); ++index) {
    const Vec2 position = planes_[index].to_plane(report.position);
    if (norm(position) <= kPlaneReachM)
      return {std::move(report), position, planes_[index].north_heading_deg(position), index};
  }
  planes_.emplace_back(report.position);
  return {.report = std::move(report), .plane = planes_.size() - 1};
}

void Diagnosis::add(RecordedReport recorded, bool is_arrival_given) {
  Known& known = by_name_[recorded.vehicle];
  if (known.examination == nullptr)
    known.examination = &examinations_.emplace_back(recorded.station, recorded.thinned);
  if (known.batch == batch_number_ ||
      (!batch_.empty() && abs(recorded.arrives - batch_.front().arrives) >= kLongestBatch))
    examine_batch();
  known.batch = batch_number_;
  batch_.push_back(
      {known.examination, placed(std::move(recorded.report)), recorded.arrives, is_arrival_given});
}

void Diagnosis::examine_batch() {
  for (const Waiting& one : batch_) {
    if (until_sweep_-- == 0) forget_the_silent(one.arrives);
  }
  side_by_side(batch_, [](Waiting& one) {
    const Sender& sender = one.examination->sender();
    if (!sender.recent.empty()) one.before = cell_of(sender.latest());
    one.is_due = one.examination->add(std::move(one.fix), one.arrives, one.is_arrival_given);
  });
  for (const Waiting& one : batch_) {
    if (const Cell cell = cell_of(one.examination->sender().latest()); cell != one.before) {
      if (one.before) std::erase(by_place_[*one.before], one.examination);
      by_place_[cell].push_back(one.examination);
    }
  }
  side_by_side(batch_, [this](const Waiting& one) {
    if (one.is_due) one.examination->compare_with(neighbours_of(one.examination->sender()));
  });
  batch_.clear();
  ++batch_number_;
}

std::vector<const Sender*> Diagnosis::neighbours_of(const Sender& sender) const {
  const Fix& own = sender.latest();
  const auto distance = [&](const Sender* other) { return norm(other->latest().position - own.position); };
  std::vector<const Sender*> neighbours;
  const auto [plane, column, row] = cell_of(own);
  for (int around = 0; around < 9; ++around) {
    const auto cell = by_place_.find(Cell{plane, column + around % 3 - 1, row + around / 3 - 1});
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

std::map<std::string, std::vector<Check>> Diagnosis::results() {
  examine_batch();
  std::map<std::string, std::vector<Check>> results;
  std::vector<float> scales;
  for (const Examination& examination : examinations_) {
    if (const auto scale = examination.ranges().scale()) scales.push_back(*scale);
  }
  const std::optional<float> shared = RangeCheck::shared_fault(std::move(scales));
  for (const auto& [vehicle, known] : by_name_) results[vehicle] = known.examination->checks(shared);
  return results;
}

}  // namespace harborline::diagnosis
