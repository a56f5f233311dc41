#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/report.h"

namespace harborline::records {

// Tells a recording that is sorted by vehicle or newest first, or is several joined end to end, from one in
// which a few vehicles have wrong clocks. Played as it is, most of the former would be refused as late.
class ArrivalOrder {
 public:
  // Several writers of one file may disorder it by this much.
  static constexpr Duration kSlack = 500ms;

  explicit ArrivalOrder(std::string file) : file_(std::move(file)) {}

  // Takes each report in turn. True once the recording has gone back in time and stayed there.
  bool goes_back(const RecordedReport& recorded, std::uint64_t line);
  // The same, but it throws Error.
  void check(const RecordedReport& recorded, std::uint64_t line);

 private:
  // An unbroken run of reports that are all behind the front.
  struct Setback {
    std::uint64_t line = 0;
    WallTime arrives;
    int reports = 0;
  };

  struct Sender {
    WallTime latest;
    int falls = 0;  // Reports in a row that were earlier than its last.
  };

  std::string file_;
  absl::flat_hash_map<std::string, Sender> senders_;
  WallTime previous_;
  WallTime front_;  // The latest time that two reports in a row have reached.
  std::optional<Setback> setback_;
};

}  // namespace harborline::records
