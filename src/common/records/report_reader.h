// Reads a recording: JSON Lines, one report a line. docs/file-formats.md has the format.
#pragma once

#include <variant>

#include "model/report.h"
#include "records/broken_lines.h"
#include "records/recording_lines.h"
#include "records/senders.h"

namespace harborline::records {

// Replaces `out`, reusing its storage. Safe across threads. Throws BrokenLine, also for what fault_in()
// finds, and then `out` means nothing.
void parse_report(const Line& line, RecordedReport& out);

// It parses on all cores, unless its pace is live. It passes over the lines of unbound senders.
class ReportReader {
 public:
  // "-" is standard input.
  explicit ReportReader(const std::filesystem::path& path, Arrivals arrivals = Arrivals::kUsed,
                        RecordingLines::Pace pace = RecordingLines::kAtOnce)
      : lines_(path, arrivals, "", pace), arrivals_(arrivals), pace_(pace) {}

  // False at the end. Throws BrokenLine, after which the caller may count it and call again, or Error.
  bool next(RecordedReport& out);
  // The same, but it passes over broken lines, and adds them to `broken`.
  bool next(RecordedReport& out, BrokenLines& broken);

  // Of the last report: where it stood, without its text, and whether it had an `arrives` of its own.
  Line line() const { return {.file = lines_.name(), .number = line_}; }
  bool is_arrival_given() const { return is_arrival_given_; }
  std::uint64_t unbound_lines() const { return unbound_lines_; }
  std::uint64_t bytes_read() const { return lines_.bytes_read(); }
  std::optional<std::uint64_t> total_bytes() const { return lines_.total_bytes(); }

 private:
  bool parse_block();

  RecordingLines lines_;
  Arrivals arrivals_;
  RecordingLines::Pace pace_;
  Senders senders_;
  ArrivingLines block_;
  std::vector<std::variant<RecordedReport, BrokenLine>> parsed_;
  std::size_t next_in_block_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t unbound_lines_ = 0;
  bool is_arrival_given_ = false;
};

}  // namespace harborline::records
