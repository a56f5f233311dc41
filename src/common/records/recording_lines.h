#pragma once

#include <memory>

#include "base/time.h"
#include "records/arrivals.h"
#include "records/line_reader.h"

namespace harborline::records {

struct ArrivingLines : LineBlock {
  std::vector<WallTime> arrivals;  // One for each line. They never go back.
};

// The lines of a recording in order of arrival, as timeline.h has it. A file is read through once first, and
// then through an index. A pipe can't be read twice, so its lines wait in a window.
class RecordingLines {
 public:
  // With kLive, a pipe that has nothing ready doesn't hold its window's lines back for long.
  enum Pace : std::uint8_t { kAtOnce, kLive };
  class Source;

  // As LineReader's.
  explicit RecordingLines(const std::filesystem::path& path, Arrivals arrivals, const std::string& name = "",
                          Pace pace = kAtOnce);
  RecordingLines(RecordingLines&&) noexcept;
  ~RecordingLines();

  // As LineReader's. Each line keeps its number in the file. Throws Error if a pipe goes back further than
  // its window. Either this or the constructor throws Error if `arrives` are used, and were rounded.
  bool next_block(ArrivingLines& block, std::size_t bytes = std::size_t{1} << 20);

  const std::string& name() const;
  std::uint64_t bytes_read() const { return bytes_read_; }
  std::optional<std::uint64_t> total_bytes() const;  // Not known of a pipe.

 private:
  std::unique_ptr<Source> source_;
  std::uint64_t bytes_read_ = 0;
};

}  // namespace harborline::records
