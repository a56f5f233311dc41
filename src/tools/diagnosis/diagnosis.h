// Names the usual integration faults in a recording, before they get a vehicle flagged.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "city/plane.h"
#include "diagnosis/examination.h"

namespace harborline::diagnosis {

// A report costs the same however many vehicles the recording has, since it meets only those near it now.
// Reports of different senders that arrive together are examined side by side, with the same results on any
// number of cores.
class Diagnosis {
 public:
  // In the recording's order. An arrival that is not given is one that the order of the lines implies.
  void add(RecordedReport recorded, bool is_arrival_given = true);

  // By vehicle. Each has the same checks, in the same order.
  std::map<std::string, std::vector<Check>> results();

 private:
  using Cell = std::tuple<std::size_t, int, int>;  // Its plane, column and row.

  struct Known {
    Examination* examination = nullptr;
    std::uint64_t batch = 0;  // The last that had a report of it.
  };
  struct Waiting {
    Examination* examination = nullptr;
    Fix fix;
    WallTime arrives;
    bool is_arrival_given = false;
    std::optional<Cell> before;
    bool is_due = false;
  };

  Fix placed(Report report);
  void examine_batch();
  std::vector<const Sender*> neighbours_of(const Sender& sender) const;
  void forget_the_silent(WallTime now);

  std::vector<Plane> planes_;  // One about each report that no earlier one reached.
  std::deque<Examination> examinations_;
  absl::flat_hash_map<std::string, Known> by_name_;
  std::vector<Waiting> batch_;
  std::uint64_t batch_number_ = 1;
  absl::flat_hash_map<Cell, std::vector<Examination*>> by_place_;  // Those with a recent report.
  std::size_t until_sweep_ = 0;
};

}  // namespace harborline::diagnosis
