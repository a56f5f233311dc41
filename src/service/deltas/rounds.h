// A leader codes each round once, and every member's store appends those bytes as they are. They depend on
// nothing but the state before the round, since the codebook is one of its values.
#pragma once

#include "base/state.h"
#include "deltas/codebook.h"

namespace harborline::deltas {

inline constexpr Key kCodebookKey{Table::kWorking, 0, 1};
// About four vehicles'. A smaller round is not worth a codebook, which every copy of the state must carry.
inline constexpr std::size_t kLeastRoundBytes = 3 << 10;

// Whether the round was coded against this very state.
bool fits(ByteView round, const State& state);

// For one region.
class Rounds {
 public:
  // Now and then it adds a new codebook to the changes. Empty if each store would do as well by itself.
  Bytes encode(const State& state, Changes& changes, std::size_t least_bytes = kLeastRoundBytes);
  // Adds to `changes`. Throws Corruption.
  void decode(ByteView round, const State& state, Changes& changes);

 private:
  void follow_codebook(const State& state);

  Bytes saved_;
  std::optional<Codebook> book_;
  std::uint64_t rounds_ = 0;
};

}  // namespace harborline::deltas
