#include "node/range_coder.h"

#include <numeric>
#include <utility>

#include "base/codec.h"
#include "node/database.h"

namespace harborline::node {
namespace {

// Counts are halved past this total. More learns finer odds, and follows a change of traffic later.
constexpr std::uint32_t kMemory = 4096;
// A new context is recounted often, and an old one this seldom.
constexpr std::uint32_t kLongestBetweenRecounts = 512;
// A symbol that has come once is this many times as likely as one that never has.
constexpr std::uint32_t kWeight = 8;

}  // namespace

void Odds::recount() {
  const std::uint32_t total = std::accumulate(counts_.begin(), counts_.end(), 0U);
  const std::uint64_t scale = (((std::uint64_t{1} << kBits) - kSymbols) << 32) / (kWeight * total + kSymbols);
  std::uint32_t below = 0;
  for (std::uint32_t symbol = 0; symbol < kSymbols; ++symbol) {
    starts_[symbol] = symbol + (below * scale >> 32);
    below += kWeight * counts_[symbol] + 1;
    if (total > kMemory) counts_[symbol] /= 2;
  }
  starts_.back() = 1 << kBits;
  until_recount_ = std::min(1 + total / 4, kLongestBetweenRecounts);
}

// The range spans a whole word, so one more word names a point in it.
Bytes Encoder::finish() {
  range_ = 1;
  narrow(UINT32_MAX, 1, 0);
  Bytes bytes;
  Writer writer(bytes);
  writer(plain_);
  writer.append(words_.data(), sizeof(std::uint32_t) * words_.size());
  return bytes;
}

Decoder::Decoder(ByteView bytes) {
  Reader reader(bytes);
  plain_ = reader.take(reader.varint());
  words_ = reader.rest();
  require(reader.ok() && words_.size() % sizeof(std::uint32_t) == 0);
  take_word();
  take_word();
}

// It reads one word ahead.
void Decoder::take_word() {
  static constexpr std::array<std::uint8_t, sizeof(std::uint32_t)> kLast{};
  require(words_.data() != kLast.end());
  if (words_.empty()) words_ = kLast;
  std::uint32_t word = 0;
  std::memcpy(&word, words_.data(), sizeof word);
  words_ = words_.subspan(sizeof word);
  code_ = code_ << 32 | word;
}

ByteView Decoder::plain(std::size_t size) {
  require(size <= plain_.size());
  return std::exchange(plain_, plain_.subspan(size)).first(size);
}

void Decoder::fail() { throw Corruption("an entry of its log can't be decoded"); }

}  // namespace harborline::node
