#include "wire/reassembler.h"

namespace harborline::wire {

std::optional<ByteView> Reassembler::add(std::uint64_t source, const Piece& piece, Bytes& joined) {
  if (piece.count == 1) return piece.bytes;
  const std::uint32_t first_counter = piece.counter - piece.index;
  auto partial = std::ranges::find_if(partials_, [&](const Partial& held) {
    return held.source == source && held.first_counter == first_counter && held.pieces.size() == piece.count;
  });
  if (partial == partials_.end()) {
    if (partials_.size() == kMaxPartialMessages) partials_.erase(partials_.begin());
    partial = partials_.insert(partials_.end(), {source, first_counter, std::vector<Bytes>(piece.count)});
  }
  partial->pieces[piece.index].assign(piece.bytes.begin(), piece.bytes.end());
  if (std::ranges::any_of(partial->pieces, &Bytes::empty)) return std::nullopt;

  joined.clear();
  for (const Bytes& bytes : partial->pieces) joined.insert(joined.end(), bytes.begin(), bytes.end());
  partials_.erase(partial);
  return joined;
}

}  // namespace harborline::wire
