// Codes a column of numbers as its changes from an earlier one. What it knows of dossiers and tracks only
// makes its guesses better: any column comes back exactly, and the Decoder needs no layout but the ones here.
#pragma once

#include "base/ids.h"
#include "deltas/range_coder.h"

namespace harborline::deltas {

using Numbers = std::vector<Number>;

// Only in its shortest form, and of 32 bits.
inline bool take_varint(const std::uint8_t*& at, const std::uint8_t* end, Number& value) {
  value = 0;
  for (int shift = 0; at != end && shift < 32; shift += 7) {
    const Number byte = *at++;
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) return shift == 0 || (byte != 0 && value >> shift == byte);
  }
  return false;
}

inline void put_varint(Number value, Bytes& out) {
  for (; value >= 0x80; value >>= 7) out.push_back(value | 0x80);
  out.push_back(value);
}

// What a field's bytes hold.
enum class Column : std::uint8_t {
  kBytes,
  kSigned,  // As protobuf packs them.
  kPairs,   // The same, in a row for each of a dossier's pairs.
  kPlaces,  // A last list, in rising order.
  kTracks,  // Saved tracks' rows.
};

// False unless `pack` would give those very bytes back.
bool unpack(Column column, ByteView bytes, Numbers& out);
void pack(Column column, const Numbers& numbers, Bytes& out);

// What has passed between the two columns.
struct Drift {
  Number ms = 0;
  std::array<Number, 2> moved{};  // By the vehicle, from which its pairs are placed.
};

// Columns have the contexts below this id.
inline constexpr std::size_t kColumnContexts = 1400;
// A plain column's size and its first few numbers have a context each, and the rest share those by turns.
inline constexpr std::size_t kPlainContexts = 7;

// For one write.
class ColumnModel {
 public:
  template <class Coder>
  static void code_plain(Coder& coder, std::size_t first_id, const Numbers& old, Numbers& now);
  template <class Coder>
  void code_pairs(Coder& coder, Drift drift, const Numbers& old, Numbers& now);
  // A last list has the places of tracks, so the old tracks foretell its moves. It must be called first.
  void chart_courses(const Numbers& tracks);
  bool has_courses() const { return !courses_.empty(); }
  // Places wrap, and are taken to be near `vehicle`, which is in their steps.
  template <class Coder>
  void code_places(Coder& coder, std::array<Number, 2> vehicle, const Numbers& old, Numbers& now);
  template <class Coder>
  static void code_tracks(Coder& coder, Drift drift, const Numbers& old, Numbers& now);

  static constexpr std::size_t kPairColumns = 48;

 private:
  using Row = std::span<const Number>;

  // How far a place is likely to move on each axis, in a track's steps and from kNoMove. Zeros if unknown.
  struct Course {
    std::uint16_t east : 6;
    std::uint16_t north : 6;
    std::uint16_t check : 4;
  };

  template <class Coder>
  void code_pair(Coder& coder, Drift drift, Row old, std::span<Number> now);
  template <class Coder>
  static void code_track(Coder& coder, Number ms, Row old, std::span<Number> now);

  std::array<Number, kPairColumns> last_run_{};
  std::vector<Course> courses_;  // By a hash of the place.
};

}  // namespace harborline::deltas
