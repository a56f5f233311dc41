#include "check/check_files.h"

#include "base/cores.h"
#include "base/error.h"
#include "base/progress.h"
#include "base/read_ahead.h"
#include "check/checker.h"
#include "check/sorted_log.h"
#include "records/log_reader.h"
#include "records/report_reader.h"
#include "records/truth_file.h"

namespace harborline::check {
namespace {

// Each batch takes some milliseconds to read, which pays for its thread.
constexpr std::size_t kFramesInBatch = 16;
constexpr std::size_t kRecordsInBatch = 1024;
constexpr std::size_t kReportsInBatch = 8192;
constexpr std::size_t kMostBlocksParsing = 8;

// Reads the truth and the recording, not much farther than the log has got.
class Companions {
 public:
  Companions(const City& city, const Files& files)
      : truth_(opened<records::TruthReader>(files.truth, city.plane())),
        recording_(opened<records::ReportReader>(files.reports, files.arrivals)) {}

  // Each step gives the earlier of the two. False once both are past `time`.
  bool feed_one(WallTime time, Checker& checker) {
    const TruthFrame* frame = frames_.front();
    const RecordedReport* report = reports_.front();
    const bool frame_due = frame != nullptr && frame->time <= time;
    const bool report_due = report != nullptr && report->arrives <= time;
    if (frame_due && (!report_due || frame->time <= report->arrives)) {
      checker.add(frames_.pop());
    } else if (report_due) {
      checker.add(reports_.pop());
      ++reports_fed_;
    }
    return frame_due || report_due;
  }

  // Call it once all is fed.
  void require_mostly_reports(const std::string& file) const {
    const std::uint64_t broken = broken_lines_.count();
    if (recording_ && reports_fed_ <= broken)
      throw Error("{}: {} of its {} lines are reports", file, reports_fed_, reports_fed_ + broken);
  }

 private:
  template <class Reader>
  static std::unique_ptr<Reader> opened(const std::string& file, const auto&... arguments) {
    return file.empty() ? nullptr : std::make_unique<Reader>(file, arguments...);
  }
  std::optional<TruthFrame> read_frame() {
    TruthFrame frame;
    return truth_ && truth_->next(frame) ? std::optional(std::move(frame)) : std::nullopt;
  }
  std::optional<RecordedReport> read_report() {
    RecordedReport report;
    return recording_ && recording_->next(report, broken_lines_) ? std::optional(std::move(report))
                                                                 : std::nullopt;
  }

  std::unique_ptr<records::TruthReader> truth_;
  std::unique_ptr<records::ReportReader> recording_;
  records::BrokenLines broken_lines_;
  ReadAhead<TruthFrame> frames_{[this] { return read_frame(); }, kFramesInBatch};
  ReadAhead<RecordedReport> reports_{[this] { return read_report(); }, kReportsInBatch};
  std::uint64_t reports_fed_ = 0;
};

// Parses blocks of the log side by side, and hands over their records in the file's order.
void read_log(const std::string& file, const City& city, records::VehicleNames& names, Progress& progress,
              const auto& take) {
  records::LineReader lines(file);
  const std::uint64_t size = std::filesystem::is_regular_file(file) ? std::filesystem::file_size(file) : 0;
  const auto parse = [&](const records::LineBlock& block) {
    std::vector<Record> parsed;
    for (const records::Line& line : block.lines) {
      if (std::optional<Record> record = records::parse_record(line, city, names))
        parsed.push_back(std::move(*record));
    }
    return parsed;
  };
  const std::size_t most_parsing = std::min<std::size_t>(available_cores(), kMostBlocksParsing);
  std::deque<std::future<std::vector<Record>>> parsing;
  const auto take_first = [&] {
    for (const Record& record : parsing.front().get()) take(record);
    parsing.pop_front();
  };
  for (records::LineBlock block; lines.next_block(block); block = {}) {
    parsing.push_back(std::async(std::launch::async, parse, std::move(block)));
    if (parsing.size() > most_parsing) take_first();
    if (size > 0) {
      progress.show_share("reading the log", lines.bytes_read(), size);
    } else {
      progress.show("read {} MiB", lines.bytes_read() >> 20);
    }
  }
  while (!parsing.empty()) take_first();
}

}  // namespace

Summary check_files(const City& city, const Files& files, Options options) {
  // Opening a recording reads it through.
  auto opening = std::async(std::launch::async, [&] { return std::make_unique<Companions>(city, files); });
  records::VehicleNames names;
  SortedLog sorted;
  Progress progress;
  std::uint64_t count = 0;
  read_log(files.log, city, names, progress, [&](const Record& record) {
    options.live |= std::holds_alternative<DeliveryRecord>(record);
    sorted.add(record);
    ++count;
  });
  if (count == 0) throw Error("{}: the log has no records", files.log);

  const std::unique_ptr<Companions> companions = opening.get();
  Checker checker(city, std::move(options), available_cores());
  ReadAhead<Record> log([&] { return sorted.next(); }, kRecordsInBatch);
  std::uint64_t checked = 0;
  while (const Record* record = log.front()) {
    while (companions->feed_one(time_of(*record), checker)) {
    }
    checker.add(log.pop());
    progress.show_share("checking", ++checked, count);
  }
  while (companions->feed_one(WallTime::max(), checker)) {
  }
  companions->require_mostly_reports(files.reports);
  Summary summary = checker.finish();
  summary.names.clear();
  for (const auto& [vehicle, unused] : summary.vehicles)
    summary.names.emplace_back(vehicle, names.name_of(vehicle));
  return summary;
}

}  // namespace harborline::check
