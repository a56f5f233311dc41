#pragma once

#include <array>
#include <cstdint>

namespace harborline::cluster {

// What an operator may do. Each may do less than the one before. These numbers are stored.
enum class Role : std::uint8_t { kAdministrator, kReviewer, kViewer, kLast = kViewer };
inline constexpr std::array kRoleNames{"administrator", "reviewer", "viewer"};

}  // namespace harborline::cluster
