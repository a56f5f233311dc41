#include "diagnosis/diagnosis.h"

namespace harborline::diagnosis {
namespace {

// Beyond any neighbour that an Examination uses.
constexpr float kSearchM = 80;

}  // namespace

void Diagnosis::add(const RecordedReport& recorded) {
  const Plane& plane = plane_ ? *plane_ : plane_.emplace(recorded.report.position);
  const auto [entry, is_new] = indices_.try_emplace(recorded.vehicle, positions_.size());
  if (is_new) {
    positions_.emplace_back();
    examinations_.emplace_back();
  }
  const std::size_t index = entry->second;
  const Vec2 position = positions_[index] = plane.to_plane(recorded.report.position);
  Examination& examination = examinations_[index];
  if (norm(position) > kPlaneReachM ||
      !examination.add(recorded, position, plane.north_heading_deg(position)))
    return;
  for (std::size_t other = 0; other < positions_.size(); ++other) {
    if (other != index && norm_squared(positions_[other] - position) < kSearchM * kSearchM)
      examination.compare_with(examinations_[other]);
  }
}

std::map<std::string, std::vector<Check>> Diagnosis::results() const {
  std::map<std::string, std::vector<Check>> results;
  for (const auto& [vehicle, index] : indices_) results[vehicle] = examinations_[index].checks();
  return results;
}

}  // namespace harborline::diagnosis
