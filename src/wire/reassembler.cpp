#include "wire/reassembler.h"

namespace harborline::wire {

std::optional<ByteView> Reassembler::add(std::uint64_t source, const Piece& piece, Bytes& joined) {
  if (piece.count == 1) return piece.bytes;
  const std::uint32_t first_counter = piece.counter - piece.index;
  auto partial = std::ranges::find_if(partials_, [&](const Partial& held) {
    return held.source == source && held.first_counter == first_counter &&
           held.pieces.size() == piece.count + 1U;
  });
  if (partial == partials_.end()) {
    if (partials_.size() == kMaxPartialMessages) partials_.erase(partials_.begin());
    partial = partials_.insert(partials_.end(), {source, first_counter, std::vector<Bytes>(piece.count + 1)});
  }
  partial->pieces[piece.index].assign(piece.bytes.begin(), piece.bytes.end());
  auto& pieces = partial->pieces;
  if (std::ranges::count_if(pieces, &Bytes::empty) > 1) return std::nullopt;
  if (const auto lost = std::ranges::find_if(pieces, &Bytes::empty); lost != pieces.end() - 1) {
    Bytes sum(kMaxDatagramBytes);
    for (const Bytes& held : pieces)
      std::transform(held.begin(), held.end(), sum.begin(), sum.begin(), std::bit_xor{});
    sum.resize(std::min<std::size_t>(sum.size(), 2 + sum[0] + 256 * sum[1]));
    *lost = sum;
  }
  pieces.pop_back();
  joined.clear();
  for (const Bytes& bytes : pieces)
    joined.insert(joined.end(), bytes.begin() + std::min<int>(piece.parity ? 2 : 0, bytes.size()),
                  bytes.end());
  partials_.erase(partial);
  return joined;
}

}  // namespace harborline::wire
