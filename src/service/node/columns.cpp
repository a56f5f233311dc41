#include "node/columns.h"

#include <tuple>
#include <utility>

#include "trust/stored_dossier.h"

namespace harborline::node {
namespace {

// A pair's row. One with no run is no longer than kShortPair.
enum PairColumn : std::uint8_t { kKinds, kPairPlace = 2, kPairVelocity = 4, kLength = 7, kShortPair = 13 };
// A pair that is this many steps from where an old one should be is taken for another.
constexpr Number kPairGate = 32;

enum TrackColumn : std::uint8_t {
  kId,
  kPlace,
  kVelocity = 3,
  kSides = 5,  // From here on each is a byte.
  kHeading = 8,
  kTraits,
  kAffirmed,
  kDenied,
  kAge,
  kTrackSize
};

// A place of a last list moves by up to this many steps each way, or is gone.
constexpr int kReach = 7;
constexpr std::uint32_t kGone = 2 * kReach + 1;

Number distance(Number one, Number other) { return std::min(one - other, other - one); }

// To the nearest step. A filter that corrects a velocity corrects the place with it.
Number travel(Number old_velocity, Number velocity, Number ms) {
  constexpr std::int64_t kMsPerStep = 500;  // At one step of velocity.
  constexpr std::int64_t kCorrectionMs = 250;
  const std::int64_t product = std::int64_t{signed_of(old_velocity)} * signed_of(ms) +
                               kCorrectionMs * signed_of(velocity - old_velocity);
  return static_cast<Number>((product + (product < 0 ? -kMsPerStep : kMsPerStep) / 2) / kMsPerStep);
}

Number pair_place(std::span<const Number> old, std::span<const Number> now, Drift drift, std::size_t axis) {
  return old[kPairPlace + axis] + travel(old[kPairVelocity + axis], now[kPairVelocity + axis], drift.ms) -
         drift.moved.at(axis);
}

// Where the pair was in the old column, and its size there, which is 0 if it is new.
std::pair<std::size_t, std::size_t> find_pair(std::span<const Number> now, Drift drift,
                                              std::span<const Number> old) {
  for (std::size_t at = 0; at < old.size() && now.size() >= kShortPair;) {
    const auto row = old.subspan(at, trust::numbers_in_first_pair(old.subspan(at)));
    if (row.size() >= kShortPair && (row[kKinds] ^ now[kKinds]) % 8 == 0 &&
        distance(pair_place(row, now, drift, 0), now[kPairPlace]) < kPairGate &&
        distance(pair_place(row, now, drift, 1), now[kPairPlace + 1]) < kPairGate)
      return {at, row.size()};
    at += row.size();
  }
  return {};
}

// A row gives its id and place from the row before. Here they stand alone.
bool unpack_tracks(ByteView bytes, Numbers& out) {
  out.resize(bytes.size() + kTrackSize);
  std::array<Number, kVelocity> last{};
  Number* row = out.data();
  for (const std::uint8_t *at = bytes.data(), *end = at + bytes.size(); at != end; row += kTrackSize) {
    for (std::size_t column = 0; column < kSides; ++column) {
      if (!take_varint(at, end, row[column])) return false;
      if (column != kId) row[column] = unzigzag(row[column]);
      if (column < kVelocity) row[column] = last.at(column) += row[column];
    }
    if (end - at < kTrackSize - kSides) return false;
    std::copy_n(std::exchange(at, at + kTrackSize - kSides), kTrackSize - kSides, row + kSides);
  }
  out.resize(row - out.data());
  return true;
}

void pack_tracks(const Numbers& numbers, Bytes& out) {
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const std::size_t column = index % kTrackSize;
    const Number last = column < kVelocity && index >= kTrackSize ? numbers[index - kTrackSize] : 0;
    if (column >= kSides) {
      out.push_back(numbers[index]);
    } else {
      put_varint(column == kId ? numbers[index] - last : zigzag(numbers[index] - last), out);
    }
  }
}

// Takes from `free` the place nearest to `likely` that `old` can have moved to, and returns the two symbols
// for that.
std::pair<std::uint32_t, std::uint32_t> take_move(Number old, Number likely, Numbers& free) {
  auto best = free.end();
  Number least = kReach - 1;
  for (auto place = free.begin(); place != free.end(); ++place) {
    const Number east = distance(*place >> 8, old >> 8);
    const Number north = distance(*place & 255, old & 255);
    if (std::max(east, north) > kReach) continue;
    if (const Number off = distance(*place >> 8, likely >> 8) + distance(*place & 255, likely & 255);
        off < least) {
      least = off;
      best = place;
    }
  }
  if (best == free.end()) return {kGone, 0};
  const Number place = *best;
  free.erase(best);
  return {zigzag((place >> 8) - (old >> 8)), zigzag((place & 255) - (old & 255))};
}

}  // namespace

