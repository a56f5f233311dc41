#pragma once

#include "diagnosis/diagnosis.h"

namespace harborline::diagnosis {

// A diagnosis of traffic that never ends. It begins afresh now and then, since a long sound past would
// outvote a new fault, and a mended one must leave the list.
class LiveDiagnosis {
 public:
  // Longer finds fainter faults, and keeps a mended one listed for longer.
  static constexpr Duration kPeriod = 30s;

  // In any order, since they come from many nodes.
  void add(std::vector<RecordedReport> reports);
  // The likeliest of each vehicle that has one, in this period or else in the one before.
  std::map<std::string, Verdict> faults();

 private:
  std::map<std::string, Verdict> faults_of_this_period();

  std::unique_ptr<Diagnosis> diagnosis_ = std::make_unique<Diagnosis>();
  WallTime began_;
  std::map<std::string, Verdict> earlier_;
};

}  // namespace harborline::diagnosis
