// Codes a replica's write as its difference from the replica, field by field. Any bytes come back exactly,
// with whatever fields this program doesn't know.
#pragma once

#include "deltas/codebook.h"
#include "replica/disk.h"

namespace harborline::deltas {

// Every round changes the tables from the one to the other.
inline constexpr Table kFirstOfRound = Table::kWorking;
inline constexpr Table kLastOfRound = Table::kDossier;

constexpr bool is_of_round(const Key& key) { return key.table >= kFirstOfRound && key.table <= kLastOfRound; }

// The changes to those tables alone. What `old` has in others doesn't matter.
Bytes encode_round(Codebook& book, const State& old, const Changes& changes);
// Adds to `changes`. Throws Corruption.
void decode_round(Codebook& book, ByteView bytes, const State& old, Changes& changes);

// It learns as it goes, so writes must be decoded in the order in which they were encoded, from a new one on.
class Deltas {
 public:
  Bytes encode(const replica::StoredReplica& old, ByteView header, const Changes& changes,
               bool with_round = true);
  // Throws Corruption.
  void decode(ByteView bytes, const replica::StoredReplica& old, Bytes& header, Changes& changes);

 private:
  Codebook book_;
};

}  // namespace harborline::deltas
