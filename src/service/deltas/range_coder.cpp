#include "deltas/range_coder.h"

#include <utility>

#include "base/codec.h"
#include "deltas/corruption.h"

namespace harborline::deltas {

void Encoder::put_word() {
  for (auto word = words_.rbegin(); word != words_.rend(); ++word) {
    carry_ = __builtin_add_overflow(*word, carry_, &*word) ? 1 : 0;
    if (carry_ == 0) break;
  }
  words_.push_back(low_ >> 32);
  low_ <<= 32;
  range_ <<= 32;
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

Decoder::Decoder(Codebook& book, ByteView bytes) : book_(book) {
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

}  // namespace harborline::deltas
