#include "deltas/rounds.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.h"
#include "deltas/corruption.h"
#include "deltas/deltas.h"
#include "region/keys.h"

namespace harborline::deltas {
namespace {

// The codebook is renewed after 2, 4 and 8 rounds and so on, and at last after each so many. Fewer follow the
// traffic more closely, and each costs about as much as a round.
constexpr std::uint64_t kRoundsPerCodebook = 1024;
// A leader that inherits a codebook counts on from here.
constexpr std::uint64_t kRoundsInherited = 64;
// From then on it learns from one round in so many, since that slows a round by a fifth.
constexpr std::uint64_t kRoundsPerLesson = 4;

bool renews_codebook(std::uint64_t round) {
  return round % kRoundsPerCodebook == 0 || (round > 1 && std::has_single_bit(round));
}

std::size_t round_bytes_in(const Changes& changes) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : changes) bytes += value && is_of_round(key) ? value->size() : 0;
  return bytes;
}

std::uint64_t hash_of_base(const State& state) {
  std::uint64_t hash = 0;
  const TableEntries entries{entries_of(state, kFirstOfRound).first, entries_of(state, kLastOfRound).last};
  for (const auto& [key, value] : entries) hint_items(value);
  for (const auto& [key, value] : entries) {
    const std::array<std::uint64_t, 5> words{hash, raw(key.table), key.id, key.part,
                                             XXH3_64bits(value.data(), value.size())};
    hash = XXH3_64bits(words.data(), sizeof words);
  }
  return hash;
}

}  // namespace

// A round ends with the hash.
bool fits(ByteView round, const State& state) {
  return round.size() > sizeof(std::uint64_t) &&
         decode<std::uint64_t>(round.last(sizeof(std::uint64_t))) == hash_of_base(state);
}

Bytes Rounds::encode(const State& state, Changes& changes, std::size_t least_bytes) try {
  if (round_bytes_in(changes) < least_bytes) return {};
  follow_codebook(state);
  if (rounds_++ == 0 && !saved_.empty()) rounds_ += kRoundsInherited;
  const bool learns = rounds_ <= kRoundsInherited || rounds_ % kRoundsPerLesson == 0;
  book_->learning = learns ? Learning::kForLater : Learning::kNone;
  book_->expect();
  const std::uint64_t hash = hash_of_base(state);
  if (renews_codebook(rounds_)) changes.push_back({kCodebookKey, book_->save()});
  Bytes round = encode_round(*book_, state, changes);
  if (saved_.empty()) return {};
  Writer{round}(hash);
  return round;
} catch (const Corruption&) {
  changes.push_back({kCodebookKey, std::nullopt});
  return {};
}

void Rounds::decode(ByteView round, const State& state, Changes& changes) {
  if (!fits(round, state)) throw Corruption("an entry of its log does not follow from those before it");
  follow_codebook(state);
  book_->learning = Learning::kNone;
  decode_round(*book_, round.first(round.size() - sizeof(std::uint64_t)), state, changes);
}

void Rounds::follow_codebook(const State& state) {
  const ByteView saved = region::value_of(state, kCodebookKey);
  if (book_ && std::equal(saved.begin(), saved.end(), saved_.begin(), saved_.end())) return;
  book_.emplace(saved);
  saved_.assign(saved.begin(), saved.end());
}

}  // namespace harborline::deltas