bool unpack(Column column, ByteView bytes, Numbers& out) {
  if (column == Column::kTracks) return unpack_tracks(bytes, out);
  if (column == Column::kBytes) {
    out.assign(bytes.begin(), bytes.end());
    return true;
  }
  if (column == Column::kPlaces) {
    out.resize(bytes.size() / 2);
    for (std::size_t index = 0; index < out.size(); ++index)
      out[index] = bytes[2 * index] << 8 | bytes[2 * index + 1];
    return bytes.size() % 2 == 0 && std::ranges::is_sorted(out);
  }
  out.resize(bytes.size());
  auto number = out.begin();
  for (const std::uint8_t *at = bytes.data(), *end = at + bytes.size(); at != end; ++number) {
    if (!take_varint(at, end, *number)) return false;
    *number = unzigzag(*number);
  }
  out.erase(number, out.end());
  return true;
}

void pack(Column column, const Numbers& numbers, Bytes& out) {
  if (column == Column::kTracks) return pack_tracks(numbers, out);
  for (const Number number : numbers) {
    if (column == Column::kPlaces) out.push_back(number >> 8);
    if (column == Column::kSigned || column == Column::kPairs) {
      put_varint(zigzag(number), out);
    } else {
      out.push_back(number);
    }
  }
}

template <class Coder>
void ColumnModel::code_plain(Coder& coder, Context& size, Plain& contexts, const Numbers& old, Numbers& now) {
  const Number count = code(coder, size, now.size(), old.size());
  for (std::size_t index = 0; index < count; ++index) {
    if constexpr (!Coder::kEncodes) now.emplace_back();
    now[index] =
        code(coder, contexts[index % contexts.size()], now[index], index < old.size() ? old[index] : 0);
  }
}

// Each row names the stretch of the old column that it follows from.
template <class Coder>
void ColumnModel::code_pairs(Coder& coder, Drift drift, const Numbers& old, Numbers& now) {
  enum Source : std::uint8_t { kNext, kLater, kNone, kEnd };
  drift = {code(coder, pairs_.drift[0], drift.ms),
           {code(coder, pairs_.drift[1], drift.moved[0]), code(coder, pairs_.drift[2], drift.moved[1])}};
  Row rest(old);
  for (std::size_t at = 0;;) {
    std::size_t size = 0;
    std::size_t skipped = 0;
    std::size_t old_size = 0;
    if constexpr (Coder::kEncodes) {
      size = std::min(trust::numbers_in_first_pair(Row(now).subspan(at)), kPairColumns);
      std::tie(skipped, old_size) = find_pair(Row(now).subspan(at, size), drift, rest);
    }
    const Source found = size == 0 ? kEnd : old_size == 0 ? kNone : skipped > 0 ? kLater : kNext;
    const Number source = code(coder, pairs_.source[rest.empty()], found);
    if (source == kEnd) return;
    if (source == kLater) skipped = code(coder, pairs_.skipped, skipped);
    if (source != kNone) {
      Decoder::require(skipped + kShortPair <= rest.size());
      const bool has_cues = rest[skipped + kLength] != 0 && rest[skipped + kKinds] % 8 == 0;
      old_size = code(coder, pairs_.old_size[has_cues], old_size, kShortPair);
      Decoder::require(old_size >= kShortPair && skipped + old_size <= rest.size());
    }
    size = code(coder, pairs_.size[std::min<std::size_t>(old_size / kShortPair, 2)], size, kShortPair);
    Decoder::require(size >= (old_size > 0 ? kShortPair : 1) && size <= kPairColumns);
    if constexpr (!Coder::kEncodes) now.resize(at + size);
    code_pair(coder, drift, rest.subspan(skipped, old_size), std::span(now).subspan(at, size));
    rest = rest.subspan(skipped + old_size);
    at += size;
  }
}

