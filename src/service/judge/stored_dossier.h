// What the store's log may know of a stored dossier, so as to write only its changes.
#pragma once

#include <cstdint>
#include <span>

namespace harborline::judge {

// Floats that change in every round are stored with this many zeros at their end, so to one part in 2,000.
inline constexpr int kShortFloatZeros = 12;

// Of the column of pairs, or what is left of it. Above zero unless that is empty, and never past its end.
std::size_t numbers_in_first_pair(std::span<const std::uint32_t> column);

}  // namespace harborline::judge
