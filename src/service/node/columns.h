// Codes a column of numbers as its changes from an earlier one. What it knows of dossiers and tracks only
// makes its guesses better: any column comes back exactly, and the Decoder needs no layout but the ones here.
#pragma once

#include "node/range_coder.h"

namespace harborline::node {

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

class ColumnModel {
 public:
  // The first few numbers of a plain column have a context each, and the rest share them by turns.
  using Plain = std::array<Context, 6>;

  template <class Coder>
  void code_plain(Coder& coder, Context& size, Plain& contexts, const Numbers& old, Numbers& now);
  template <class Coder>
  void code_pairs(Coder& coder, Drift drift, const Numbers& old, Numbers& now);
  template <class Coder>
  void code_places(Coder& coder, const Numbers& old, Numbers& now);
  template <class Coder>
  void code_tracks(Coder& coder, Drift drift, const Numbers& old, Numbers& now);

 private:
  static constexpr std::size_t kPairColumns = 48;
  static constexpr std::size_t kTrackColumns = 13;
  using Row = std::span<const Number>;

  struct Move {
    std::uint8_t east : 4;
    std::uint8_t north : 4;
    bool ended_here;
  };

  template <class Coder>
  void code_pair(Coder& coder, Drift drift, Row old, std::span<Number> now);
  template <class Coder>
  void code_track(Coder& coder, Number ms, Row old, std::span<Number> now);

  struct {
    std::array<Context, 3> drift;
    std::array<Context, 2> source;  // By whether an old row is left.
    Context skipped;
    std::array<Context, 2> old_size;  // By whether it has a run.
    std::array<Context, 3> size;
    std::array<std::array<Context, kPairColumns>, 7> columns;
    std::array<Leads, kPairColumns> leads;
    std::array<Number, kPairColumns> last_run{};
  } pairs_;
  struct {
    std::array<Move, 1 << 16> moves{};
    std::array<std::array<Odds, 16>, 2> east;
    std::array<std::array<std::array<Odds, 16>, 2>, 2> north;
    Context added;
    Context gap;
  } places_;
  struct {
    Context ms;
    Context count;
    Context source;
    Context seen_age;
    std::array<Context, 4> seen;
    std::array<Context, 18> belief;
    std::array<Context, kTrackColumns> fresh;
    std::array<std::array<Context, kTrackColumns>, 8> known;
  } tracks_;
};

}  // namespace harborline::node
