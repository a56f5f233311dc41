#pragma once

#include <mutex>

#include "records/log_writer.h"
#include "replay/ordered_queue.h"

namespace harborline::replay {

// Formats and writes a log behind its making, in short pieces, on whichever threads have time.
class LogPipeline {
 public:
  explicit LogPipeline(records::LogWriter& writer);

  // Tasks, for any thread. The second throws Error if the file can't be written.
  bool format_some();
  bool write_some();

  // The rest are for one thread. Add only while there is room. True if it made a task.
  bool has_room() const { return !pieces_.full(); }
  bool add(Record record);
  // Makes a task of what has been added, however little.
  void end_piece();
  bool all_written() const { return pieces_.empty(); }

 private:
  struct Piece {
    std::vector<Record> records;
    std::string lines;
  };

  records::LogWriter& writer_;
  std::vector<Record> gathered_;
  std::size_t gathered_items_ = 0;
  OrderedQueue<Piece> pieces_;
  std::atomic<std::size_t> next_to_format_ = 0;
  std::mutex writing_;
};

}  // namespace harborline::replay
