#include "node/log_chain.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "node/database.h"

namespace harborline::node {
namespace {

// Release 0.6.0 may have gone on with a sealed log, and it seals nothing.
bool follows(const PlacedEntry& last, const PlacedEntry& next) {
  const bool is_left_over = last.seal != 0 && next.seal != last.seal && next.first_word == last.word_beyond;
  return next.file == last.file && next.begin == last.end && next.serial == last.serial + 1 && !is_left_over;
}

// The entries that follow each other from the start of each file, the older file first.
std::vector<std::span<const PlacedEntry>> chains_in(std::span<const PlacedEntry> found) {
  std::vector<std::span<const PlacedEntry>> chains;
  for (auto first = found.begin(); first != found.end(); ++first) {
    if (first->begin != 0) continue;
    auto end = first + 1;
    while (end != found.end() && follows(*(end - 1), *end)) ++end;
    chains.emplace_back(first, end);
  }
  std::ranges::sort(chains, {}, [](const auto& chain) { return chain.front().serial; });
  return chains;
}

// Whether some entries are missing between the two, and would fit the pages between them.
bool is_within_reach(const PlacedEntry& last, const PlacedEntry& later) {
  const std::size_t between = later.begin + (later.file == last.file ? 0 : last.file_bytes) - last.end;
  return later.serial > last.serial + 1 && later.serial - last.serial - 1 <= between / kPageBytes;
}

}  // namespace

std::uint64_t first_word_of(ByteView page) {
  std::uint64_t word = 0;
  Reader reader(page);
  reader(word);
  return word;
}

std::map<std::uint64_t, std::size_t> believed_among(std::span<const PlacedEntry> found, LastUser last_user) {
  const auto chains = chains_in(found);
  if (chains.empty()) return {};
  const PlacedEntry& newest = chains.back().back();
  std::map<std::uint64_t, std::size_t> believed;
  std::set<std::uint64_t> seals;
  for (const auto& chain : chains) {
    for (const PlacedEntry& entry : chain) {
      if (entry.serial <= newest.serial) believed[entry.serial] = &entry - found.data();
      if (entry.seal != 0) seals.insert(entry.seal);
    }
  }
  const bool may_end_unsealed = newest.seal == 0 || last_user == LastUser::kEarlierRelease;
  for (const PlacedEntry& entry : found) {
    if (entry.serial > newest.serial &&
        (seals.contains(entry.seal) || (may_end_unsealed && is_within_reach(newest, entry))))
      throw Corruption("entry {} of its log is damaged", newest.serial + 1);
  }
  return believed;
}

}  // namespace harborline::node
