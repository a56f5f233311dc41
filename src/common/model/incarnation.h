// Each restore of a cluster from a backup begins an incarnation. Nobody knows how far the last one had
// counted, and no clock is trusted to say. So each has a band of epochs, and of dossiers' versions, to
// itself.
#pragma once

#include "base/ids.h"

namespace harborline {

// More lets a region change its leader more often between a backup and its restore, and allows fewer
// restores.
inline constexpr int kEpochBitsOfIncarnation = 18;

constexpr Epoch first_epoch_of(std::uint32_t incarnation) {
  return Epoch{incarnation << kEpochBitsOfIncarnation};
}
constexpr std::uint32_t incarnation_of(Epoch epoch) { return raw(epoch) >> kEpochBitsOfIncarnation; }
constexpr std::uint64_t lowest_version_in(Epoch epoch) { return std::uint64_t{incarnation_of(epoch)} << 32; }

}  // namespace harborline
