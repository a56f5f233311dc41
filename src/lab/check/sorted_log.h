// Puts a log of any length into order of time, in bounded memory.
#pragma once

#include <map>

#include "base/bytes.h"
#include "base/file.h"
#include "model/records.h"

namespace harborline::check {

// An external merge sort, whose runs are unnamed temporary files.
class SortedLog {
 public:
  explicit SortedLog(std::size_t memory_bytes = std::size_t{128} << 20) : memory_bytes_(memory_bytes) {}

  void add(const Record& record);
  // The earliest record left. Records of one time keep their order. Add none after the first call.
  std::optional<Record> next();

 private:
  void spill();
  void read_head(std::size_t run);

  std::size_t memory_bytes_;
  std::size_t buffered_bytes_ = 0;
  std::vector<std::pair<WallTime, Bytes>> buffered_;
  std::vector<FileHandle> runs_;
  std::map<std::pair<WallTime, std::size_t>, Record> heads_;  // By time, and then by run.
};

}  // namespace harborline::check
