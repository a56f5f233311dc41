#include "diagnosis/live_diagnosis.h"

#include <algorithm>

namespace harborline::diagnosis {

void LiveDiagnosis::add(std::vector<RecordedReport> reports) {
  if (reports.empty()) return;
  std::ranges::stable_sort(reports, {}, &RecordedReport::arrives);
  // The middle one, so that a node with a wrong clock does not end every period.
  const WallTime now = reports[reports.size() / 2].arrives;
  if (abs(now - began_) >= kPeriod) {
    earlier_ = faults_of_this_period();
    diagnosis_ = std::make_unique<Diagnosis>();
    began_ = now;
  }
  for (RecordedReport& recorded : reports) diagnosis_->add(std::move(recorded));
}

std::map<std::string, Verdict> LiveDiagnosis::faults_of_this_period() {
  std::map<std::string, Verdict> faults;
  for (const auto& [vehicle, checks] : diagnosis_->results()) {
    if (auto fault = likeliest_fault(checks)) faults.emplace(vehicle, std::move(*fault));
  }
  return faults;
}

std::map<std::string, Verdict> LiveDiagnosis::faults() {
  std::map<std::string, Verdict> faults = faults_of_this_period();
  faults.insert(earlier_.begin(), earlier_.end());
  return faults;
}

}  // namespace harborline::diagnosis
