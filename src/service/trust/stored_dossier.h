// What the store's log may know of a stored dossier, so as to write only its changes.
#pragma once

#include <cstdint>
#include <span>

namespace harborline::trust {

// Of the column of pairs, or what is left of it. Above zero unless that is empty, and never past its end.
std::size_t numbers_in_first_pair(std::span<const std::uint32_t> column);

}  // namespace harborline::trust
