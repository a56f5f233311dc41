// The keys of a region's own state. These numbers are stored, and 0.7.0 also used kRound 6 and kWorking 4.
#pragma once

#include "base/ids.h"
#include "base/state.h"

namespace harborline::region {

// Four bytes, which every version can read.
inline constexpr Key kFormatKey{Table::kRound, 3};
inline constexpr Key kRollbackKey{Table::kRound, 5};
// The kDoubtKey for which the dossiers that were held have been put on probation.
inline constexpr Key kProbationKey{Table::kRound, 8};
// Stands for the erased vehicles that the state is rid of. A store that is given it writes over its old data.
inline constexpr Key kErasedKey{Table::kRound, 7};
// The vehicles whose signed messages are stored in case they are flagged.
inline constexpr Key kSuspectsKey{Table::kRound, 12};
inline constexpr Key kStampsKey{Table::kWorking, 1};
inline constexpr Key kTracksKey{Table::kWorking, 2};
inline constexpr Key kTenuresKey{Table::kWorking, 5};

constexpr Key synced_dossier_key(VehicleId vehicle) { return {Table::kDossier, raw(vehicle)}; }

// The version of the values that a region stores. A new field of a schema leaves it as it is. It rises only
// with a change that an older node would misread, which then can't take the region over.
inline constexpr std::uint32_t kFormat = 3;

inline ByteView value_of(const State& state, const Key& key) {
  const auto found = state.find(key);
  return found == state.end() ? ByteView{} : found->second;
}

}  // namespace harborline::region
