// The octet encoding rules (OER, ITU-T X.696), as far as IEEE 1609.2 uses them.
#pragma once

#include <bit>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace harborline::geonet {

// Every read throws Error, with only its cause, if it would pass the end.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  ByteView rest() const { return rest_; }
  // What has been read since rest() was `earlier`.
  ByteView since(ByteView earlier) const { return earlier.first(earlier.size() - rest_.size()); }

  ByteView bytes(std::size_t count) {
    if (count > rest_.size()) throw Error("it ends too soon");
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }
  std::uint8_t byte() { return bytes(1).front(); }
  std::uint64_t number(std::size_t width) {
    if (width > sizeof(std::uint64_t)) throw Error("a number is too long");
    std::uint64_t value = 0;
    for (const std::uint8_t digit : bytes(width)) value = value << 8 | digit;
    return value;
  }
  std::size_t length() {
    const std::uint8_t first = byte();
    return first < 0x80 ? first : number(first - 0x80);
  }
  // Of any length. A later edition's addition has this form too.
  ByteView octets() { return bytes(length()); }
  // A number with no upper bound.
  std::uint64_t quantity() { return number(length()); }
  // Each item must take a byte at least, which bounds the work.
  void list(const auto& read_item) {
    for (std::uint64_t left = quantity(); left > 0; --left) read_item();
  }
  int choice() {
    const std::uint8_t tag = byte();
    if (tag < 0x80 || tag >= 0xBF) throw Error("a choice has no valid tag");
    return tag - 0x80;
  }
  // Of a sequence whose extension bit is set.
  void skip_additions() {
    Reader presence(octets());
    presence.byte();  // The count of unused bits.
    for (const std::uint8_t bits : presence.rest()) {
      for (int left = std::popcount(bits); left > 0; --left) octets();
    }
  }

 private:
  ByteView rest_;
};

// A sequence's first byte: its extension bit if it has one, and then a bit for each optional member.
class Presence {
 public:
  explicit Presence(Reader& reader) : bits_(reader.byte()) {}
  bool next() { return ((bits_ <<= 1) & 0x100) != 0; }

 private:
  unsigned bits_;
};

struct Writer {
  Bytes written;

  Writer& bytes(ByteView given) {
    written.insert(written.end(), given.begin(), given.end());
    return *this;
  }
  Writer& number(std::uint64_t value, int width) {
    while (width-- > 0) written.push_back(static_cast<std::uint8_t>(value >> 8 * width));
    return *this;
  }
  Writer& byte(std::uint64_t value) { return number(value, 1); }
  Writer& octets(ByteView given) {
    if (given.size() >= 0x80) byte(0x80 + width_of(given.size()));
    return number(given.size(), width_of(given.size())).bytes(given);
  }
  Writer& quantity(std::uint64_t value) { return byte(width_of(value)).number(value, width_of(value)); }
  Writer& choice(int index) { return byte(0x80 + index); }

  static int width_of(std::uint64_t value) { return static_cast<int>(std::bit_width(value | 1) + 7) / 8; }
};

}  // namespace harborline::geonet