template <class Coder>
void ColumnModel::code_pair(Coder& coder, Drift drift, Row old, std::span<Number> now) {
  std::array<Number, kPairColumns> guesses{};
  std::array<Number, kPairColumns> steps{};
  std::size_t kind = 0;
  if (!old.empty()) {
    std::copy_n(old.begin(), std::min(old.size(), kPairColumns), guesses.begin());
    kind = 1 + (old.size() > kShortPair ? 2 : 0) + (now.size() > kShortPair ? 1 : 0);
    // The longer a run, the less one look moves its means.
    if (kind == 4) kind += (old[kLength] > 250 ? 1 : 0) + (old[kLength] > 950 ? 1 : 0);
  }
  for (std::size_t column = 0; column < now.size(); ++column) {
    if (column == kPairPlace && !old.empty()) column = kPairVelocity;
    Context& context = pairs_.columns[column >= old.size() ? 0 : kind][column];
    Number& step = steps[column];
    // Several cues follow one thing, and the numbers before them go back to zero.
    // A new run is much like the vehicle's last.
    const Number hint = column >= old.size() && context.twin == 0 ? pairs_.last_run[column]
                        : column < kShortPair                     ? 0 - guesses[column]
                                                                  : steps[context.twin];
    step = now[column] - guesses[column];
    code_step(coder, context, step, hint, column >= old.size() ? &pairs_.leads[column] : nullptr);
    now[column] = guesses[column] + step;
    if (column <= kShortPair || zigzag(step) < kShortSteps) continue;
    if (step == hint) {
      context.twin_votes = std::min(context.twin_votes + 4, 16);
    } else if (context.twin_votes > 0) {
      --context.twin_votes;
    } else {
      const std::size_t twin = std::find(&steps[kShortPair], &step, step) - steps.data();
      if (twin < column || step == pairs_.last_run[column]) context.twin = twin < column ? twin : 0;
    }
  }
  for (std::size_t axis = 0; axis < 2 && !old.empty(); ++axis) {
    Number& place = now[kPairPlace + axis];
    place = code(coder, pairs_.columns[kind][kPairPlace + axis], place, pair_place(old, now, drift, axis));
  }
  if (now.size() > 2 * std::size_t{kShortPair}) std::ranges::copy(now, pairs_.last_run.begin());
}

// Each old place stays, moves or goes, and then come the new ones. Several vehicles list one object, and
// it keeps its pace, so the last move from or to a place foretells the next.
template <class Coder>
void ColumnModel::code_places(Coder& coder, const Numbers& old, Numbers& now) {
  Numbers added;
  if constexpr (Coder::kEncodes) {
    added.resize(now.size());
    added.erase(std::ranges::set_difference(now, old, added.begin()).out, added.end());
  }
  std::size_t next = 0;
  for (const Number place : old) {
    Move& known = places_.moves[place];
    std::uint32_t east = 0;
    std::uint32_t north = 0;
    if constexpr (Coder::kEncodes) {
      while (next < now.size() && now[next] < place) ++next;
      const bool stays = next < now.size() && now[next] == place;
      next += stays ? 1 : 0;
      if (!stays)
        std::tie(east, north) =
            take_move(place, place + (unzigzag(known.east) << 8) + unzigzag(known.north), added);
    }
    coder.symbol(places_.east[known.ended_here][known.east], east);
    if (east == kGone) continue;
    coder.symbol(places_.north[known.ended_here][east == known.east][known.north], north);
    const auto to = static_cast<std::uint16_t>(place + (unzigzag(east) << 8) + unzigzag(north));
    const Move move{static_cast<std::uint8_t>(east % 16), static_cast<std::uint8_t>(north % 16)};
    places_.moves[to] = {move.east, move.north, true};
    known = move;
    if constexpr (!Coder::kEncodes) now.push_back(to);
  }
  const Number count = code(coder, places_.added, added.size());
  for (Number index = 0, east = 0; index < count; ++index) {
    Number place = Coder::kEncodes ? added[index] : 0;
    east = code(coder, places_.gap, place >> 8, east);
    coder.bits(8, place);
    if constexpr (!Coder::kEncodes) now.push_back(east << 8 | place);
  }
  if constexpr (!Coder::kEncodes) std::ranges::sort(now);
}

