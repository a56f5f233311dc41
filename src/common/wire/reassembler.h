#pragma once

#include "wire/datagram.h"

namespace harborline::wire {

// Joins pieces into messages, in any order and with repeats.
class Reassembler {
 public:
  // A message, once this piece completes it, valid while the piece and `joined` are. Pieces from different
  // `source`s never mix.
  std::optional<ByteView> add(std::uint64_t source, const Piece& piece, Bytes& joined);

 private:
  // More survives deeper reordering, and lets a sender pin more memory. The oldest gives way.
  static constexpr std::size_t kMaxPartialMessages = 3;

  struct Partial {
    std::uint64_t source = 0;
    std::uint32_t first_counter = 0;
    std::vector<Bytes> pieces;
  };

  std::vector<Partial> partials_;
};

}  // namespace harborline::wire
