#pragma once

#include <mutex>
#include <variant>

#include "model/report.h"
#include "records/line_reader.h"
#include "records/vehicle_names.h"
#include "replay/ordered_queue.h"

namespace harborline::replay {

// Parses a recording ahead of its use, in short pieces, on whichever threads have time.
class Intake {
 public:
  // Each is a report, or why the line is none.
  using Piece = std::vector<std::variant<RecordedReport, std::string>>;

  Intake(const std::filesystem::path& path, records::VehicleNames& names);

  // A chore, for any thread. Throws Error if the file can't be read.
  bool parse_some();

  // The rest are for one thread. Null until the next piece is parsed.
  Piece* front() { return pieces_.front(); }
  void pop() { pieces_.pop(); }
  bool exhausted() const { return ended_ && pieces_.empty(); }

 private:
  std::mutex reading_;
  records::LineReader reader_;
  records::VehicleNames& names_;
  OrderedQueue<Piece> pieces_;
  std::atomic<bool> ended_ = false;
};

}  // namespace harborline::replay
