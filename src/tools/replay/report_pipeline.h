#pragma once

#include <mutex>
#include <variant>

#include "model/report.h"
#include "records/broken_lines.h"
#include "records/recording_lines.h"
#include "records/senders.h"
#include "records/vehicle_names.h"
#include "replay/ordered_queue.h"
#include "replay/worker_pool.h"

namespace harborline::replay {

// Parses a recording ahead of its use, in short pieces, on whichever threads have time.
class ReportPipeline {
 public:
  enum Voice : std::uint8_t { kAloud, kQuiet };  // A second reading has nothing new to say of the file.

  ReportPipeline(records::RecordingLines lines, records::VehicleNames& names, Voice voice = kAloud);

  void spell_make(const std::string& make) { senders_.spell_make(make); }

  // One of the pool's tasks. Throws Error if the file can't be read.
  bool parse_some();
  // For the pool's leader. Passes on each report in order, and names each broken line on standard error.
  void drain(WorkerPool& pool, absl::FunctionRef<void(RecordedReport&)> on_report,
             absl::FunctionRef<void()> on_broken_line);

  const std::string& name() const { return reader_.name(); }
  std::uint64_t reports() const { return reports_; }
  std::uint64_t broken_lines() const { return broken_lines_.count(); }

 private:
  // Each is a report, or why the line is none.
  using Piece = std::vector<std::variant<RecordedReport, std::string>>;

  std::mutex reading_;
  records::RecordingLines reader_;
  records::Senders senders_;
  records::VehicleNames& names_;
  OrderedQueue<Piece> pieces_;
  std::atomic<bool> ended_ = false;
  Voice voice_;
  std::uint64_t reports_ = 0;
  records::BrokenLines broken_lines_;
};

}  // namespace harborline::replay
