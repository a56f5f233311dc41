#include "tracker/marks.h"

#include <array>
#include <cstring>

namespace harborline::tracker {
namespace {

// For each byte, the places of its set bits.
constexpr auto kSetBits = [] {
  std::array<std::array<Slot, kMarksAtOnce>, 256> places{};
  for (std::size_t byte = 0; byte < places.size(); ++byte) {
    std::size_t count = 0;
    for (Slot bit = 0; bit < kMarksAtOnce; ++bit) {
      if ((byte >> bit & 1) != 0) places[byte][count++] = bit;
    }
  }
  return places;
}();

// Times eight marks, these leave in the top byte the marks as bits, and their sum.
constexpr std::uint64_t kGathersBits = 0x0102040810204080;
constexpr std::uint64_t kAddsBytes = 0x0101010101010101;

}  // namespace

void list_marked(const Marks& marks, std::vector<Slot>& out) {
  using Slots [[gnu::vector_size(sizeof(Slot) * kMarksAtOnce)]] = Slot;
  out.resize(marks.size());
  Slot* end = out.data();
  Slots first{};
  for (const std::uint8_t *next = marks.data(), *last = next + marks.size(); next != last;
       next += kMarksAtOnce) {
    std::uint64_t eight = 0;
    std::memcpy(&eight, next, sizeof eight);
    Slots slots;
    std::memcpy(&slots, &kSetBits[eight * kGathersBits >> 56], sizeof slots);
    slots += first;
    std::memcpy(end, &slots, sizeof slots);
    end += eight * kAddsBytes >> 56;
    first += kMarksAtOnce;
  }
  out.resize(end - out.data());
}

}  // namespace harborline::tracker
