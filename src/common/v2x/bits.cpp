#include "v2x/bits.h"

#include "base/error.h"

namespace harborline::v2x {
namespace {

// A longer string of octets goes in pieces of up to four times this.
constexpr std::size_t kFragment = 16384;
constexpr std::size_t kMostFragments = 4;
constexpr int kOctetsInATake = 7;

}  // namespace

void refuse(const char* cause) { throw Error("{}", cause); }

BitReader::BitReader(ByteView bytes) : padded_(bytes.size() + sizeof(std::uint64_t)), end_(8 * bytes.size()) {
  std::ranges::copy(bytes, padded_.begin());
}

void BitReader::skip(std::size_t count) {
  if (count > end_ - place_) refuse("it ends too soon");
  place_ += count;
}

std::size_t BitReader::take_count() {
  if (take(1) == 0) return take(7);
  if (take(1) != 0) refuse("a list has over 16,383 items");
  return take(14);
}

std::size_t BitReader::take_small() {
  if (take(1) != 0) refuse("an extension's number is over 64");
  return take(6);
}

Bytes BitReader::take_octets() {
  Bytes octets;
  for (bool goes_on = true; goes_on;) {
    goes_on = take(2) == 3;
    if (!goes_on) place_ -= 2;
    const std::size_t count = goes_on ? take(6) * kFragment : take_count();
    if (count > (end_ - place_) / 8 || (goes_on && count == 0)) refuse("a length is wrong");
    std::size_t next = octets.size();
    octets.resize(next + count);
    for (; next + sizeof(std::uint64_t) <= octets.size(); next += kOctetsInATake) {
      const std::uint64_t word = htobe64(take(8 * kOctetsInATake) << 8);
      std::memcpy(&octets[next], &word, sizeof word);
    }
    for (; next < octets.size(); ++next) octets[next] = static_cast<std::uint8_t>(take(8));
  }
  return octets;
}

void BitReader::finish() {
  if (end_ - place_ >= 8 || take(static_cast<int>(end_ - place_)) != 0) refuse("bits are left over");
}

void BitWriter::put_count(std::size_t count) {
  if (count >= kFragment) refuse("a list has over 16,383 items");
  count < 128 ? put(count, 8) : put(0x8000 | count, 16);
}

void BitWriter::put_small(std::size_t value) {
  if (value >= 64) refuse("an extension's number is over 64");
  put(value, 7);
}

void BitWriter::put_octets(ByteView octets) {
  for (bool goes_on = true; goes_on;) {
    const std::size_t fragments = std::min(octets.size() / kFragment, kMostFragments);
    goes_on = fragments > 0;
    const std::size_t count = goes_on ? fragments * kFragment : octets.size();
    goes_on ? put(0xC0 | fragments, 8) : put_count(count);
    for (const std::uint8_t octet : octets.first(count)) put(octet, 8);
    octets = octets.subspan(count);
  }
}

Bytes BitWriter::finish() {
  put(0, (8 - pending_count_) % 8);
  return std::move(bytes_);
}

}  // namespace harborline::v2x
