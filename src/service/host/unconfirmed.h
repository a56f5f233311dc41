#pragma once

namespace harborline::host {

// The answer to an order that is carried out, but that a restart by a bare majority could miss.
inline constexpr const char* kUnconfirmed =
    "it is carried out, but so many nodes are away that a power cut could still undo it. Give it again once "
    "`harborline status` shows more of them";

}  // namespace harborline::host
