#include "check/check_files.h"

#include "base/error.h"
#include "base/progress.h"
#include "check/checker.h"
#include "check/sorted_log.h"
#include "records/log_reader.h"
#include "records/report_reader.h"
#include "records/truth_file.h"

namespace harborline::check {
namespace {

// Reads the truth and the recording, no farther than the log has got.
class Companions {
 public:
  Companions(const City& city, const Files& files) {
    if (!files.truth.empty()) truth_.emplace(files.truth, city.plane());
    if (!files.reports.empty()) reports_.emplace(files.reports);
    read_frame();
    read_reports();
  }

  // Each step gives the earlier of the two. False once both are past `time`.
  bool feed_one(WallTime time, Checker& checker) {
    const bool frame_due = truth_ && frame_.time <= time;
    // Going by the earlier of two, one report dated far ahead can't hold up those behind it.
    const WallTime arrives =
        waiting_.empty() ? time : std::min(waiting_.front().arrives, waiting_.back().arrives);
    const bool report_due = !waiting_.empty() && arrives <= time;
    if (frame_due && (!report_due || frame_.time <= arrives)) {
      checker.add(std::move(frame_));
      read_frame();
    } else if (report_due) {
      checker.add(waiting_.front());
      waiting_.pop_front();
      read_reports();
    }
    return frame_due || report_due;
  }

 private:
  void read_frame() {
    frame_ = {};
    if (truth_ && !truth_->next(frame_)) truth_.reset();
  }

  void read_reports() {
    while (reports_ && waiting_.size() < 2) {
      if (RecordedReport report; reports_->next(report, broken_lines_)) {
        waiting_.push_back(std::move(report));
      } else {
        reports_.reset();
      }
    }
  }

  std::optional<records::TruthReader> truth_;
  std::optional<records::ReportReader> reports_;
  records::BrokenLines broken_lines_;
  TruthFrame frame_;
  std::deque<RecordedReport> waiting_;
};

}  // namespace

Summary check_files(const City& city, const Files& files, Options options) {
  records::LogReader log(files.log, city);
  SortedLog sorted;
  Progress progress;
  std::uint64_t count = 0;
  while (const std::optional<Record> record = log.next()) {
    options.live |= std::holds_alternative<DeliveryRecord>(*record);
    sorted.add(*record);
    progress.show("read {} records", ++count);
  }
  if (count == 0) throw Error("{}: the log has no records", files.log);

  Companions companions(city, files);
  Checker checker(city, std::move(options));
  std::uint64_t checked = 0;
  while (std::optional<Record> record = sorted.next()) {
    while (companions.feed_one(time_of(*record), checker)) {
    }
    checker.add(std::move(*record));
    progress.show("checked {} of {} records", ++checked, count);
  }
  while (companions.feed_one(WallTime::max(), checker)) {
  }
  Summary summary = checker.finish();
  summary.names.clear();
  for (const auto& [vehicle, unused] : summary.vehicles)
    summary.names.emplace_back(vehicle, log.names().name_of(vehicle));
  return summary;
}

}  // namespace harborline::check
