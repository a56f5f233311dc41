#include "replay/log_pipeline.h"

namespace harborline::replay {
namespace {

// Objects, vehicles and records, of about 200 bytes each. More cost fewer writes, and keep a thread from the
// next step for longer.
constexpr std::size_t kItemsInAPiece = 300;
// Most segments publish in the same step. This many hold all of the pilot's.
constexpr std::size_t kPiecesBehind = 256;

std::size_t items_in(const Record& record) {
  const auto* frame = std::get_if<SceneRecord>(&record);
  return 1 + (frame != nullptr ? frame->scene.objects.size() + frame->vehicles.size() : 0);
}

}  // namespace

LogPipeline::LogPipeline(records::LogWriter& writer) : writer_(writer), pieces_(kPiecesBehind) {}

bool LogPipeline::add(Record record) {
  gathered_items_ += items_in(record);
  gathered_.push_back(std::move(record));
  if (gathered_items_ < kItemsInAPiece) return false;
  end_piece();
  return true;
}

void LogPipeline::end_piece() {
  // Reserving offers the piece, so it is in its place first.
  std::swap(pieces_[pieces_.reserved()].records, gathered_);
  pieces_.reserve();
  gathered_items_ = 0;
}

bool LogPipeline::format_some() {
  std::size_t place = next_to_format_;
  do {
    if (place == pieces_.reserved()) return false;
  } while (!next_to_format_.compare_exchange_weak(place, place + 1));
  Piece& piece = pieces_[place];
  for (const Record& record : piece.records) writer_.format().append(record, piece.lines);
  piece.records.clear();
  pieces_.mark_filled(place);
  return true;
}

bool LogPipeline::write_some() {
  if (pieces_.front() == nullptr) return false;
  const std::unique_lock lock(writing_, std::try_to_lock);
  Piece* piece = lock ? pieces_.front() : nullptr;
  if (piece == nullptr) return false;
  // Freed, so that the next piece reuses memory that is still cached.
  writer_.write_lines(std::exchange(piece->lines, {}));
  pieces_.pop();
  return true;
}

}  // namespace harborline::replay
