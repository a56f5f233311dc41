// Names the usual integration faults in a recording, before they get a vehicle flagged.
#pragma once

#include <map>

#include "city/plane.h"
#include "diagnosis/examination.h"

namespace harborline::diagnosis {

class Diagnosis {
 public:
  // In the recording's order.
  void add(const RecordedReport& recorded);

  // By vehicle. Each has the same checks, in the same order.
  std::map<std::string, std::vector<Check>> results() const;

 private:
  std::optional<Plane> plane_;  // About the first report.
  std::map<std::string, std::size_t> indices_;
  std::vector<Vec2> positions_;  // Apart from the rest, so that the search for neighbours stays in the cache.
  std::vector<Examination> examinations_;
};

}  // namespace harborline::diagnosis
