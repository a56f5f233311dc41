#include "wire/reassembler.h"

#include "base/contains.h"
#include "wire/parity.h"

namespace harborline::wire {

std::optional<ByteView> Reassembler::add(std::uint64_t source, const Piece& piece, Bytes& joined) {
  const Name name{source, piece.counter - piece.index, piece.count};
  if (!piece.is_sound() || contains(finished_, name)) return std::nullopt;
  if (piece.count == 1) {
    finished_.at(finished_count_++ % kFinishedKept) = name;
    return piece.bytes;
  }
  Partial& partial = partial_of(name);
  if (piece.bytes.empty() || contains(partial.indices, piece.index)) return std::nullopt;
  partial.indices.push_back(piece.index);
  partial.sizes.push_back(piece.bytes.size());
  partial.bytes.insert(partial.bytes.end(), piece.bytes.begin(), piece.bytes.end());
  if (partial.indices.size() < piece.count) return std::nullopt;

  const bool is_sound = partial.join(joined) && piece.padding < joined.size();
  std::erase_if(partials_, [&](const Partial& one) { return one.name == name; });
  finished_.at(finished_count_++ % kFinishedKept) = name;
  return is_sound ? std::optional(ByteView(joined).first(joined.size() - piece.padding)) : std::nullopt;
}

Reassembler::Partial& Reassembler::partial_of(const Name& name) {
  if (const auto held = std::ranges::find(partials_, name, &Partial::name); held != partials_.end())
    return *held;
  if (partials_.size() == kMaxPartialMessages) partials_.erase(partials_.begin());
  Partial& partial = partials_.emplace_back(Partial{name});
  partial.indices.reserve(name.count);
  partial.sizes.reserve(name.count);
  partial.bytes.reserve(name.count * kMaxDatagramBytes);
  return partial;
}

// Each spare takes the place of a piece that is missing.
bool Reassembler::Partial::join(Bytes& joined) const {
  std::array<ByteView, UINT8_MAX + 1> pieces;
  for (std::size_t each = 0, start = 0; each < indices.size(); start += sizes[each++])
    pieces[indices[each]] = ByteView(bytes).subspan(start, sizes[each]);
  std::array<std::uint8_t, UINT8_MAX> placed{};
  std::size_t spare = name.count;
  joined.clear();
  for (std::size_t place = 0; place < name.count; ++place) {
    std::size_t index = place;
    while (pieces.at(index).empty()) index = spare++;
    placed[place] = index;
    joined.insert(joined.end(), pieces[index].begin(), pieces[index].end());
  }
  if (spare == name.count) return true;
  if (std::ranges::count(sizes, sizes.front()) != name.count) return false;
  mend(joined, ByteView(placed).first(name.count));
  return true;
}

}  // namespace harborline::wire
