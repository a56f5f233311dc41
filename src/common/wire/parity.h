// A Reed-Solomon code over a message's pieces, all of one size. The first `count` are the message itself.
#pragma once

#include <span>

#include "base/bytes.h"

namespace harborline::wire {

// They bound the work of mending, which grows as the cube of the pieces.
inline constexpr std::size_t kMostProtectedPieces = 32;
inline constexpr std::size_t kMostSpares = 12;

// `pieces` has room for them all, back to back, and holds the first `count`.
void add_spares(std::span<std::uint8_t> pieces, std::size_t count, std::size_t spares);

// `pieces` holds the pieces with these different indices, each of the message's own in its place. Replaces
// the spares among them by what is missing.
void mend(std::span<std::uint8_t> pieces, ByteView indices);

}  // namespace harborline::wire
