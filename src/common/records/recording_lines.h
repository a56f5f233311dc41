#pragma once

#include <fstream>

#include "base/time.h"
#include "records/line_reader.h"

namespace harborline::records {

// The lines of a recording, in order of arrival. A file that is sorted by vehicle, or is several joined end
// to end, is read through an index, at 32 bytes a line. Anything else, and any pipe, is streamed as it is.
class RecordingLines {
 public:
  // As LineReader's.
  explicit RecordingLines(const std::filesystem::path& path, const std::string& name = "");

  // As LineReader's. Each line keeps its number in the file.
  bool next_block(LineBlock& block, std::size_t bytes = std::size_t{1} << 20);

  // False for a pipe, which can't be read twice.
  bool is_known_in_order() const { return file_.is_open(); }
  const std::string& name() const { return stream_.name(); }
  std::uint64_t bytes_read() const { return stream_.bytes_read() + indexed_bytes_read_; }

 private:
  struct Entry {
    WallTime arrives;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint64_t number = 0;
  };

  bool goes_back(const std::filesystem::path& path) const;
  std::vector<Entry> index_of(const std::filesystem::path& path) const;

  LineReader stream_;
  std::ifstream file_;
  std::vector<Entry> index_;  // Empty if the file is in order.
  std::size_t next_ = 0;
  std::uint64_t indexed_bytes_read_ = 0;
};

}  // namespace harborline::records
