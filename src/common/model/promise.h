// What it takes to keep promise 5, for every tool that says whether it is kept.
#pragma once

namespace harborline {

// Of hidden trucks and phantom pedestrians, the share that is caught in time.
inline constexpr double kLeastCaughtShare = 0.99;
// Of honest vehicles, fewer than this share are accused.
inline constexpr double kFalseFlagLimit = 0.02;

}  // namespace harborline
