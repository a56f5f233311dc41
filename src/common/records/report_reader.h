// Reads a recording: JSON Lines, one report a line. docs/file-formats.md has the format.
#pragma once

#include "model/report.h"
#include "records/arrival_order.h"
#include "records/broken_lines.h"
#include "records/recording_lines.h"
#include "records/senders.h"

namespace harborline::records {

// Replaces `out`, reusing its storage. Safe across threads. Throws BrokenLine, also for what fault_in()
// finds, and then `out` means nothing.
void parse_report(const Line& line, RecordedReport& out);

class ReportReader {
 public:
  // "-" is standard input.
  explicit ReportReader(const std::filesystem::path& path) : lines_(path), order_(lines_.name()) {}

  // False at the end. Throws BrokenLine, after which the caller may count it and call again, or Error.
  bool next(RecordedReport& out);
  // The same, but it passes over broken lines, and adds them to `broken`.
  bool next(RecordedReport& out, BrokenLines& broken);

  // The line of the last report.
  const Line& line() const { return block_.lines.at(next_in_block_ - 1); }
  std::uint64_t bytes_read() const { return lines_.bytes_read(); }

 private:
  RecordingLines lines_;
  ArrivalOrder order_;
  Senders senders_;
  LineBlock block_;
  std::size_t next_in_block_ = 0;
};

}  // namespace harborline::records