// Each row is new, or is that of the old track after so many that have ended.
template <class Coder>
void ColumnModel::code_tracks(Coder& coder, Drift drift, const Numbers& old, Numbers& now) {
  constexpr Number kNew = UINT32_MAX;
  const Number ms = code(coder, tracks_.ms, drift.ms);
  const Number count = code(coder, tracks_.count, now.size() / kTrackSize, old.size() / kTrackSize);
  Row rest(old);
  for (std::size_t at = 0; at < std::size_t{count} * kTrackSize; at += kTrackSize) {
    std::size_t ended = 0;
    if constexpr (Coder::kEncodes) {
      while (ended < rest.size() && rest[ended] < now[at]) ended += kTrackSize;
      ended = ended < rest.size() && rest[ended] == now[at] ? ended / kTrackSize : kNew;
    } else {
      now.resize(at + kTrackSize);
    }
    ended = code(coder, tracks_.source, ended);
    if (ended != kNew) {
      Decoder::require(ended < rest.size() / kTrackSize);
      code_track(coder, ms, rest.subspan(ended * kTrackSize), std::span(now).subspan(at));
      rest = rest.subspan((ended + 1) * kTrackSize);
      continue;
    }
    for (std::size_t column = 0; column < kTrackSize; ++column) {
      const Number guess = at > 0 && column < kVelocity ? now[at - kTrackSize + column] : 0;
      now[at + column] = code(coder, tracks_.fresh[column], now[at + column], guess);
    }
  }
}

template <class Coder>
void ColumnModel::code_track(Coder& coder, Number ms, Row old, std::span<Number> now) {
  now[kId] = old[kId];
  // One that nobody has seen since has only coasted.
  const Number older = std::min<Number>(old[kAge] + (ms + 5) / 10, 255);
  const bool seen = code(coder, tracks_.seen[std::min<Number>(old[kAge] / 5, 3)], now[kAge] + 1 < older) != 0;
  const bool is_fast = distance(old[kVelocity], 0) + distance(old[kVelocity + 1], 0) > 30;
  auto& contexts = tracks_.known[(seen ? 4 : 0) + (is_fast ? 2 : 0) + (old[kSides] > 8 ? 1 : 0)];
  now[kAge] = code(coder, contexts[kAge], now[kAge], seen ? old[kAge] % 10 : older);
  for (std::size_t column = kVelocity; column <= kTraits; ++column)
    now[column] = code(coder, contexts[column], now[column], old[column]);
  for (const std::size_t axis : {0, 1}) {
    const Number guess = old[kPlace + axis] + travel(old[kVelocity + axis], now[kVelocity + axis], ms);
    now[kPlace + axis] = code(coder, contexts[kPlace + axis], now[kPlace + axis], guess);
  }
  // A round of votes takes the place of a tenth of the evidence.
  const bool affirms = old[kAffirmed] >= old[kDenied];
  const std::size_t lesser = affirms ? kDenied : kAffirmed;
  const std::size_t greater = affirms ? kAffirmed : kDenied;
  const Number evidence = old[kAffirmed] + old[kDenied];
  const std::size_t amount = old[lesser] == 0 ? 0 : old[lesser] < 12 ? 1 : 2;
  const std::size_t state = evidence < 250 ? 2 : affirms ? 1 : 0;
  const Number faded = state == 1 && seen ? old[lesser] / 11 : 0;
  now[lesser] =
      code(coder, tracks_.belief[(seen ? 9 : 0) + 3 * state + amount], now[lesser], old[lesser] - faded);
  now[greater] =
      code(coder, contexts[state == 2 ? kDenied : kAffirmed], now[greater], evidence - now[lesser]);
}

template void ColumnModel::code_plain(Encoder&, Context&, Plain&, const Numbers&, Numbers&);
template void ColumnModel::code_plain(Decoder&, Context&, Plain&, const Numbers&, Numbers&);
template void ColumnModel::code_pairs(Encoder&, Drift, const Numbers&, Numbers&);
template void ColumnModel::code_pairs(Decoder&, Drift, const Numbers&, Numbers&);
template void ColumnModel::code_places(Encoder&, const Numbers&, Numbers&);
template void ColumnModel::code_places(Decoder&, const Numbers&, Numbers&);
template void ColumnModel::code_tracks(Encoder&, Drift, const Numbers&, Numbers&);
template void ColumnModel::code_tracks(Decoder&, Drift, const Numbers&, Numbers&);

}  // namespace harborline::node
