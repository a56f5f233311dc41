// Bit fields and octet strings, laid out as the unaligned packed encoding rules (UPER, ITU-T X.691) say.
#pragma once

#include <endian.h>

#include <cstring>

#include "base/bytes.h"

namespace harborline::v2x {

// Throws Error, with only its cause.
[[noreturn]] void refuse(const char* cause);

// Every read throws Error if it would pass the end.
class BitReader {
 public:
  explicit BitReader(ByteView bytes);

  // Up to 56 bits.
  [[gnu::always_inline]] std::uint64_t take(int count) {
    if (place_ + count > end_) [[unlikely]]
      refuse("it ends too soon");
    std::uint64_t word = 0;
    std::memcpy(&word, padded_.data() + place_ / 8, sizeof word);
    word = be64toh(word) << place_ % 8;
    place_ += count;
    return word >> 1 >> (63 - count);
  }
  void skip(std::size_t count);
  // A count that has no bounds, and is under 16,384.
  std::size_t take_count();
  // What the standard calls a normally small number.
  std::size_t take_small();
  Bytes take_octets();
  // Only the zeros that fill the last byte may be left. A wrong layout seldom ends just there.
  void finish();

 private:
  Bytes padded_;  // So that a read is one load.
  std::size_t place_ = 0;
  std::size_t end_;
};

class BitWriter {
 public:
  // Up to 56 bits. The value has no higher ones.
  void put(std::uint64_t value, int count) {
    pending_ = pending_ << count | value;
    for (pending_count_ += count; pending_count_ >= 8; pending_count_ -= 8)
      bytes_.push_back(static_cast<std::uint8_t>(pending_ >> (pending_count_ - 8)));
  }
  void put_count(std::size_t count);
  void put_small(std::size_t value);
  void put_octets(ByteView octets);
  Bytes finish();

 private:
  Bytes bytes_;
  std::uint64_t pending_ = 0;
  int pending_count_ = 0;
};

}  // namespace harborline::v2x
