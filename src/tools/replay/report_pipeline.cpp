#include "replay/report_pipeline.h"

#include "records/report_reader.h"

namespace harborline::replay {
namespace {

// Larger pieces cost fewer reads, and keep a thread from the next step for longer.
constexpr std::size_t kPieceBytes = 64 << 10;
// Three steps of the pilot. More ride out a slow disk, and leave the cache before they are used.
constexpr std::size_t kPiecesAhead = 128;

}  // namespace

ReportPipeline::ReportPipeline(records::RecordingLines lines, records::VehicleNames& names, Voice voice)
    : reader_(std::move(lines)), names_(names), pieces_(kPiecesAhead), voice_(voice) {}

bool ReportPipeline::parse_some() {
  if (ended_ || pieces_.full()) return false;
  std::unique_lock lock(reading_, std::try_to_lock);
  if (!lock || pieces_.full()) return false;
  thread_local records::ArrivingLines block;
  ended_ = !reader_.next_block(block, kPieceBytes);
  if (ended_) return true;
  const std::size_t place = pieces_.reserve();
  lock.unlock();

  Piece& piece = pieces_[place];
  piece.clear();
  for (std::size_t index = 0; index < block.lines.size(); ++index) {
    try {
      RecordedReport report;
      records::parse_report(block.lines[index], report);
      report.arrives = block.arrivals[index];
      names_.add(report.vehicle);
      piece.emplace_back(std::move(report));
    } catch (const records::BrokenLine& broken) {
      piece.emplace_back(broken.what());
    }
  }
  pieces_.mark_filled(place);
  return true;
}

void ReportPipeline::drain(WorkerPool& pool, absl::FunctionRef<void(RecordedReport&)> on_report,
                           absl::FunctionRef<void()> on_broken_line) {
  while (true) {
    pool.help_until([this] { return pieces_.front() != nullptr || (ended_ && pieces_.empty()); });
    Piece* piece = pieces_.front();
    if (piece == nullptr) break;
    for (auto& line : *piece) {
      if (auto* report = std::get_if<RecordedReport>(&line)) {
        senders_.identify(*report);
        ++reports_;
        on_report(*report);
      } else {
        if (voice_ == kAloud) broken_lines_.add(std::get<std::string>(line));
        on_broken_line();
      }
    }
    pieces_.pop();
    pool.nudge();
  }
}

}  // namespace harborline::replay
