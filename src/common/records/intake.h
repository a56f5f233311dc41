#pragma once

#include "records/arrival_order.h"
#include "records/recording_lines.h"
#include "records/senders.h"
#include "records/timeline.h"

namespace harborline::records {

// What every reader of a recording does to its parsed lines, so that all agree on senders, order and times.
class Intake : private Timeline {
 public:
  explicit Intake(const RecordingLines& lines) {
    if (!lines.is_known_in_order()) order_.emplace(lines.name());
  }

  // Throws Error if a pipe goes back in time.
  void add(RecordedReport recorded, std::uint64_t line) {
    senders_.identify(recorded);
    if (order_) order_->check(recorded, line);
    Timeline::add(std::move(recorded), line);
  }
  using Timeline::end;
  using Timeline::take;
  using Timeline::wants_more;

 private:
  Senders senders_;
  std::optional<ArrivalOrder> order_;
};

}  // namespace harborline::records
